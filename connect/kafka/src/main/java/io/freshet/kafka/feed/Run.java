package io.freshet.kafka.feed;

import io.freshet.core.Check;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive offsets of one partition and epoch. Either the log has none of them, or each is one of these records, a marker or an aborted record.
 *
 * @param hole null unless it has none
 * @param shares the batches of those records that were sent in transactions, and perhaps others
 */
record Run(
        int partition,
        List<ConsumerRecord<byte[], byte[]>> records,
        int bytesEach,
        Mark after,
        @Nullable Hole hole,
        List<Share> shares) {
    /**
     * Offsets that the cleaner has emptied.
     *
     * @param fetchedFrom where the fetch that showed it began, which saw all its records at one time
     * @param seenNanos when its answer had come
     * @param logEnd whichever records have replaced the missing ones are before this offset
     */
    record Hole(long from, long fetchedFrom, long seenNanos, long logEnd) {}

    Run(int partition, List<ConsumerRecord<byte[], byte[]>> records, int bytesEach, Mark after, @Nullable Hole hole) {
        this(partition, records, bytesEach, after, hole, List.of());
    }

    Stream<Share> ownShares() {
        return shares.stream()
                .filter(share -> !records.isEmpty()
                        && share.last() >= records.getFirst().offset()
                        && share.first() <= records.getLast().offset());
    }

    long bytes() {
        return (long) bytesEach * records.size();
    }

    /** Whether {@link #upTo} gives anything. */
    boolean startsBefore(long limit) {
        if (hole != null) {
            return hole.from < limit;
        }
        return records.isEmpty() ? after.next() <= limit : records.getFirst().offset() < limit;
    }

    /** Its records before the limit, or this many of them. A hole is taken whole. */
    Run upTo(long limit, long mostRecords) {
        int count = (int) Math.min(records.size(), mostRecords);
        if (records.isEmpty() || (count == records.size() && after.next() <= limit)) {
            return this;
        }
        while (records.get(count - 1).offset() >= limit) {
            count--;
        }
        ConsumerRecord<byte[], byte[]> last = records.get(count - 1);
        Anchor anchor = Check.notNull(after.anchor(), "the anchor").movedTo(last);
        return new Run(
                partition,
                records.subList(0, count),
                bytesEach,
                new Mark(last.offset() + 1, last.leaderEpoch().orElse(-1), anchor),
                null,
                shares);
    }

    /** What {@link #upTo} has left, or null. */
    @Nullable
    Run beyond(Run part) {
        return part.after.next() == after.next()
                ? null
                : new Run(
                        partition,
                        records.subList(part.records.size(), records.size()),
                        bytesEach,
                        after,
                        null,
                        shares);
    }
}
