package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.sinks.TargetException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The transactions of a producer that has been initialised. */
final class TopicWriter {
    static final String FRONTIER_HEADER = "freshet.frontier";

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final int partitions;
    /** Where the sink's records end in each partition. The producer's thread adds to it. */
    private final Map<Integer, Long> ends = new ConcurrentHashMap<>();

    private volatile @Nullable Exception failure;
    private volatile boolean hasLostRecords;
    private boolean isInTransaction;
    private long progressOffset;

    TopicWriter(Producer<byte[], byte[]> producer, TopicDescription topic, Map<TopicPartition, Long> claimedAt) {
        this.producer = producer;
        this.topic = topic.name();
        this.partitions = topic.partitions().size();
        claimedAt.forEach((partition, end) -> ends.put(partition.partition(), end));
    }

    /** As Kafka's own partitioner chooses, but among the partitions that there were at the claim: a key moves only in a load. */
    int partitionOf(byte[] key) {
        return Utils.toPositive(Utils.murmur2(key)) % partitions;
    }

    /** A null value is a tombstone. */
    void send(int partition, byte[] key, byte @Nullable [] value, byte[] frontier) {
        begin();
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(topic, partition, key, value);
        record.headers().add(FRONTIER_HEADER, frontier);
        var _ = producer.send(record, this::onAnswer);
    }

    /** Commits what has been sent, together with the progress. */
    void commit(TopicProgress progress) throws ExecutionException, InterruptedException, TargetException {
        begin();
        producer.flush();
        if (failure != null) {
            throw new ExecutionException(failure);
        }
        if (hasLostRecords) {
            throw new TargetException(TargetException.Kind.DIVERGED, "a partition has lost records");
        }
        Future<RecordMetadata> written = producer.send(new ProducerRecord<>(
                topic + TopicProgress.SUFFIX,
                0,
                topic.getBytes(UTF_8),
                progress.endingAt(ends()).toBytes()));
        // The client's commit has been seen to overtake a record that was sent just before it: see journal/sinks.md.
        producer.flush();
        long offset = written.get().offset();
        producer.commitTransaction();
        isInTransaction = false;
        progressOffset = offset;
    }

    /** That of the last progress that it committed. */
    long progressOffset() {
        return progressOffset;
    }

    Map<Integer, Long> ends() {
        return new TreeMap<>(ends);
    }

    private void begin() {
        if (!isInTransaction) {
            producer.beginTransaction();
            isInTransaction = true;
        }
    }

    private void onAnswer(RecordMetadata written, @Nullable Exception error) {
        if (error != null) {
            failure = Objects.requireNonNullElse(failure, error);
        } else if (written.hasOffset()) {
            Long before = ends.put(written.partition(), written.offset() + 1);
            if (before != null && written.offset() < before) {
                hasLostRecords = true;
            }
        }
    }
}
