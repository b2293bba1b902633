package io.freshet.kafka.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Stall;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.kafka.decode.RecordDecoder;
import io.freshet.kafka.decode.Registry;
import io.freshet.kafka.decode.TableSpec;
import io.freshet.plan.Upstream;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One table's records on their way to the log. It belongs to its connection's thread. */
final class TableStream implements AutoCloseable {
    /** Enough for a thread to be worth waking. */
    private static final int SLICE_RECORDS = 1024;

    private static final int MOST_HELPERS = 8;

    /** A small record can make a big row, as a bad one does in a table of many columns. */
    private static final int MOST_EDIT_BYTES = 6 << 20;

    /** A new table joins the others once what it lacks has piled up for less than this. */
    private static final long NEAR_NANOS = Duration.ofSeconds(1).toNanos();

    /** A record is compacted away only after its segment has ended and the cleaner has woken, which takes longer than this. */
    private static final long LEAST_COMPACTION_NANOS = Duration.ofMillis(500).toNanos();

    /** A delete goes only in a second pass of the cleaner. */
    private static final long LEAST_TOMBSTONE_MILLIS = 1000;

    /** Records that one thread decodes, and what it has made of them. */
    private static final class Portion {
        final List<List<ConsumerRecord<byte[], byte[]>>> lists = new ArrayList<>();
        final long firstSerial;
        RowBuilder edits = new RowBuilder();
        int count;
        int decoded;
        int bad;
        boolean isCutShort;

        @Nullable
        ConsumerRecord<byte[], byte[]> truncation;

        Portion(long firstSerial) {
            this.firstSerial = firstSerial;
        }
    }

    final TableSpec spec;
    final long errorsId;
    final Brokers.Topic topic;

    private final Fetcher fetcher;
    private final Pool pool;
    private final @Nullable Registry registry;
    private final Tallies tallies;
    private final long firstSerial;
    private Place place;

    /** Null once the other tables wait for it. Until then, what it is to reach first, or {@link Cut#NONE} before the first reading. */
    private @Nullable Cut target;

    /** How many records it takes at once. That falls when their rows are too big together, and then rises again. */
    private long mostRecords = Integer.MAX_VALUE;

    private boolean isWhole;
    private long compactedAtNanos = Long.MIN_VALUE;
    private long progressAtNanos = System.nanoTime();

    TableStream(
            TableSpec spec,
            long errorsId,
            Brokers.Topic topic,
            Place place,
            Fetcher fetcher,
            Pool pool,
            @Nullable Registry registry,
            Tallies tallies) {
        this.spec = spec;
        this.errorsId = errorsId;
        this.topic = topic;
        this.place = place;
        this.fetcher = fetcher;
        this.pool = pool;
        this.registry = registry;
        this.tallies = tallies;
        this.firstSerial = place.serial();
        this.isWhole = spec.table().copiedAt() != Upstream.COPYING;
        this.target = isWhole ? null : Cut.NONE;
    }

    Place place() {
        return place;
    }

    Fetcher fetcher() {
        return fetcher;
    }

    /** Whether it has been level with a cut. */
    boolean isWhole() {
        return isWhole;
    }

    /** Whether a cut counts only once this table is there. */
    boolean isAwaited() {
        return target == null;
    }

    long taken() {
        return place.serial() - firstSerial;
    }

    /** About how many records it lacks. */
    long lagBehind(Cut cut) {
        long[] ends = cut.endsOf(topic.name());
        return IntStream.range(0, ends.length)
                .mapToLong(partition ->
                        Math.max(0, ends[partition] - place.of(partition).next()))
                .sum();
    }

    boolean isAt(Cut cut) {
        long[] ends = cut.endsOf(topic.name());
        return fetcher.hasFetched(ends) && !fetcher.holdsAnyBefore(ends);
    }

    /** Whether compaction may have taken records that this cut would have, for ones beyond it. */
    boolean spoils(Cut cut) {
        return compactedAtNanos != Long.MIN_VALUE && cut.nanos() - compactedAtNanos < 0;
    }

    /** For how long it has lacked records of this cut, and got none. */
    long stuckNanos(Cut cut) {
        long now = System.nanoTime();
        progressAtNanos = fetcher.hasFetched(cut.endsOf(topic.name())) ? now : progressAtNanos;
        return now - progressAtNanos;
    }

