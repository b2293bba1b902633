package io.freshet.kafka.feed;

import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * One batch of a transaction's records.
 *
 * @param epoch its producer's. From Kafka 4.0 each transaction has its own, and before that they share one.
 */
record Share(long first, long last, long producer, short epoch) {
    static Share of(RecordBatch batch) {
        return new Share(batch.baseOffset(), batch.lastOffset(), batch.producerId(), batch.producerEpoch());
    }
}
