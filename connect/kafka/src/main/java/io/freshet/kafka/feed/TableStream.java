package io.freshet.kafka.feed;

import io.freshet.connect.api.Stall;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.kafka.decode.RecordDecoder;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.plan.Upstream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** One table's records on their way to the log. It belongs to its connection's thread. */
final class TableStream implements AutoCloseable {
    /** A new table joins the others once what it lacks has piled up for less than this. */
    private static final long NEAR_NANOS = Duration.ofSeconds(1).toNanos();

    final TableSpec spec;
    final long errorsId;
    final Brokers.Topic topic;
    final Fetcher fetcher;
    final Arrivals arrivals;

    private final Brokers brokers;
    private final Decoding decoding;
    private final Holes holes;
    private final Tallies tallies;
    private final Wholeness wholeness;
    private volatile Place place;

    /** Null once the other tables wait for it. Until then, what it is to reach first, or {@link Cut#NONE} before the first reading. */
    private @Nullable Cut target;

    /** How many records it takes at once. That falls when their rows are too big together, and then rises again. */
    private long mostRecords = Integer.MAX_VALUE;

    /** Where it began with no rows, until it has been level with a cut. */
    private @Nullable Place empty;

    private boolean isWhole;
    private int proved;
    private long progressAtNanos = System.nanoTime();

    TableStream(
            KafkaLink link,
            Brokers brokers,
            TableSpec spec,
            long errorsId,
            Brokers.Topic topic,
            Place place,
            Fetcher fetcher,
            Wholeness wholeness,
            @Nullable Registry registry) {
        this.spec = spec;
        this.errorsId = errorsId;
        this.topic = topic;
        this.fetcher = fetcher;
        this.arrivals = fetcher.arrivals;
        this.brokers = brokers;
        this.wholeness = wholeness;
        this.decoding = new Decoding(spec, errorsId, link.loop.pool(), registry);
        this.holes = new Holes(spec, topic, () -> brokers.cleaningOf(topic.name()), link.host::tickMicros);
        this.tallies = link.tallies;
        this.place = place.loss() == null ? holes.takeUp(place) : place;
        this.empty = this.place.levelAtMillis() == 0 ? place : null;
        this.isWhole = spec.table().copiedAt() != Upstream.COPYING;
        this.target = isWhole ? null : Cut.NONE;
    }

    Place place() {
        return place;
    }

    /** Whether it has been level with a cut. */
    boolean isWhole() {
        return isWhole;
    }

    /** Whether a cut counts only once this table is there. */
    boolean isAwaited() {
        return target == null;
    }

    /** About how many records it lacks. */
    long lagBehind(long[] ends) {
        return IntStream.range(0, ends.length)
                .mapToLong(partition ->
                        Math.max(0, ends[partition] - place.of(partition).next()))
                .sum();
    }

    /** Any thread may ask. */
    boolean mayHaveKeyInTwoPartitions() {
        return spec.isKeyed()
                && Math.max(topic.ends().size(), place.partitions().size()) > 1;
    }

    boolean isAt(Cut cut) {
        return place.loss() == null && arrivals.hasFetched(cut) && !arrivals.holdsAnyBefore(cut.endsOf(topic.name()));
    }

    /** Whether compaction may have taken records that this cut would have, for ones beyond it. */
    boolean spoils(Cut cut) {
        return holes.spoil(cut);
    }

    /** For how long it has lacked records of this cut, and got none. */
    long stuckNanos(Cut cut) {
        long now = System.nanoTime();
        int provedBefore = proved;
        proved = arrivals.provedSoFar();
        progressAtNanos = proved > provedBefore || arrivals.hasFetched(cut) ? now : progressAtNanos;
        return now - progressAtNanos;
    }

    /** The stream has come to a cut. */
    void onPassed(Cut cut) {
        if (target == null) {
            isWhole |= !spoils(cut) && !wholeness.doubts(topic.name());
            place = holes.levelAt(place, cut.nanos());
            empty = null;
        } else if (cut.endsOf(topic.name()).length > 0 && (target.ends().isEmpty() || isAt(target))) {
            boolean isNear = isAt(cut) || (!target.ends().isEmpty() && cut.nanos() - target.nanos() < NEAR_NANOS);
            target = isNear ? null : cut;
        }
    }