    /** The stream has come to a cut. */
    void onPassed(Cut cut) {
        if (target == null) {
            isWhole |= !spoils(cut);
            place = place.levelAt(cut.millis());
        } else if (cut.endsOf(topic.name()).length > 0 && (target.ends().isEmpty() || isAt(target))) {
            boolean isNear = isAt(cut) || (!target.ends().isEmpty() && cut.nanos() - target.nanos() < NEAR_NANOS);
            target = isNear ? null : cut;
        }
    }

    /**
     * Adds the edits of some records before a cut, and gives their size. It stops before a truncation, and returns -1 if that comes first:
     * the caller must then empty the table, and {@link #passTruncation}.
     */
    long take(Cut cut, long roomBytes, long roomRecords, RowBuilder out) throws Stall {
        long[] ends = cut.endsOf(topic.name());
        List<Fetcher.Run> runs = fetcher.peek(ends, roomBytes, Math.min(roomRecords, mostRecords));
        if (runs.isEmpty() || place.loss() != null || !checkGaps(runs, cut)) {
            return 0;
        }
        List<Portion> portions = decode(runs);
        if (portions.stream().anyMatch(portion -> portion.isCutShort)) {
            mostRecords = Math.max(
                    1, portions.stream().mapToLong(portion -> portion.decoded).sum() / 2);
            return take(cut, roomBytes, roomRecords, out);
        }
        mostRecords = Math.min(Integer.MAX_VALUE, mostRecords + mostRecords / 8 + 1);
        ConsumerRecord<byte[], byte[]> truncation = portions.stream()
                .map(portion -> portion.truncation)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (truncation != null && ends.length > 1) {
            lose(
                    "its record at offset " + truncation.offset() + " of partition " + truncation.partition()
                            + " empties the table, and the other partitions have no order against it",
                    Map.of(truncation.partition(), truncation.offset()),
                    truncation.timestamp());
            return 0;
        }
        if (truncation != null) {
            Cut before = new Cut(
                    Map.of(topic.name(), new long[] {truncation.offset()}), cut.millis(), cut.nanos(), List.of());
            return fetcher.holdsAnyBefore(before.endsOf(topic.name())) ? take(before, roomBytes, roomRecords, out) : -1;
        }
        int had = out.length();
        for (Portion portion : portions) {
            out.addEncoded(portion.edits.data(), 0, portion.edits.length());
            tallies.count(portion.count, portion.bad);
        }
        advance(runs);
        return Math.max(
                out.length() - had, runs.stream().mapToLong(Fetcher.Run::bytes).sum());
    }

    void passTruncation() {
        advance(fetcher.peek(new long[] {Long.MAX_VALUE}, Long.MAX_VALUE, 1));
    }

    /** Notes a log that no longer has what the table has read. Any other failure of the fetcher ends the connection. */
    void check(Brokers brokers) throws Stall {
        RuntimeException failure = fetcher.failure();
        if (failure == null || place.loss() != null) {
            return;
        }
        if (!(failure instanceof OffsetOutOfRangeException missing)) {
            throw brokers.stallFor(failure);
        }
        // Another topic of the name would seem truncated too.
        long[] ends = brokers.replicatedEnds(brokers.sizes(List.of(topic.id())).await())
                .await()
                .getOrDefault(topic.name(), new long[0]);
        Map<Integer, Long> cutAt = new TreeMap<>();
        for (TopicPartition partition : missing.partitions()) {
            int number = partition.partition();
            long end = failure instanceof LogTruncationException truncated
                            && truncated.divergentOffsets().containsKey(partition)
                    ? Check.notNull(truncated.divergentOffsets().get(partition), "the offset")
                            .offset()
                    : number < ends.length ? ends[number] : Long.MAX_VALUE;
            if (end < place.of(number).next()) {
                cutAt.put(number, end);
            }
        }
        if (cutAt.isEmpty()) {
            throw Stall.waiting("topic " + topic.name() + " lacks an offset that was asked for");
        }
        Map.Entry<Integer, Long> first = cutAt.entrySet().iterator().next();
        lose(
                "the log of partition " + first.getKey() + " of topic " + topic.name()
                        + " has been truncated to offset " + first.getValue() + ", after it was read up to "
                        + place.of(first.getKey()).next(),
                cutAt,
                Long.MIN_VALUE);
    }

    @Override
    public void close() {
        fetcher.close();
    }

