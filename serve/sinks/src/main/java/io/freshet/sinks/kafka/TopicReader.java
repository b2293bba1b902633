package io.freshet.sinks.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads stretches of partitions. Whether that includes records which are not committed depends on its consumer. */
record TopicReader(KafkaConsumer<byte[], byte[]> consumer, Duration patience) {
    private static final Duration POLL = Duration.ofMillis(20);

    static TimeoutException unreadable() {
        return new TimeoutException("the topic can't be read to its end: another producer's transaction may be open");
    }

    /** How far it can read. For committed records, that is to the first open transaction. */
    Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions) {
        return consumer.endOffsets(partitions);
    }

    /** Visits every record, at least up to these ends. A partition without a start is read from its beginning. */
    void read(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        var _ = finds(starts, ends, record -> {
            visitor.accept(record);
            return false;
        });
    }

    /** Reads likewise, but only until it comes to such a record, and says whether it did. */
    boolean finds(
            Map<TopicPartition, Long> starts,
            Map<TopicPartition, Long> ends,
            Predicate<ConsumerRecord<byte[], byte[]>> wanted) {
        if (ends.isEmpty()) {
            return false;
        }
        consumer.assign(ends.keySet());
        consumer.seekToBeginning(ends.keySet());
        starts.forEach(consumer::seek);
        long movedAt = System.nanoTime();
        for (long left = unread(ends); left > 0; ) {
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL)) {
                if (wanted.test(record)) {
                    return true;
                }
            }
            long before = left;
            left = unread(ends);
            if (left < before) {
                movedAt = System.nanoTime();
            } else if (System.nanoTime() - movedAt > patience.toNanos()) {
                throw unreadable();
            }
        }
        return false;
    }

    /** Whether a record lies between these starts and ends. */
    boolean hasAny(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        return finds(starts, ends, record -> isBefore(record, ends));
    }

    static boolean isBefore(ConsumerRecord<?, ?> record, Map<TopicPartition, Long> ends) {
        return record.offset() < ends.getOrDefault(new TopicPartition(record.topic(), record.partition()), 0L);
    }

    private long unread(Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
                .sum();
    }
}