    /**
     * Adds the edits of some records before a cut, and gives their size. It stops before a truncation, and returns -1 if that comes first:
     * the caller must then empty the table, and {@link #passTruncation}.
     */
    long take(long[] ends, long roomBytes, long roomRecords, RowBuilder out) throws Stall {
        List<Run> runs = arrivals.peek(ends, roomBytes, Math.min(roomRecords, mostRecords));
        if (runs.isEmpty() || place.loss() != null) {
            return 0;
        }
        Long firstAsked = fetcher.firstAskedNanos();
        if (firstAsked != null && place.levelAtMillis() == 0) {
            place = holes.levelAt(place, firstAsked);
        }
        place = place.with(holes.lossIn(runs, place, empty));
        if (place.loss() != null) {
            return 0;
        }
        List<Decoding.Portion> portions = decoding.decode(runs, place);
        if (portions.stream().anyMatch(portion -> portion.isCutShort)) {
            mostRecords = Math.max(
                    1, portions.stream().mapToLong(portion -> portion.decoded).sum() / 2);
            return take(ends, roomBytes, roomRecords, out);
        }
        mostRecords = Math.min(Integer.MAX_VALUE, mostRecords + mostRecords / 8 + 1);
        ConsumerRecord<byte[], byte[]> truncation = portions.stream()
                .map(portion -> portion.truncation)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (truncation != null && ends.length > 1) {
            place = place.with(new Place.Loss(
                    "its record at offset " + truncation.offset() + " of partition " + truncation.partition()
                            + " empties the table, and the other partitions have no order against it",
                    Map.of(truncation.partition(), truncation.offset()),
                    truncation.timestamp()));
            return 0;
        }
        if (truncation != null) {
            long[] before = {truncation.offset()};
            return arrivals.holdsAnyBefore(before) ? take(before, roomBytes, roomRecords, out) : -1;
        }
        int had = out.length();
        for (Decoding.Portion portion : portions) {
            out.addEncoded(portion.edits.data(), 0, portion.edits.length());
            tallies.count(portion.count, portion.bad);
        }
        advance(runs);
        if (!spec.isKeyed()) {
            noteHoles(runs, out);
        }
        return Math.max(out.length() - had, runs.stream().mapToLong(Run::bytes).sum());
    }

    void passTruncation() {
        advance(arrivals.peek(new long[] {Long.MAX_VALUE}, Long.MAX_VALUE, 1));
    }

    /** Notes the logs that no longer have what the table has read. */
    void noteLosses() throws Stall {
        Map<Integer, Proof.Lost> losses = arrivals.losses();
        if (losses.isEmpty() || place.loss() != null) {
            return;
        }
        // Another topic of the name would seem truncated too.
        brokers.sizes(List.of(topic.id())).await();
        Map<Integer, Long> resumeAt = new TreeMap<>();
        for (Map.Entry<Integer, Proof.Lost> each : losses.entrySet()) {
            Proof.Lost lost = each.getValue();
            long upto = lost.upto();
            if (upto < place.of(each.getKey()).next()
                    || lost.at().next() == place.of(each.getKey()).next()) {
                resumeAt.put(each.getKey(), upto);
            }
        }
        if (resumeAt.isEmpty()) {
            throw Stall.movingOn("topic " + topic.name() + " has lost records that had only been fetched");
        }
        int first = resumeAt.keySet().iterator().next();
        String fate = (Check.notNull(losses.get(first), "the loss").isExact()
                        ? "truncated to offset %d"
                        : "put back to offset %d or earlier")
                .formatted(resumeAt.get(first));
        place = place.with(new Place.Loss(
                "the log of partition " + first + " of topic " + topic.name() + " has been " + fate
                        + ", after it was read up to " + place.of(first).next(),
                resumeAt));
    }

    @Override
    public void close() {
        fetcher.close();
    }

    private void noteHoles(List<Run> runs, RowBuilder out) {
        for (Run run : runs) {
            if (run.hole() != null) {
                RecordDecoder.note(
                        out,
                        errorsId,
                        place.serial(),
                        run.partition(),
                        run.hole().from(),
                        holes.describe(run));
                place = place.numberedUpTo(place.serial() + 1);
            }
        }
    }

    private void advance(List<Run> runs) {
        List<Place.Offset> offsets = new ArrayList<>(place.partitions());
        long serial = place.serial();
        for (Run run : runs) {
            while (offsets.size() <= run.partition()) {
                offsets.add(Place.Offset.START);
            }
            offsets.set(run.partition(), offsets.get(run.partition()).after(run));
            serial += run.records().size();
            wholeness.onTaken(topic.name(), run);
        }
        place = place.with(offsets).numberedUpTo(serial);
        progressAtNanos = System.nanoTime();
        arrivals.remove(runs);
    }
}
