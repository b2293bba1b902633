package io.freshet.sinks.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.TargetException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a producer that has been initialised. It accounts for every offset: each record takes one, and so does the marker
 * that ends a transaction in a partition. So a loss shows, and so does anybody else's record. Brokers may add markers of their own, as
 * Redpanda does when a transaction begins, so offsets that it can't account for are read.
 */
final class TopicWriter {
    static final String FRONTIER_HEADER = "freshet.frontier";
    static final String REPEAT_HEADER = "freshet.repeat";

    /** Looks between offsets. */
    interface Gaps {
        /** Whether any record is there, committed or not. */
        boolean hasAny(Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends);
    }

    private record Gap(TopicPartition partition, long start, long end) {}

    private final Producer<byte[], byte[]> producer;
    private final String topic;
    private final String topicId;
    private final Permit permit;
    private final Gaps gaps;
    /** The offset that is due next in each partition, also of the progress. The producer's thread adds to this and the next three. */
    private final Map<TopicPartition, Long> due;

    private final Map<Integer, Long> recordEnds;
    private final Queue<Gap> unread = new ConcurrentLinkedQueue<>();
    private final Set<TopicPartition> written = ConcurrentHashMap.newKeySet();
    /** Those of the last transaction, whose markers are written just after its commit has returned. */
    private Set<TopicPartition> awaitingMarkers = Set.of();

    private volatile @Nullable Exception failure;
    private volatile boolean isOutOfStep;
    private volatile boolean hasSkipped;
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
            Permit permit,
            Gaps gaps) {
        this.gaps = gaps;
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

    /** After a failure it sends nothing more, and the commit fails. */
    void send(Outgoing outgoing, byte[] frontier) {
        if (isOutOfStep || failure != null) {
            return;
        }
        begin();
        ProducerRecord<byte[], byte[]> record =
                new ProducerRecord<>(topic, outgoing.partition(), outgoing.key(), outgoing.value());
        record.headers()
                .add(FRONTIER_HEADER, frontier)
                .add(Seals.HEADER, Seals.of(topicId, outgoing.key(), outgoing.value()));
        if (outgoing.isRepeat()) {
            record.headers().add(REPEAT_HEADER, new byte[0]);
        }
        var _ = producer.send(record, this::onAnswer);
    }

    /**
     * Sends the biggest of some records ahead of the others. If the topic may refuse it, this waits for the answer, or each try would
     * write and abort all the others.
     */
    void sendAhead(Outgoing biggest, byte[] frontier) throws ExecutionException, TargetException {
        send(biggest, frontier);
        if (biggest.bytes() > KafkaClients.BATCH_BYTES) {
            flush();
        }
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
        if (!areGapsEmpty()) {
            throw moved();
        }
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
        if (!ends.keySet().equals(due.keySet())) {
            return false;
        }
        for (Map.Entry<TopicPartition, Long> end : ends.entrySet()) {
            long missing = due.getOrDefault(end.getKey(), 0L) - end.getValue();
            if (missing > (excused.contains(end.getKey()) ? 1 : 0)) {
                return false;
            }
            if (missing < 0) {
                moveTo(end.getKey(), end.getValue(), end.getValue());
            }
        }
        return areGapsEmpty();
    }

    /** How many offsets a transaction takes beside its records, as its first has shown. */
    int markers() {
        return hasSkipped ? 2 : 1;
    }

    /** Each reading takes one gap of each partition. */
    private boolean areGapsEmpty() {
        while (!unread.isEmpty()) {
            Map<TopicPartition, Long> starts = new HashMap<>();
            Map<TopicPartition, Long> ends = new HashMap<>();
            for (Iterator<Gap> each = unread.iterator(); each.hasNext(); ) {
                Gap gap = each.next();
                if (starts.putIfAbsent(gap.partition(), gap.start()) == null) {
                    ends.put(gap.partition(), gap.end());
                    each.remove();
                }
            }
            if (gaps.hasAny(starts, ends)) {
                return false;
            }
        }
        return true;
    }

    /** Takes the offset at which a partition was found to go on, and the one that is due after that. */
    private void moveTo(TopicPartition partition, long found, long next) {
        Long expected = due.put(partition, next);
        if (expected == null || found < expected) {
            isOutOfStep = true;
        } else if (found > expected) {
            hasSkipped = true;
            unread.add(new Gap(partition, expected, found));
        }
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
        moveTo(partition, record.offset(), record.offset() + 1);
        if (record.topic().equals(topic)) {
            recordEnds.put(record.partition(), record.offset() + 1);
        }
    }
}
