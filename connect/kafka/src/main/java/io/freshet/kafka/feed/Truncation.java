package io.freshet.kafka.feed;

import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The last event that emptied a table whose topic has several partitions. Offsets order the records of its own partition against it, and
 * only timestamps those of the others.
 *
 * @param offsets its own, by its partition, and those of any others with the same timestamp
 */
record Truncation(long millis, Map<Integer, Long> offsets) {
    static final Truncation NONE = new Truncation(Long.MIN_VALUE, Map.of());

    enum Order {
        BEFORE,
        UNKNOWN,
        AFTER
    }

    Order orderOf(ConsumerRecord<?, ?> record) {
        if (millis == Long.MIN_VALUE) {
            return Order.AFTER;
        }
        Long own = offsets.get(record.partition());
        if (own != null && record.offset() <= own) {
            return Order.BEFORE;
        } else if ((own != null && offsets.size() == 1) || record.timestamp() > millis) {
            return Order.AFTER;
        }
        return record.timestamp() < millis ? Order.BEFORE : Order.UNKNOWN;
    }

    /** With one more, which is not before it. */
    Truncation then(long laterMillis, Map<Integer, Long> offset) {
        Map<Integer, Long> all = new TreeMap<>(laterMillis > millis ? Map.of() : offsets);
        all.putAll(offset);
        return new Truncation(Math.max(millis, laterMillis), all);
    }

    /** What is left of it once the logs have lost all from these offsets on. */
    Truncation cutAt(Map<Integer, Long> ends) {
        Map<Integer, Long> left = new TreeMap<>(offsets);
        left.entrySet().removeIf(each -> each.getValue() >= ends.getOrDefault(each.getKey(), Long.MAX_VALUE));
        return left.isEmpty() && !offsets.isEmpty() ? NONE : new Truncation(millis, left);
    }
}
