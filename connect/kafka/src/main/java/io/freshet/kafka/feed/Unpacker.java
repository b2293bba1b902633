package io.freshet.kafka.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/**
 * Accounts for every offset that one fetch has brought of a partition, a {@link Run} at a time. A fetch may be compressed a
 * thousandfold, so it is unpacked only as far as there is room.
 */
final class Unpacker implements AutoCloseable {
    /** About what the objects of each record take. */
    private static final int RECORD_BYTES = 200;

    private static final int RUN_BYTES = 512 << 10;

    private final TopicPartition partition;
    private final long fetchedFrom;
    private final long seenNanos = System.nanoTime();
    private final long logEnd;
    private final BufferSupplier buffers;
    private final Iterator<? extends RecordBatch> batches;
    private final PriorityQueue<AbortedTransaction> abortedAhead =
            new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducers = new HashSet<>();
    private Mark at;
    private @Nullable Batch batch;

    /** The batch that is being read. */
    private final class Batch {
        final RecordBatch header;
        final CloseableIterator<Record> records;
        final Optional<Integer> epoch;
        final boolean isCommittedData;

        /** Null once it has no more. */
        @Nullable
        Record upcoming;

        Batch(RecordBatch header) {
            header.ensureValid();
            while (!abortedAhead.isEmpty() && abortedAhead.element().firstOffset() <= header.lastOffset()) {
                abortingProducers.add(abortedAhead.remove().producerId());
            }
            this.header = header;
            this.records = header.streamingIterator(buffers);
            this.epoch = Optional.of(header.partitionLeaderEpoch()).filter(known -> known >= 0);
            this.isCommittedData = !header.isControlBatch()
                    && !(header.isTransactional() && abortingProducers.contains(header.producerId()));
            step();
            if (header.isControlBatch()
                    && upcoming != null
                    && ControlRecordType.parse(upcoming.key()) == ControlRecordType.ABORT) {
                abortingProducers.remove(header.producerId());
            }
        }

        void step() {
            upcoming = records.hasNext() ? records.next() : null;
        }
    }

    /** @param at where the fetch began */
    Unpacker(TopicPartition partition, Mark at, PartitionData fetched, BufferSupplier buffers) {
        this.partition = partition;
        this.at = at;
        this.fetchedFrom = at.next();
        this.logEnd = fetched.highWatermark();
        this.buffers = buffers;
        this.batches = FetchResponse.recordsOrFail(fetched).batches().iterator();
        abortedAhead.addAll(Objects.requireNonNullElse(fetched.abortedTransactions(), List.of()));
    }

    /** Null once it has given all. */
    @Nullable
    Run next() {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        List<Share> shares = new ArrayList<>();
        long bytes = 0;
        long next = at.next();
        Record last = null;
        Anchor anchor = at.anchor();
        long latestMillis = Long.MIN_VALUE;
        while (bytes < RUN_BYTES && (batch != null || batches.hasNext())) {
            Batch open = batch == null ? new Batch(batches.next()) : batch;
            batch = open;
            Record record = open.upcoming;
            long offset = record == null ? open.header.nextOffset() : record.offset();
            if (offset > next && last == null) {
                at = new Mark(offset, open.epoch.orElse(-1), at.anchor());
                return new Run(
                        partition.partition(),
                        List.of(),
                        RECORD_BYTES,
                        at,
                        new Run.Hole(next, fetchedFrom, seenNanos, logEnd));
            } else if (offset > next) {
                break;
            } else if (record == null) {
                close();
                continue;
            } else if (offset == next) {
                if (anchor == null || anchor.epoch() != open.header.partitionLeaderEpoch()) {
                    if (last != null) {
                        break;
                    }
                    anchor = Anchor.beginning(anchor, record, open.header.partitionLeaderEpoch());
                }
                next++;
                last = record;
                latestMillis = Math.max(latestMillis, record.timestamp());
                if (open.isCommittedData) {
                    if (open.header.isTransactional()
                            && (shares.isEmpty() || shares.getLast().last() < offset)) {
                        shares.add(Share.of(open.header));
                    }
                    records.add(copyOf(record, open));
                    bytes += (long) RECORD_BYTES * (1 + record.headers().length) + record.sizeInBytes();
                }
            }
            open.step();
        }
        if (last == null || anchor == null) {
            return null;
        }
        at = new Mark(next, anchor.epoch(), anchor.movedTo(last, latestMillis));
        int bytesEach = Math.clamp(bytes / Math.max(1, records.size()), RECORD_BYTES, Integer.MAX_VALUE);
        return new Run(partition.partition(), records, bytesEach, at, null, shares);
    }

    /** Frees what the open batch's decompression holds. */
    @Override
    public void close() {
        if (batch != null) {
            batch.records.close();
            batch = null;
        }
    }

    private ConsumerRecord<byte[], byte[]> copyOf(Record record, Batch open) {
        return new ConsumerRecord<>(
                partition.topic(),
                partition.partition(),
                record.offset(),
                record.timestamp(),
                open.header.timestampType(),
                record.keySize(),
                record.valueSize(),
                Utils.toNullableArray(record.key()),
                Utils.toNullableArray(record.value()),
                new RecordHeaders(record.headers()),
                open.epoch);
    }
}