    /** An offset with no record may be a marker, or what compaction has taken. */
    private boolean checkGaps(List<Fetcher.Run> runs, Cut cut) {
        if (!topic.cleaning().compacts()) {
            return true;
        }
        long now = System.currentTimeMillis();
        Map<Integer, Long> next = new HashMap<>();
        for (Fetcher.Run run : runs) {
            Place.Offset start = place.of(run.partition());
            long from = next.getOrDefault(run.partition(), start.next());
            next.put(run.partition(), run.after().next());
            if (run.after().next() - from == run.records().size()) {
                continue;
            }
            if (System.nanoTime() - cut.nanos() > LEAST_COMPACTION_NANOS) {
                compactedAtNanos = System.nanoTime();
            }
            long unread = now - place.levelAtMillis();
            if (place.levelAtMillis() > 0
                    && start.epoch() >= 0
                    && unread > Math.max(topic.cleaning().tombstoneMillis(), LEAST_TOMBSTONE_MILLIS)) {
                lose(
                        "compacted topic " + topic.name() + " has gone unread for " + unread
                                + " ms, which is longer than its delete.retention.ms, so deletes may be missing",
                        Map.of(run.partition(), from),
                        Long.MIN_VALUE);
                return false;
            }
        }
        return true;
    }

    private void lose(String reason, Map<Integer, Long> resumeAt, long truncatedAtMillis) {
        place = place.with(new Place.Loss(reason, resumeAt, truncatedAtMillis));
    }

    private List<Portion> decode(List<Fetcher.Run> runs) throws Stall {
        List<Portion> portions = new ArrayList<>(List.of(new Portion(place.serial())));
        for (Fetcher.Run run : runs) {
            prepare(run.records());
            for (int from = 0; from < run.records().size(); ) {
                if (portions.getLast().count == SLICE_RECORDS) {
                    portions.add(new Portion(portions.getLast().firstSerial + SLICE_RECORDS));
                }
                Portion last = portions.getLast();
                int to = Math.min(run.records().size(), from + SLICE_RECORDS - last.count);
                last.lists.add(run.records().subList(from, to));
                last.count += to - from;
                from = to;
            }
        }
        int share = MOST_EDIT_BYTES / portions.size();
        SideBySide.run(pool, MOST_HELPERS, portions.size(), number -> decode(portions.get(number), share));
        return portions;
    }

    private void prepare(List<ConsumerRecord<byte[], byte[]>> records) throws Stall {
        try {
            for (int i = 0; registry != null && i < records.size(); i++) {
                RecordDecoder.prepare(spec, registry, records.get(i));
            }
        } catch (IOException e) {
            throw new Stall(
                    Stall.Kind.FAILED,
                    "the registry gives no schema (" + Confidential.mark(String.valueOf(e.getMessage())) + ")");
        }
    }

    private void decode(Portion portion, int mostBytes) {
        RecordDecoder decoder = new RecordDecoder(spec, errorsId, registry);

        portion.edits = new RowBuilder(64 * portion.count);
        for (List<ConsumerRecord<byte[], byte[]>> records : portion.lists) {
            for (ConsumerRecord<byte[], byte[]> record : records) {
                if (portion.edits.length() > mostBytes) {
                    portion.isCutShort = true;
                    return;
                }
                RecordDecoder.Outcome outcome = record.timestamp() <= place.truncatedAtMillis()
                        ? RecordDecoder.Outcome.TAKEN
                        : decoder.decode(record, portion.firstSerial + portion.decoded, portion.edits);
                portion.decoded++;
                if (outcome == RecordDecoder.Outcome.TRUNCATION) {
                    portion.truncation = record;
                    return;
                }
                portion.bad += outcome == RecordDecoder.Outcome.BAD ? 1 : 0;
            }
        }
        if (spec.table().isAppended()) {
            portion.edits = Edits.bundled(portion.edits, spec.table().id());
        }
    }

    private void advance(List<Fetcher.Run> runs) {
        List<Place.Offset> offsets = new ArrayList<>(place.partitions());
        long serial = place.serial();
        for (Fetcher.Run run : runs) {
            while (offsets.size() <= run.partition()) {
                offsets.add(Place.Offset.START);
            }
            offsets.set(run.partition(), run.after());
            serial += run.records().size();
        }
        place = place.with(offsets)
                .numberedUpTo(serial)
                .levelAt(place.levelAtMillis() == 0 ? System.currentTimeMillis() : place.levelAtMillis());
        progressAtNanos = System.nanoTime();
        fetcher.remove(runs);
    }
}
