package io.freshet.kafka.feed;

import io.freshet.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The last record that has been read of a partition, be it a marker or an aborted one. A log that has another at its offset is not the log
 * that was read, whatever its epochs say.
 *
 * @param offset -1 if that record was gone before it could be noted
 * @param checksum of the record's timestamp, key and value, which the cleaner keeps when it writes a batch again
 * @param latestMillis no record up to there has a later timestamp
 */
@Since(8)
public record Anchor(long offset, int checksum, long latestMillis) {
    static Anchor at(Record record, long latestMillis) {
        return new Anchor(record.offset(), checksumOf(record.timestamp(), record.key(), record.value()), latestMillis);
    }

    static Anchor at(ConsumerRecord<byte[], byte[]> record, long latestMillis) {
        return new Anchor(
                record.offset(),
                checksumOf(record.timestamp(), Utils.wrapNullable(record.key()), Utils.wrapNullable(record.value())),
                latestMillis);
    }

    static Anchor withoutRecord(long latestMillis) {
        return new Anchor(-1, 0, latestMillis);
    }

    boolean hasRecord() {
        return offset >= 0;
    }

    /** The least timestamp that no record which has been read has reached. Brokers take a negative one for a special request. */
    long laterMillis() {
        return Math.clamp(latestMillis, -1, Long.MAX_VALUE - 1) + 1;
    }

    private static int checksumOf(long timestamp, @Nullable ByteBuffer key, @Nullable ByteBuffer value) {
        CRC32C sum = new CRC32C();
        sum.update(ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
                .putLong(timestamp)
                .putInt(key == null ? -1 : key.remaining())
                .putInt(value == null ? -1 : value.remaining())
                .flip());
        if (key != null) {
            sum.update(key.duplicate());
        }
        if (value != null) {
            sum.update(value.duplicate());
        }
        return (int) sum.getValue();
    }
}
