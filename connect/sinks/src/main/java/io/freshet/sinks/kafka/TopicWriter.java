package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.sinks.Permit;
import io.freshet.connect.sinks.TargetException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a producer that has been initialised. It accounts for every offset: each record takes one, and so does the marker
 * that ends a transaction in a partition. So a loss shows, and so does anybody else's record.
 */
final class TopicWriter {
    static final String FRONTIER_HEADER = "freshet.frontier";

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final String topicId;
    private final Permit permit;
    /** The offset that is due next in each partition, also of the progress. The producer's thread adds to this and the next two. */
    private final Map<TopicPartition, Long> due;

    private final Map<Integer, Long> recordEnds;
    private final Set<TopicPartition> written = ConcurrentHashMap.newKeySet();
    /** Those of the last transaction, whose markers are written just after its commit has returned. */
    private Set<TopicPartition> awaitingMarkers = Set.of();

    private volatile @Nullable Exception failure;
    private volatile boolean isOutOfStep;
    private boolean isInTransaction;

    /**
     * @param ends the high watermarks
     * @param from the progress that it goes on from
     */
    TopicWriter(
            Producer<byte[], byte[]> producer,
            String topic,
            Map<TopicPartition, Long> ends,
            TopicProgress from,
            Permit permit) {
        this.producer = producer;
        this.topic = topic;
        this.topicId = from.topicId();
        this.permit = permit;
        this.due = new ConcurrentHashMap<>(ends);
        this.recordEnds = new ConcurrentHashMap<>(from.offsets());
    }

    static TargetException moved() {
        return new TargetException(
                TargetException.Kind.MOVED,
                "the topic was claimed by another, has lost or gained records, or was altered or deleted");
    }

    /** A null value is a tombstone. */
    void send(int partition, byte[] key, byte @Nullable [] value, byte[] frontier) {
        begin();
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(topic, partition, key, value);
        record.headers().add(FRONTIER_HEADER, frontier).add(Seals.HEADER, Seals.of(topicId, key, value));
        var _ = producer.send(record, this::onAnswer);
    }

    /** Commits what has been sent, together with the progress. */
    void commit(TopicProgress progress) throws ExecutionException, InterruptedException, TargetException {
        begin();
        flush();
        Future<RecordMetadata> stored = producer.send(
                new ProducerRecord<>(
                        topic + TopicProgress.SUFFIX,
                        0,
                        topic.getBytes(UTF_8),
                        progress.endingAt(new TreeMap<>(recordEnds)).toBytes()),
                this::onAnswer);
        // The client's commit has been seen to overtake a record that was sent just before it: see journal/sinks.md.
        flush();
        var _ = stored.get();
        permit.beginCommit();
        producer.commitTransaction();
        permit.onCommitted();
        isInTransaction = false;
        awaitingMarkers = Set.copyOf(written);
        written.clear();
        awaitingMarkers.forEach(partition -> due.merge(partition, 1L, Long::sum));
    }

    /** Whether partitions with these high watermarks have just what it knows of. A marker may be missing only at the first asking. */
    boolean accountsFor(Map<TopicPartition, Long> ends) {
        Set<TopicPartition> excused = awaitingMarkers;
        awaitingMarkers = Set.of();
        return ends.keySet().equals(due.keySet())
                && ends.entrySet().stream().allMatch(end -> {
                    long missing = due.getOrDefault(end.getKey(), 0L) - end.getValue();
                    return missing == 0 || (missing == 1 && excused.contains(end.getKey()));
                });
    }

    private void begin() {
        if (!isInTransaction) {
            producer.beginTransaction();
            isInTransaction = true;
        }
    }

    private void flush() throws ExecutionException, TargetException {
        producer.flush();
        if (failure != null) {
            throw new ExecutionException(failure);
        }
        if (isOutOfStep) {
            throw moved();
        }
    }

    private void onAnswer(RecordMetadata record, @Nullable Exception error) {
        if (error != null) {
            failure = Objects.requireNonNullElse(failure, error);
            return;
        }
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        written.add(partition);
        if (!Objects.equals(due.put(partition, record.offset() + 1), record.offset())) {
            isOutOfStep = true;
        }
        if (record.topic().equals(topic)) {
            recordEnds.put(record.partition(), record.offset() + 1);
        }
    }
}
