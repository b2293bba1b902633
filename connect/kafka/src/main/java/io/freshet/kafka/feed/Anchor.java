package io.freshet.kafka.feed;

import io.freshet.core.codec.Since;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * The last record that has been read of a partition, be it a marker or an aborted one. A log that has another at its offset is not the log
 * that was read, whatever its epochs say.
 *
 * @param checksum of the record's timestamp, key and value, which the cleaner keeps when it writes a batch again
 * @param latestMillis no record that was read has a later timestamp
 * @param reigns the latest that were read, oldest first
 */
@Since(8)
public record Anchor(long offset, int checksum, long latestMillis, List<Reign> reigns) {
    private static final int MOST_REIGNS = 8;

    /** The first record that was read of a leader's epoch. */
    @Since(8)
    public record Reign(int epoch, long offset, int checksum) {}

    /** At the first record of a reign. */
    static Anchor beginning(@Nullable Anchor last, Record record, int epoch) {
        int checksum = checksumOf(record);
        List<Reign> before = last == null ? List.of() : last.reigns;
        return new Anchor(
                record.offset(),
                checksum,
                last == null ? record.timestamp() : Math.max(last.latestMillis, record.timestamp()),
                Stream.concat(before.stream(), Stream.of(new Reign(epoch, record.offset(), checksum)))
                        .skip(before.size() == MOST_REIGNS ? 1 : 0)
                        .toList());
    }

    /** As if nothing was read before that offset. Null unless the batch has a record there. */
    static @Nullable Anchor in(RecordBatch batch, long offset) {
        batch.ensureValid();
        try (CloseableIterator<Record> records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (records.hasNext()) {
                Record record = records.next();
                if (record.offset() == offset) {
                    return beginning(null, record, batch.partitionLeaderEpoch());
                }
            }
        }
        return null;
    }

    int epoch() {
        return reigns.getLast().epoch;
    }

    /** At another record of its last reign. */
    Anchor movedTo(Record record, long millis) {
        return new Anchor(record.offset(), checksumOf(record), Math.max(latestMillis, millis), reigns);
    }

    /** At an earlier record of its last reign. */
    Anchor movedTo(ConsumerRecord<byte[], byte[]> record) {
        int sum = checksumOf(record.timestamp(), Utils.wrapNullable(record.key()), Utils.wrapNullable(record.value()));
        return new Anchor(record.offset(), sum, latestMillis, reigns);
    }

    private static int checksumOf(Record record) {
        return checksumOf(record.timestamp(), record.key(), record.value());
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
