package io.freshet.kafka.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Fetcher} has brought of one table's topic. It leaves only as far as a {@link Cut} allows, so a partition that is ahead of
 * the others waits here. Any thread may use it.
 */
final class Arrivals {
    private static final class Lane {
        final ArrayDeque<Run> runs = new ArrayDeque<>();
        long fetched;
        Proof.Verdict verdict = new Proof.Unknown();
    }

    private final String topic;
    private final Place start;
    private final long mostBytes;
    private final List<Lane> lanes = new ArrayList<>();
    private final BitSet everProved = new BitSet();
    private long[] wanted = {};
    private long bytes;
    private int turn;

    Arrivals(String topic, Place start, long mostBytes) {
        this.topic = topic;
        this.start = start;
        this.mostBytes = mostBytes;
    }

    /** Says how far the next cut is. */
    synchronized void want(long[] ends) {
        wanted = ends;
    }

    /** Whether all before a cut has come, from logs that continue those which were read. */
    synchronized boolean hasFetched(Cut cut) {
        long[] ends = cut.endsOf(topic);
        List<Leader> leaders = cut.leadersOf(topic);
        return IntStream.range(0, ends.length)
                .allMatch(partition -> ends[partition] <= lane(partition).fetched
                        && lane(partition).verdict instanceof Proof.Proved proved
                        && proved.leader().epoch() >= leaders.get(partition).epoch());
    }

    /** Whether anything before these offsets has come, and has yet to be taken. */
    synchronized boolean holdsAnyBefore(long[] ends) {
        return IntStream.range(0, ends.length).anyMatch(partition -> {
            Run first = lane(partition).runs.peek();
            return first != null && first.startsBefore(ends[partition]);
        });
    }

    synchronized boolean isEmpty() {
        return lanes.stream().allMatch(lane -> lane.runs.isEmpty());
    }

    /** Whether the fetcher would soon have to stop. */
    synchronized boolean isFilling() {
        return bytes >= mostBytes / 4;
    }

    /** Whether some partition's leader has yet to say if it continues the log that was read. */
    synchronized boolean isInDoubt() {
        return lanes.stream().anyMatch(lane -> lane.verdict instanceof Proof.Unknown);
    }

    /** By partition. */
    synchronized Map<Integer, Proof.Lost> losses() {
        Map<Integer, Proof.Lost> losses = new TreeMap<>();
        for (int partition = 0; partition < lanes.size(); partition++) {
            if (lanes.get(partition).verdict instanceof Proof.Lost lost) {
                losses.put(partition, lost);
            }
        }
        return losses;
    }

    /** Some of what it has before these offsets. It stays here until it is {@linkplain #remove removed}. */
    synchronized List<Run> peek(long[] ends, long roomBytes, long roomRecords) {
        List<Run> found = new ArrayList<>();
        long bytesLeft = roomBytes;
        long recordsLeft = roomRecords;
        for (int i = 0; i < ends.length; i++) {
            int partition = Math.floorMod(turn + i, ends.length);
            for (Run run : lane(partition).runs) {
                if (bytesLeft <= 0 || recordsLeft <= 0 || !run.startsBefore(ends[partition])) {
                    break;
                }
                Run part = run.upTo(ends[partition], Math.min(recordsLeft, Math.ceilDiv(bytesLeft, run.bytesEach())));
                found.add(part);
                bytesLeft -= part.bytes();
                recordsLeft -= part.records().size();
                if (part.after().next() < run.after().next()) {
                    break;
                }
            }
        }
        return found;
    }

    synchronized void remove(List<Run> taken) {
        for (Run part : taken) {
            ArrayDeque<Run> runs = lane(part.partition()).runs;
            @Nullable Run rest = runs.remove().beyond(part);
            if (rest != null) {
                runs.addFirst(rest);
            }
            bytes -= part.bytes();
            turn = part.partition() + 1;
        }
    }

    /** When it is full, only the partitions go on without which nothing could be taken. */
    synchronized boolean hasRoomFor(int partition) {
        Lane lane = lane(partition);
        return bytes < mostBytes
                || (lane.runs.isEmpty() && partition < wanted.length && lane.fetched < wanted[partition]);
    }

    synchronized void add(Run run) {
        Lane lane = lane(run.partition());
        lane.runs.add(run);
        lane.fetched = run.after().next();
        bytes += run.bytes();
    }

    synchronized void judge(int partition, Proof.Verdict verdict) {
        lane(partition).verdict = verdict;
        if (verdict instanceof Proof.Proved) {
            everProved.set(partition);
        }
    }

    /** How many partitions have been proved at some time. */
    synchronized int provedSoFar() {
        return everProved.cardinality();
    }

    private Lane lane(int partition) {
        while (lanes.size() <= partition) {
            Lane lane = new Lane();
            lane.fetched = start.of(lanes.size()).next();
            lanes.add(lane);
        }
        return lanes.get(partition);
    }
}
