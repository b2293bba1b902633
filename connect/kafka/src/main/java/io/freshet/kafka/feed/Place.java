package io.freshet.kafka.feed;

import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How far one table has read its topic.
 *
 * @param topicId tells the topic from another of its name
 * @param serial how many records it has taken, and notes of errors
 * @param levelAtMillis it had all records that were there at this time; 0 until it has any
 * @param truncatedAtMillis records with this timestamp or an earlier one count for nothing
 * @param loss what it has found that the brokers may not show again
 */
public record Place(
        String topicId,
        List<Offset> partitions,
        long serial,
        long levelAtMillis,
        long truncatedAtMillis,
        @Nullable Loss loss) {
    private static final Codec<Place> CODEC = Codec.of(Place.class);

    /**
     * The next of a partition.
     *
     * @param epoch that of the leader which wrote what lies before, by which the brokers tell whether they still have it; or -1
     * @param spare what lies before this offset was there before the table, and is no loss if it goes before the first read
     */
    public record Offset(long next, int epoch, long spare) {
        static final Offset START = new Offset(0, -1, 0);
    }

    /**
     * Why the table can't go on until an operator says so.
     *
     * @param resumeAt the offset to go on from then, by partition
     */
    public record Loss(String reason, Map<Integer, Long> resumeAt, long truncatedAtMillis) {}

    /** At the start or the end of a topic as it is now. */
    public static Place in(Brokers.Topic topic, boolean atEnd) {
        return new Place(
                topic.id(),
                IntStream.range(0, topic.firsts().size())
                        .mapToObj(partition -> atEnd
                                ? new Offset(
                                        Math.max(
                                                topic.firsts().get(partition),
                                                topic.ends().get(partition)),
                                        -1,
                                        0)
                                : new Offset(
                                        topic.firsts().get(partition),
                                        -1,
                                        topic.ends().get(partition)))
                        .toList(),
                0,
                0,
                Long.MIN_VALUE,
                null);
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

    Place with(List<Offset> others) {
        return new Place(topicId, others, serial, levelAtMillis, truncatedAtMillis, loss);
    }

    Place with(@Nullable Loss found) {
        return new Place(topicId, partitions, serial, levelAtMillis, truncatedAtMillis, found);
    }

    Place numberedUpTo(long count) {
        return new Place(topicId, partitions, count, levelAtMillis, truncatedAtMillis, loss);
    }

    Place levelAt(long millis) {
        return new Place(topicId, partitions, serial, millis, truncatedAtMillis, loss);
    }

    Place truncatedAt(long millis) {
        return new Place(topicId, partitions, serial, levelAtMillis, Math.max(truncatedAtMillis, millis), loss);
    }
}
