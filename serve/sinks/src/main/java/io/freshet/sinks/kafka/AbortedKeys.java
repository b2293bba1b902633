package io.freshet.sinks.kafka;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Scratch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * The keys whose last record was aborted. A consumer with default settings takes that for their value, so a holder's first transaction
 * writes them all. Until it commits they stay at the end of their partitions, where the next holder finds them.
 */
final class AbortedKeys {
    private static final byte[] ANY = {};

    private final RowRecords records;
    private final LatestRecords keys;
    private long left;

    AbortedKeys(RowRecords records, Scratch scratch) {
        this.records = records;
        this.keys = new LatestRecords(scratch);
    }

    /**
     * Adds those of a topic that is intact.
     *
     * @param everything reads aborted records too
     * @param committed where the last committed record ends, in each partition that has one
     */
    void read(TopicReader everything, Map<Integer, Long> committed, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        ends.keySet().forEach(partition -> starts.put(partition, committed.getOrDefault(partition.partition(), 0L)));
        everything.read(starts, ends, record -> {
            if (TopicReader.isBefore(record, ends) && records.isInPlace(record)) {
                left += keys.forget(record.partition(), record.key()) ? 0 : 1;
                keys.put(record.partition(), record.key(), ANY);
            }
        });
    }

    boolean isEmpty() {
        return left == 0;
    }

    /** Notes that the key gets a later record, and says whether it was one of these. */
    boolean overwrite(int partition, byte[] key) {
        boolean found = left > 0 && keys.forget(partition, key);
        left -= found ? 1 : 0;
        return found;
    }

    /** Gives a record for each key that is left: its row among these, or else a tombstone. */
    void repeat(List<RowBatch> rows, Consumer<Outgoing> out) {
        RowReader row = new RowReader();
        for (int batch = 0; batch < rows.size() && left > 0; batch++) {
            for (RowBatch.Cursor entry = rows.get(batch).cursor(); entry.next(); ) {
                byte[] key = records.keys().of(row.wrap(entry));
                if (overwrite(records.partitionOf(key), key)) {
                    out.accept(records.put(row).repeated());
                }
            }
        }
        if (left > 0) {
            keys.forEach((key, partition) -> out.accept(new Outgoing(partition, key, null, true)));
            left = 0;
        }
    }
}
