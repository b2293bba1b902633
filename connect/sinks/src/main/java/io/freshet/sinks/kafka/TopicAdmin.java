package io.freshet.sinks.kafka;

import io.freshet.connect.sinks.TargetException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Makes a sink's two topics, and reads them. */
final class TopicAdmin {
    private static final Duration POLL = Duration.ofMillis(20);
    /** A transaction's marker takes an offset too, and the last few transactions may have been aborted. */
    private static final int FIRST_TAIL = 16;
    /** Only closed segments are compacted, and a progress topic gets many records a second. */
    private static final String PROGRESS_SEGMENT_BYTES = Integer.toString(64 << 20);

    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final String topic;
    private final TopicPartition progress;
    private final Duration patience;

    TopicAdmin(Admin admin, KafkaConsumer<byte[], byte[]> consumer, String topic, Duration patience) {
        this.admin = admin;
        this.consumer = consumer;
        this.topic = topic;
        this.progress = new TopicPartition(topic + TopicProgress.SUFFIX, 0);
        this.patience = patience;
    }

    /** The topic, which is made, compacted and with the brokers' defaults, if it is missing. */
    TopicDescription require() throws ExecutionException, InterruptedException {
        return require(new NewTopic(topic, Optional.empty(), Optional.empty())
                .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT)));
    }

    void requireProgress() throws ExecutionException, InterruptedException {
        var _ = require(new NewTopic(progress.topic(), Optional.of(1), Optional.empty())
                .configs(Map.of(
                        TopicConfig.CLEANUP_POLICY_CONFIG,
                        TopicConfig.CLEANUP_POLICY_COMPACT,
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        PROGRESS_SEGMENT_BYTES)));
    }

    Optional<TopicDescription> describe(String name) throws ExecutionException, InterruptedException {
        try {
            return Optional.ofNullable(
                    admin.describeTopics(List.of(name)).allTopicNames().get().get(name));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** The high watermarks. A consumer's own ends stop at any open transaction, and would hide what was committed after it. */
    Map<TopicPartition, Long> ends(TopicDescription described) throws ExecutionException, InterruptedException {
        return offsets(partitionsOf(described), OffsetSpec.latest());
    }

    long progressEnd() throws ExecutionException, InterruptedException {
        return offsets(List.of(progress), OffsetSpec.latest()).getOrDefault(progress, 0L);
    }

    boolean isEmpty(TopicDescription described) throws ExecutionException, InterruptedException {
        return offsets(partitionsOf(described), OffsetSpec.earliest()).equals(ends(described));
    }

    /**
     * The last that was committed, if any was.
     *
     * @param isFenced whether the caller has initialised its producer. Until then a dead holder's transaction may be open, and reading stops there.
     */
    @Nullable
    TopicProgress readProgress(boolean isFenced) throws ExecutionException, InterruptedException, TargetException {
        if (describe(progress.topic()).isEmpty()) {
            return null;
        }
        long from = isFenced
                ? progressEnd()
                : consumer.endOffsets(List.of(progress)).getOrDefault(progress, 0L);
        Map<TopicPartition, Long> ends = Map.of(progress, from);
        AtomicReference<byte @Nullable []> last = new AtomicReference<>();

        consumer.assign(ends.keySet());
        for (long tail = FIRST_TAIL; last.get() == null && from > 0; tail *= FIRST_TAIL) {
            from = Math.max(0, from - tail);
            consumer.seek(progress, from);
            readTo(ends, record -> last.set(record.value()));
        }
        byte[] value = last.get();
        return value == null ? null : TopicProgress.parse(value);
    }

    /** Whether any record has been committed beyond these offsets, as when the progress topic has lost its end. */
    boolean hasRecords(Map<Integer, Long> after, Map<TopicPartition, Long> ends) {
        consumer.assign(ends.keySet());
        ends.keySet().forEach(partition -> consumer.seek(partition, after.getOrDefault(partition.partition(), 0L)));
        return readUntil(ends, _ -> true);
    }

    /** Whether anybody but a sink has committed a record. See {@link #readProgress} for how far it reads. */
    boolean hasOthersRecords(TopicDescription described, boolean isFenced)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> ends = isFenced ? ends(described) : consumer.endOffsets(partitionsOf(described));
        consumer.assign(ends.keySet());
        consumer.seekToBeginning(ends.keySet());
        return readUntil(ends, record -> record.headers().lastHeader(TopicWriter.FRONTIER_HEADER) == null);
    }

    /** Visits every committed record of the topic. */
    void readAll(TopicDescription described, Consumer<ConsumerRecord<byte[], byte[]>> visitor)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> ends = ends(described);
        consumer.assign(ends.keySet());
        consumer.seekToBeginning(ends.keySet());
        readTo(ends, visitor);
    }

    private void readTo(Map<TopicPartition, Long> ends, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        var _ = readUntil(ends, record -> {
            visitor.accept(record);
            return false;
        });
    }

    /** Says whether it came to such a record. */
    private boolean readUntil(Map<TopicPartition, Long> ends, Predicate<ConsumerRecord<byte[], byte[]>> wanted) {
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
                throw new TimeoutException(
                        "the topic can't be read to its end: another producer's transaction may be open");
            }
        }
        return false;
    }

    private long unread(Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .mapToLong(end -> Math.max(0, end.getValue() - consumer.position(end.getKey())))
                .sum();
    }

    private TopicDescription require(NewTopic wanted) throws ExecutionException, InterruptedException {
        Optional<TopicDescription> found = describe(wanted.name());
        if (found.isEmpty()) {
            create(wanted);
        }
        // A broker hears of a new topic a little after its controller has made it.
        for (long start = System.nanoTime(); found.isEmpty(); found = describe(wanted.name())) {
            if (System.nanoTime() - start > patience.toNanos()) {
                throw new TimeoutException("topic " + wanted.name() + " was made, but no broker lists it");
            }
            Thread.sleep(POLL);
        }
        return found.get();
    }

    private void create(NewTopic wanted) throws ExecutionException, InterruptedException {
        try {
            admin.createTopics(List.of(wanted)).all().get();
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    private static List<TopicPartition> partitionsOf(TopicDescription described) {
        return described.partitions().stream()
                .map(each -> new TopicPartition(described.name(), each.partition()))
                .toList();
    }

    private Map<TopicPartition, Long> offsets(List<TopicPartition> partitions, OffsetSpec which)
            throws ExecutionException, InterruptedException {
        return admin
                .listOffsets(partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> which)))
                .all()
                .get()
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, found -> found.getValue().offset()));
    }
}
