package io.freshet.sinks.kafka;

import io.freshet.core.storage.Scratch;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** What a reading of all of a topic's committed records shows. */
final class TopicContents {
    private static final byte[] NO_KEY = {};

    /** The keys whose last record is a foreign value. */
    private final LatestRecords foreign;

    private final Map<Integer, Long> ends = new TreeMap<>();
    private final Map<Integer, Long> validated = new TreeMap<>();
    private final Seals seals;
    private final int partitions;
    /** The numbers of partitions under which each of the sinks' values is in the right one. */
    private final BitSet spreads = new BitSet();

    private long foreignKeys;
    private boolean hasSinksRecords;

    TopicContents(int partitions, Seals seals, Scratch scratch) {
        this.seals = seals;
        this.foreign = new LatestRecords(scratch);
        this.partitions = partitions;
        spreads.set(1, partitions + 1);
    }

    /** Says whether it is a sink's. */
    boolean add(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = Objects.requireNonNullElse(record.key(), NO_KEY);
        ends.put(record.partition(), record.offset() + 1);
        overwrite(record.partition(), key);
        boolean isSinks = seals.isSinks(record);
        if (isSinks) {
            hasSinksRecords = true;
            if (!Seals.isSealedFor(seals.topicId(), record)) {
                validated.put(record.partition(), record.offset() + 1);
            }
            for (int spread = spreads.nextSetBit(0);
                    spread > 0 && record.value() != null;
                    spread = spreads.nextSetBit(spread + 1)) {
                spreads.set(spread, RecordKeys.partitionOf(key, spread) == record.partition());
            }
        } else if (record.value() != null) {
            foreign.put(record.partition(), key, record.value());
            foreignKeys++;
        }
        return isSinks;
    }

    /** Notes that the key has got a later record. */
    void overwrite(int partition, byte[] key) {
        if (foreignKeys > 0 && foreign.forget(partition, key)) {
            foreignKeys--;
        }
    }

    boolean hasForeignValues() {
        return foreignKeys > 0;
    }

    boolean hasSinksRecords() {
        return hasSinksRecords;
    }

    /** Where the last record ends, in each partition that has one. */
    Map<Integer, Long> ends() {
        return ends;
    }

    /** As {@link TopicProgress#validated}. */
    Map<Integer, Long> validated() {
        return validated;
    }

    /** The most partitions that keys can be spread over without moving one, or all if some must move in any case. */
    int spread() {
        return spreads.isEmpty() ? partitions : spreads.length() - 1;
    }
}
