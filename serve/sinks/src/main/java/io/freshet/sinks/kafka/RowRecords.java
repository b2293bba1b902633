package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.row.RowReader;
import io.freshet.plan.JsonRows;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Turns a view's rows into records.
 *
 * @param partitions how many the keys are spread over
 */
record RowRecords(RecordKeys keys, JsonRows values, int partitions) {
    Outgoing put(RowReader row) {
        byte[] key = keys.of(row);
        return new Outgoing(
                partitionOf(key),
                key,
                values.append(row, new StringBuilder()).toString().getBytes(UTF_8),
                false);
    }

    Outgoing delete(RowReader row) {
        byte[] key = keys.of(row);
        return new Outgoing(partitionOf(key), key, null, false);
    }

    int partitionOf(byte[] key) {
        return RecordKeys.partitionOf(key, partitions);
    }

    /** Whether a record is where a sink would put its key. Nothing that a sink sends is ordered after any other. */
    boolean isInPlace(ConsumerRecord<byte[], byte[]> record) {
        return record.key() != null
                && !Arrays.equals(record.key(), TopicAdmin.NO_ROWS_KEY)
                && partitionOf(record.key()) == record.partition();
    }
}
