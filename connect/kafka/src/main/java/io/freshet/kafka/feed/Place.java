package io.freshet.kafka.feed;

import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far one table has read its topic.
 *
 * @param topicId tells the topic from another of its name
 * @param serial how many records it has taken, and notes of errors
 * @param levelAtMillis it had all records that were there at this time; 0 until it has any
 * @param truncatedAtMillis with {@code truncatedAtOffsets}, its {@link Truncation}
 * @param loss why it can't go on. Only a RESYNC that comes after this was logged accepts it.
 */
public record Place(
        String topicId,
        List<Offset> partitions,
        long serial,
        long levelAtMillis,
        long truncatedAtMillis,
        @Nullable Loss loss,
        @Since(8) @Nullable Level level,
        @Since(8) @Nullable Map<Integer, Long> truncatedAtOffsets) {
    private static final Codec<Place> CODEC = Codec.of(Place.class);

    /**
     * The next of a partition. With {@code epoch} and {@code anchor} it is a {@link Mark}.
     *
     * @param spare what lies before this offset was there before the table, and is no loss if it goes before the first read
     * @param excusedUpTo holes before this offset were there before the table, or before a RESYNC
     * @param cleaned null unless records are yet to come that have replaced those of a hole
     */
    public record Offset(
            long next,
            int epoch,
            long spare,
            @Since(8) @Nullable Anchor anchor,
            @Since(8) @Nullable Long excusedUpTo,
            @Since(8) @Nullable Cleaned cleaned) {
        static final Offset START = new Offset(0, -1, 0);

        Offset(long next, int epoch, long spare) {
            this(next, epoch, spare, null, null, null);
        }

        Mark mark() {
            return new Mark(next, epoch, anchor);
        }

        long excused() {
            return Math.max(spare, Objects.requireNonNullElse(excusedUpTo, 0L));
        }

        Offset excusing(long upto) {
            return new Offset(next, epoch, spare, anchor, upto > next ? upto : null, cleaned);
        }

        Offset after(Run run) {
            Mark to = run.after();
            Cleaned latest = run.hole() == null
                    ? cleaned
                    : new Cleaned(run.hole().fetchedFrom(), run.hole().logEnd());
            return new Offset(
                            to.next(),
                            to.epoch(),
                            to.next() == next ? spare : 0,
                            to.anchor(),
                            null,
                            latest != null && latest.upto > to.next() ? latest : null)
                    .excusing(excused());
        }
    }

    /**
     * How far the cleaner has been at work.
     *
     * @param keptFrom what was read from here on had outlasted the cleaning, so no later record of its key had been removed
     * @param upto a record before this offset may have replaced one that was never read
     */
    @Since(8)
    public record Cleaned(long keptFrom, long upto) {}

    /**
     * More of when the table was last level with its topic.
     *
     * @param tickMicros the controller's monotonic clock then, if it had been heard
     * @param cleaning the most that the topic's settings are known to have allowed since
     */
    @Since(8)
    public record Level(@Nullable Long tickMicros, Cleaning cleaning) {}

    /**
     * Why the table can't go on until an operator says so.
     *
     * @param resumeAt the offset to go on from then, by partition. {@link #WHOLE_TOPIC} stands for all of another topic.
     * @param truncatedAtMillis if the cause is an event that empties the table, its timestamp
     */
    public record Loss(String reason, Map<Integer, Long> resumeAt, long truncatedAtMillis) {
        static final int WHOLE_TOPIC = -1;

        Loss(String reason, Map<Integer, Long> resumeAt) {
            this(reason, resumeAt, Long.MIN_VALUE);
        }
    }

    /** At the start or the end of a topic as it is now. */
    public static Place in(Brokers.Topic topic, boolean atEnd) {
        List<Offset> offsets = IntStream.range(0, topic.firsts().size())
                .mapToObj(partition -> {
                    long first = topic.firsts().get(partition);
                    long end = topic.ends().get(partition);
                    int epoch = topic.epochs().get(partition);
                    return atEnd ? new Offset(Math.max(first, end), epoch, 0) : new Offset(first, epoch, end);
                })
                .toList();
        return new Place(topic.id(), offsets, 0, 0, Long.MIN_VALUE, null, null, null);
    }

    /** Where a table begins. A copy that replaces another must get all that the first may have had. */
    static Place atStartOf(TableDef table) {
        Upstream upstream = Check.notNull(table.upstream(), "the table's upstream");
        Place start = CODEC.decode(
                Check.notNull(upstream.declaration(), "the declaration").start().bytes());
        return upstream.replaces()
                ? start.with(start.partitions.stream()
                        .map(offset -> new Offset(offset.next, offset.epoch, 0))
                        .toList())
                : start;
    }

    public Datum toDatum() {
        return Datum.of(CODEC.encode(this));
    }

    /** A partition that it has not heard of is read from its very start. */
    public Offset of(int partition) {
        return partition < partitions.size() ? partitions.get(partition) : Offset.START;
    }

    /** As much of it as the cluster's version can store. */
    Place storable() {
        if (ClusterVersion.spoken() >= 8) {
            return this;
        }
        List<Offset> offsets = partitions.stream()
                .map(offset -> new Offset(offset.next, offset.epoch, offset.spare))
                .toList();
        return new Place(topicId, offsets, serial, levelAtMillis, truncatedAtMillis, loss, null, null);
    }

    Truncation truncation() {
        return new Truncation(truncatedAtMillis, Objects.requireNonNullElse(truncatedAtOffsets, Map.of()));
    }

    Place with(List<Offset> others) {
        return new Place(topicId, others, serial, levelAtMillis, truncatedAtMillis, loss, level, truncatedAtOffsets);
    }

    Place with(@Nullable Loss found) {
        return new Place(
                topicId, partitions, serial, levelAtMillis, truncatedAtMillis, found, level, truncatedAtOffsets);
    }

    Place with(Truncation last) {
        Map<Integer, Long> offsets = last.offsets().isEmpty() ? null : last.offsets();
        return new Place(topicId, partitions, serial, levelAtMillis, last.millis(), loss, level, offsets);
    }

    Place numberedUpTo(long count) {
        return new Place(topicId, partitions, count, levelAtMillis, truncatedAtMillis, loss, level, truncatedAtOffsets);
    }

    Place levelAt(long millis, @Nullable Level more) {
        return new Place(topicId, partitions, serial, millis, truncatedAtMillis, loss, more, truncatedAtOffsets);
    }
}
