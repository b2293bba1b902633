package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import java.util.Arrays;
import java.util.HexFormat;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Tells the sinks' records from others'. Applications and mirrors copy headers, so a sink's has a seal: a hash of its topic's id, its key
 * and its value. Those of 0.4.0 have none, and the progress validates them.
 *
 * @param last the last progress under the topic's name
 * @param isAdmitted whether a statement has accepted the topic for the sink that asks, so that a missing progress has been lost
 */
record Seals(String topicId, @Nullable TopicProgress last, boolean isAdmitted) {
    static final String HEADER = "freshet.seal";

    static byte[] of(String topicId, byte[] key, byte @Nullable [] value) {
        long hash = Hashing.combine(Hashing.hash(topicId.getBytes(UTF_8)), Hashing.hash(key));
        return HexFormat.of()
                .toHexDigits(value == null ? hash : Hashing.combine(hash, Hashing.hash(value)))
                .getBytes(UTF_8);
    }

    boolean isSinks(ConsumerRecord<byte[], byte[]> record) {
        if (record.key() == null || record.headers().lastHeader(TopicWriter.FRONTIER_HEADER) == null) {
            return false;
        }
        if (isSealedFor(topicId, record)) {
            return true;
        }
        boolean isUnsealed = record.headers().lastHeader(HEADER) == null;
        if (last == null) {
            return isUnsealed && isAdmitted;
        }
        if (last.topicId().equals(topicId)) {
            return record.offset() < last.validated().getOrDefault(record.partition(), 0L);
        }
        // The topic has moved to other brokers together with its progress, or was made again under its holder.
        return last.allIds().stream().anyMatch(id -> isSealedFor(id, record))
                || (isUnsealed && !last.validated().isEmpty());
    }

    static boolean isSealedFor(String topicId, ConsumerRecord<byte[], byte[]> record) {
        Header seal = record.headers().lastHeader(HEADER);
        return seal != null && Arrays.equals(seal.value(), of(topicId, record.key(), record.value()));
    }
}
