package io.freshet.sinks.kafka;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Scratch;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose last record was aborted. A consumer with default settings takes that for their value, so a holder's first transaction
 * writes them all. Until it commits they stay at the end of their partitions, where the next holder finds them.
 * If compaction has removed some from a partition, any of its keys may be one.
 */
final class AbortedKeys {
    private static final byte[] ANY = {};

    private final RowRecords records;
    private final LatestRecords keys;
    private long left;

    /** The partitions that may have lost aborted records, and those of their keys that have been written since. */
    private final Set<Integer> compacted = new HashSet<>();

    private final LatestRecords written;

    AbortedKeys(RowRecords records, Scratch scratch) {
        this.records = records;
        this.keys = new LatestRecords(scratch);
        this.written = new LatestRecords(scratch);
    }

    /**
     * Adds those that come after the committed records.
     *
     * @param everything reads aborted records too
     * @param committed where the last committed record ends, in each partition that has one
     * @param markers how many offsets the brokers take for each transaction, beside its records
     */
    void read(TopicReader everything, Map<Integer, Long> committed, Map<TopicPartition, Long> ends, int markers) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        ends.keySet().stream()
                .filter(partition -> committed.containsKey(partition.partition()))
                .forEach(partition -> starts.put(partition, committed.get(partition.partition())));
        Map<Integer, Long> firsts = new HashMap<>();
        everything.read(starts, ends, record -> {
            if (TopicReader.isBefore(record, ends)) {
                firsts.putIfAbsent(record.partition(), record.offset());
                if (records.isInPlace(record)) {
                    left += keys.forget(record.partition(), record.key()) ? 0 : 1;
                    keys.put(record.partition(), record.key(), ANY);
                }
            }
        });
        starts.forEach((partition, start) -> {
            if (hasLostRecords(
                    start, firsts.get(partition.partition()), ends.getOrDefault(partition, start), markers)) {
                compacted.add(partition.partition());
            }
        });
    }

    /**
     * Compaction takes aborted records from the oldest on, and leaves their offsets empty. Otherwise only markers come before the first
     * record, or before the end if there is none. Aborted transactions that wrote nothing can look the same, and cost only a needless repair.
     */
    static boolean hasLostRecords(long start, @Nullable Long first, long end, int markers) {
        return first != null ? first - start > markers : end - start > markers + 1;
    }

    boolean isEmpty() {
        return left == 0 && compacted.isEmpty();
    }

    /** Whether any key of the partition may be one. */
    boolean mayHaveAnyIn(int partition) {
        return compacted.contains(partition);
    }

    /** Every key has had its last record. */
    void clear() {
        left = 0;
        compacted.clear();
    }

    /** Notes that the key gets a later record. */
    void overwrite(int partition, byte[] key) {
        var _ = take(partition, key);
        if (mayHaveAnyIn(partition)) {
            written.put(partition, key, ANY);
        }
    }

    private boolean take(int partition, byte[] key) {
        boolean found = left > 0 && keys.forget(partition, key);
        left -= found ? 1 : 0;
        return found;
    }

    /** Gives a record for each key that is left: its row among these, or else a tombstone. */
    void repeat(List<RowBatch> rows, Consumer<Outgoing> out) {
        RowReader row = new RowReader();
        for (int batch = 0; batch < rows.size() && !isEmpty(); batch++) {
            for (RowBatch.Cursor entry = rows.get(batch).cursor(); entry.next(); ) {
                byte[] key = records.keys().of(row.wrap(entry));
                int partition = records.partitionOf(key);
                if (take(partition, key) || (mayHaveAnyIn(partition) && !written.forget(partition, key))) {
                    out.accept(records.put(row).repeated());
                }
            }
        }
        if (left > 0) {
            keys.forEach((key, partition) -> out.accept(new Outgoing(partition, key, null, true)));
        }
        clear();
    }
}
