package io.freshet.sinks.kafka;

import io.freshet.sinks.run.TargetException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Makes a sink's two topics, and reads them. */
final class TopicAdmin {
    private static final Duration POLL = Duration.ofMillis(20);
    /** A transaction's marker takes an offset too, and the last few transactions may have been aborted. */
    private static final int FIRST_TAIL = 16;

    private static final Map<String, String> COMPACTED =
            Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT);
    private static final Map<String, String> FOR_ROWS = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
            Integer.toString(KafkaClients.MOST_RECORD_BYTES));
    /** Only closed segments are compacted, and a progress topic gets many records a second. */
    private static final Map<String, String> PROGRESS_SETTINGS = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(64 << 20));

    /** No row has this key, so a tombstone for it means nothing to any consumer. */
    static final byte[] NO_ROWS_KEY = "{}".getBytes(StandardCharsets.UTF_8);

    private final Admin admin;
    private final Retention retention;
    private final TopicReader committed;
    private final String topic;
    private final TopicPartition progress;
    private final Duration patience;

    TopicAdmin(Admin admin, TopicReader committed, String topic, Duration patience) {
        this.admin = admin;
        this.retention = new Retention(admin);
        this.committed = committed;
        this.topic = topic;
        this.progress = new TopicPartition(topic + TopicProgress.SUFFIX, 0);
        this.patience = patience;
    }

    static List<TopicPartition> partitionsOf(TopicDescription described) {
        return described.partitions().stream()
                .map(each -> new TopicPartition(described.name(), each.partition()))
                .toList();
    }

    TopicPartition progress() {
        return progress;
    }

    boolean hasProgressTopic() throws ExecutionException, InterruptedException, TargetException {
        return describe(progress.topic()).isPresent();
    }

    /** The topic, which is made, compacted and with the brokers' default partitions and replicas, if it is missing. */
    TopicDescription require() throws ExecutionException, InterruptedException, TargetException {
        try {
            return require(new NewTopic(topic, Optional.empty(), Optional.empty()).configs(FOR_ROWS));
        } catch (ExecutionException e) {
            // A host may cap the size of records, or keep that setting to itself.
            if (e.getCause() instanceof PolicyViolationException
                    || e.getCause() instanceof InvalidConfigurationException) {
                return require(new NewTopic(topic, Optional.empty(), Optional.empty()).configs(COMPACTED));
            }
            throw e;
        }
    }

    /** A progress that expires costs only a load. */
    void requireProgress() throws ExecutionException, InterruptedException, TargetException {
        var _ = require(new NewTopic(progress.topic(), Optional.of(1), Optional.empty()).configs(PROGRESS_SETTINGS));
        var _ = retention.keep(progress.topic(), PROGRESS_SETTINGS);
    }

    /** Refuses a topic whose records expire, unless it can be compacted instead. */
    void requireKeeping() throws ExecutionException, InterruptedException, TargetException {
        if (!retention.keep(topic, COMPACTED)) {
            throw TargetException.refusal(
                    "its records expire, and with them the rows that don't change: set its cleanup.policy to compact");
        }
    }

    /** Refuses a login that the brokers say may not read and write both topics. Not all brokers say. */
    void requireRights() throws ExecutionException, InterruptedException, TargetException {
        for (String name : List.of(topic, progress.topic())) {
            Set<AclOperation> allowed = describe(name, new DescribeTopicsOptions().includeAuthorizedOperations(true))
                    .map(TopicDescription::authorizedOperations)
                    .orElse(Set.of());
            if (!allowed.isEmpty() && !allowed.containsAll(List.of(AclOperation.READ, AclOperation.WRITE))) {
                throw TargetException.refusal("the login needs the rights Read and Write on topic " + name);
            }
        }
    }

    boolean expires() throws ExecutionException, InterruptedException {
        return retention.expires(topic);
    }

    Optional<TopicDescription> describe(String name) throws ExecutionException, InterruptedException, TargetException {
        return describe(name, new DescribeTopicsOptions());
    }

    private Optional<TopicDescription> describe(String name, DescribeTopicsOptions options)
            throws ExecutionException, InterruptedException, TargetException {
        try {
            return Optional.ofNullable(admin.describeTopics(List.of(name), options)
                    .allTopicNames()
                    .get()
                    .get(name));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            if (e.getCause() instanceof TopicAuthorizationException) {
                throw TargetException.refusal("the login needs the rights Describe, Read and Write on topic " + name);
            }
            throw e;
        }
    }

    /** The high watermarks. A consumer's own ends stop at any open transaction, and would hide what was committed after it. */
    Map<TopicPartition, Long> ends(Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        return offsets(partitions, OffsetSpec.latest());
    }

    /** How far a consumer can read, which is to the first open transaction. */
    Map<TopicPartition, Long> stableEnds(Collection<TopicPartition> partitions) {
        return committed.ends(partitions);
    }

    Map<Integer, Long> starts(TopicDescription described) throws ExecutionException, InterruptedException {
        Map<Integer, Long> starts = new TreeMap<>();
        offsets(partitionsOf(described), OffsetSpec.earliest())
                .forEach((partition, start) -> starts.put(partition.partition(), start));
        return starts;
    }

    /**
     * A partition that has lost a marker takes its transaction to be open, and holds consumers up there, while the coordinator knows of
     * none to end. The same producer's next marker ends it, so this aborts a record in each such partition.
     *
     * @param producer one that has just fenced the others
     */
    void abortHanging(Producer<byte[], byte[]> producer, Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        List<TopicPartition> hanging = withOpenTransactions(partitions);
        if (hanging.isEmpty()) {
            return;
        }
        producer.beginTransaction();
        for (TopicPartition partition : hanging) {
            producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), NO_ROWS_KEY, null))
                    .get();
        }
        producer.abortTransaction();
        for (long start = System.nanoTime(); !withOpenTransactions(hanging).isEmpty(); Thread.sleep(POLL)) {
            if (System.nanoTime() - start > patience.toNanos()) {
                throw TopicReader.unreadable();
            }
        }
    }

    private List<TopicPartition> withOpenTransactions(Collection<TopicPartition> partitions)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> ends = ends(partitions);
        return stableEnds(partitions).entrySet().stream()
                .filter(stable -> stable.getValue() < ends.getOrDefault(stable.getKey(), 0L))
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * The last that was committed, if any was.
     *
     * @param isFenced whether the caller has initialised its producer. Until then a dead holder's transaction may be open, and reading stops there.
     */
    @Nullable
    TopicProgress readProgress(boolean isFenced) throws ExecutionException, InterruptedException, TargetException {
        if (!hasProgressTopic()) {
            return null;
        }
        Map<TopicPartition, Long> ends = isFenced ? ends(List.of(progress)) : stableEnds(List.of(progress));
        long from = ends.getOrDefault(progress, 0L);
        AtomicReference<byte @Nullable []> last = new AtomicReference<>();

        for (long tail = FIRST_TAIL; last.get() == null && from > 0; tail *= FIRST_TAIL) {
            from = Math.max(0, from - tail);
            committed.read(Map.of(progress, from), ends, record -> last.set(record.value()));
        }
        byte[] value = last.get();
        return value == null ? null : TopicProgress.parse(value);
    }

    /**
     * Whether each partition's last committed record ends just at its offset, and a partition without an offset has none. A partition's
     * length would not do: aborted records can make up for lost ones, and a lost marker undoes a record that is still there.
     */
    boolean endsAt(Map<Integer, Long> offsets, Map<TopicPartition, Long> ends) {
        if (ends.entrySet().stream()
                .anyMatch(end ->
                        end.getValue() < offsets.getOrDefault(end.getKey().partition(), 0L))) {
            return false;
        }
        Map<TopicPartition, Long> lasts = new HashMap<>();
        ends.keySet().forEach(partition -> lasts.put(partition, offsets.getOrDefault(partition.partition(), 1L) - 1));
        Map<Integer, Long> unseen = new HashMap<>(offsets);
        return !committed.finds(lasts, ends, record -> !unseen.remove(record.partition(), record.offset() + 1))
                && unseen.isEmpty();
    }

    /** Visits every committed record, at least up to these ends. */
    void readAll(Map<TopicPartition, Long> ends, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        committed.read(Map.of(), ends, visitor);
    }

    private TopicDescription require(NewTopic wanted) throws ExecutionException, InterruptedException, TargetException {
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

    private void create(NewTopic wanted) throws ExecutionException, InterruptedException, TargetException {
        try {
            admin.createTopics(List.of(wanted)).all().get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TopicAuthorizationException) {
                throw TargetException.refusal(
                        "topic " + wanted.name()
                                + " is missing, and the login may not make it: give it the right Create, or make the topic with cleanup.policy=compact");
            }
            if (!(e.getCause() instanceof TopicExistsException)) {
                throw e;
            }
        }
    }

    private Map<TopicPartition, Long> offsets(Collection<TopicPartition> partitions, OffsetSpec which)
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
