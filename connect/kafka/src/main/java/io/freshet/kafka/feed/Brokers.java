package io.freshet.kafka.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Stall;
import io.freshet.kafka.access.SourceAccess;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.security.auth.login.LoginException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** What the brokers say of their topics. Any thread may ask. */
public final class Brokers implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A request is sent again after this, perhaps to another broker. */
    static final Duration REQUEST_PATIENCE = Duration.ofSeconds(3);

    /**
     * A topic, with the first offset of each partition, the first that is not yet stable, and its leader's epoch.
     *
     * @param holders the brokers that have its replicas
     */
    public record Topic(
            String name,
            String id,
            List<Long> firsts,
            List<Long> ends,
            List<Integer> epochs,
            Set<Node> holders,
            Cleaning cleaning) {
        /** Stands for one that is not to be read. */
        static Topic absent(String name, String id) {
            return new Topic(name, id, List.of(), List.of(), List.of(), Set.of(), new Cleaning(false, 0));
        }
    }

    /** An answer that is on its way. */
    interface Pending<T> {
        T await() throws Stall;
    }

    private final SourceAccess access;
    private final Admin admin;

    public Brokers(SourceAccess access) throws Stall {
        this.access = access;
        try {
            this.admin = Admin.create(settings());
        } catch (RuntimeException e) {
            throw stallFor(e);
        }
    }

    Map<String, Object> settings() {
        Map<String, Object> settings = access.settings();
        settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
        settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) REQUEST_PATIENCE.toMillis());
        settings.put(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, REQUEST_PATIENCE.toMillis());
        settings.put(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, 200);
        settings.put(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 200);
        return settings;
    }

    /** Fails unless a broker accepts the login. */
    public void greet() throws Stall {
        await(admin.describeCluster().clusterId());
    }

    /** Nothing if there is none of this name. */
    public Optional<Topic> topic(String name) throws Stall {
        TopicDescription described;
        try {
            described = admin.describeTopics(List.of(name))
                    .allTopicNames()
                    .get()
                    .values()
                    .iterator()
                    .next();
        } catch (ExecutionException | InterruptedException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            throw stallFor(e);
        }
        Map<String, Integer> size = Map.of(name, described.partitions().size());
        Pending<Map<TopicPartition, ListOffsetsResultInfo>> firsts =
                list(size, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
        Pending<Map<TopicPartition, ListOffsetsResultInfo>> ends =
                list(size, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
        return Optional.of(new Topic(
                name,
                described.topicId().toString(),
                inOrder(firsts.await(), ListOffsetsResultInfo::offset),
                inOrder(ends.await(), ListOffsetsResultInfo::offset),
                inOrder(ends.await(), end -> end.leaderEpoch().orElse(-1)),
                described.partitions().stream()
                        .flatMap(partition -> partition.replicas().stream())
                        .filter(node -> !node.isEmpty())
                        .collect(Collectors.toSet()),
                cleaningOf(name)));
    }

    Cleaning cleaningOf(String topic) throws Stall {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        Config config = await(admin.describeConfigs(List.of(resource)).all()).get(resource);
        if (config == null
                || config.get(TopicConfig.CLEANUP_POLICY_CONFIG) == null
                || config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG) == null) {
            throw Stall.stopped("the brokers don't say whether topic " + topic + " is compacted");
        }
        return new Cleaning(
                config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value().contains(TopicConfig.CLEANUP_POLICY_COMPACT),
                Long.parseLong(
                        config.get(TopicConfig.DELETE_RETENTION_MS_CONFIG).value()));
    }

    /** The number of partitions of the topics with these ids, by name. It fails if one of them is gone. */
    Pending<Map<String, Integer>> sizes(Collection<String> ids) {
        KafkaFuture<Map<Uuid, TopicDescription>> described = admin.describeTopics(TopicCollection.ofTopicIds(
                        ids.stream().distinct().map(Uuid::fromString).toList()))
                .allTopicIds();
        return () -> await(described).values().stream()
                .collect(Collectors.toMap(
                        TopicDescription::name, topic -> topic.partitions().size()));
    }

    /** By topic and partition, the end of what is replicated. */
    Pending<Map<String, long[]>> replicatedEnds(Map<String, Integer> sizes) {
        Pending<Map<TopicPartition, ListOffsetsResultInfo>> listed =
                list(sizes, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
        return () -> {
            Map<String, long[]> offsets = new HashMap<>();
            listed.await()
                    .forEach((partition, info) ->
                            offsets.computeIfAbsent(partition.topic(), topic -> new long[sizes.getOrDefault(topic, 0)])[
                                            partition.partition()] =
                                    info.offset());
            return offsets;
        };
    }

    static Stall topicGone() {
        return Stall.waiting("a topic has gone");
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    /** Says what a failure of one of Kafka's clients means for the source. */
    Stall stallFor(Throwable failure) {
        Throwable cause = failure.getCause();
        String said = Confidential.mark(Objects.requireNonNullElse(failure.getMessage(), failure.toString()));
        return switch (failure) {
            case UnknownTopicIdException _, UnknownTopicOrPartitionException _ -> topicGone();
            case TimeoutException _ ->
                Stall.waiting("the brokers don't answer, or a partition has no leader"
                        + access.brokers().adviceOnSilence());
            case RetriableException _ -> Stall.waiting("the brokers can't be read just now (" + said + ")");
            case SslAuthenticationException _ ->
                Stall.stopped("the TLS handshake failed, so check \"sslmode\", \"sslrootcert\" and \"sslcert\" ("
                        + (cause == null ? said : Confidential.mark(String.valueOf(cause.getMessage()))) + ")");
            case AuthenticationException _ -> Stall.stopped("the brokers refuse the login (" + said + ")");
            case LoginException _ -> new Stall(Stall.Kind.FAILED, "its login can't be prepared (" + said + ")");
            case AuthorizationException _ ->
                Stall.stopped("the login needs the rights Read and DescribeConfigs on each topic (" + said + ")");
            case InvalidConfigurationException _ -> Stall.stopped("its options can't be used (" + said + ")");
            default ->
                cause != null
                        ? stallFor(cause)
                        : new Stall(Stall.Kind.FAILED, "the topics can't be read (" + said + ")");
        };
    }

    private Pending<Map<TopicPartition, ListOffsetsResultInfo>> list(
            Map<String, Integer> sizes, OffsetSpec wanted, IsolationLevel isolation) {
        Map<TopicPartition, OffsetSpec> request = new HashMap<>();
        sizes.forEach((topic, size) -> IntStream.range(0, size)
                .forEach(partition -> request.put(new TopicPartition(topic, partition), wanted)));
        KafkaFuture<Map<TopicPartition, ListOffsetsResultInfo>> listed =
                admin.listOffsets(request, new ListOffsetsOptions(isolation)).all();
        return () -> await(listed);
    }

    private static <T> List<T> inOrder(
            Map<TopicPartition, ListOffsetsResultInfo> listed, Function<ListOffsetsResultInfo, T> wanted) {
        return listed.entrySet().stream()
                .sorted(Comparator.comparingInt(each -> each.getKey().partition()))
                .map(each -> wanted.apply(each.getValue()))
                .toList();
    }

    private <T> T await(KafkaFuture<T> answer) throws Stall {
        try {
            return answer.get();
        } catch (ExecutionException | InterruptedException e) {
            throw stallFor(e);
        }
    }
}
