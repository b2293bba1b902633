package io.freshet.e2e.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A cluster and some brokers, and what a user does with them. */
final class KafkaTrial implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    interface Assertion {
        void check() throws Exception;
    }

    final TestCluster cluster;
    final String brokers;
    final Admin admin;

    private KafkaProducer<byte[], byte[]> producer;

    KafkaTrial(TestCluster cluster, String brokers) {
        this.cluster = cluster;
        this.brokers = brokers;
        this.admin = Admin.create(settings());
        this.producer = producer(Map.of());
    }

    /** Repeats an assertion until it holds. */
    static void eventually(Assertion assertion) throws Exception {
        for (long start = System.nanoTime();
                System.nanoTime() - start < PATIENCE.toNanos();
                TimeUnit.MILLISECONDS.sleep(50)) {
            try {
                assertion.check();
                return;
            } catch (AssertionError | Exception _) {
                // The last attempt reports it.
            }
        }
        assertion.check();
    }

    /** The last statement's rows, with bars between their values. */
    static List<String> run(TestCluster cluster, String... statements) throws SQLException {
        try (Connection connection = connect(cluster)) {
            return run(connection, statements);
        }
    }

    static Connection connect(TestCluster cluster) throws SQLException {
        Connection connection = cluster.connect(1);
        run(connection, "SET TimeZone = 'UTC'; SET statement_timeout = " + PATIENCE.toMillis());
        return connection;
    }

    static List<String> run(Connection connection, String... statements) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);

            for (String sql : statements) {
                rows.clear();
                for (ResultSet row = statement.execute(sql) ? statement.getResultSet() : null;
                        row != null && row.next(); ) {
                    List<String> values = new ArrayList<>();
                    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                        values.add(Objects.requireNonNullElse(row.getString(column), ""));
                    }
                    rows.add(String.join("|", values));
                }
            }
        }
        return rows;
    }

    Map<String, Object> settings() {
        return new HashMap<>(Map.of("bootstrap.servers", brokers, "enable.metrics.push", false));
    }

    KafkaProducer<byte[], byte[]> producer(Map<String, ?> more) {
        Map<String, Object> settings = settings();
        settings.put("linger.ms", 0);
        settings.putAll(more);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    List<String> sql(String... statements) throws SQLException {
        return run(cluster, statements);
    }

    /** The rows of a view, once it has all that has been sent. */
    List<String> fresh(String view) throws SQLException {
        return sql("REFRESH MATERIALIZED VIEW " + view, "TABLE " + view);
    }

    void createSource(String name, String moreOptions) throws SQLException {
        sql("CREATE SOURCE %s FROM KAFKA (brokers '%s'%s)".formatted(name, brokers, moreOptions));
    }

    void createTopic(String name, int partitions) throws Exception {
        createTopic(new NewTopic(name, partitions, (short) 1));
    }

    void createTopic(NewTopic topic) throws Exception {
        admin.createTopics(List.of(topic)).all().get();
        eventually(() ->
                admin.describeTopics(List.of(topic.name())).allTopicNames().get());
    }

    void deleteTopic(String name) throws Exception {
        admin.deleteTopics(List.of(name)).all().get();
        eventually(() -> assertThat(admin.listTopics().names().get()).doesNotContain(name));
        forgetTopics();
    }

    void growTopic(String name, int partitions) throws Exception {
        admin.createPartitions(Map.of(name, NewPartitions.increaseTo(partitions)))
                .all()
                .get();
    }

    /** Also past open transactions. */
    Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions) throws Exception {
        return admin
                .listOffsets(partitions.stream().collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest())))
                .all()
                .get()
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, end -> end.getValue().offset()));
    }

    boolean hasOpenTransaction(List<String> topics, int partitions) throws Exception {
        Map<TopicPartition, Long> ends = endsOf(topics.stream()
                .flatMap(topic -> IntStream.range(0, partitions).mapToObj(each -> new TopicPartition(topic, each)))
                .collect(Collectors.toSet()));
        return admin
                .listOffsets(
                        ends.keySet().stream().collect(Collectors.toMap(each -> each, _ -> OffsetSpec.latest())),
                        new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .all()
                .get()
                .entrySet()
                .stream()
                .anyMatch(stable -> stable.getValue().offset() < ends.getOrDefault(stable.getKey(), 0L));
    }

    /** Waits until every replica is in step, so that the next fault may take another. */
    void awaitReplicas() throws Exception {
        eventually(() -> assertThat(
                        admin.describeTopics(admin.listTopics().names().get())
                                .allTopicNames()
                                .get()
                                .values())
                .allMatch(topic -> topic.partitions().stream()
                        .allMatch(each -> each.isr().size() == each.replicas().size())));
    }

    /** As retention does. */
    void purge(String topic, int partition, long before) throws Exception {
        admin.deleteRecords(Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(before)))
                .all()
                .get();
    }

    /** A producer remembers sequence numbers and leaders, which a log that has lost records refuses. */
    synchronized void forgetTopics() {
        producer.close();
        producer = producer(Map.of());
    }

    /** Single quotes stand for double ones. */
    RecordMetadata send(String topic, int partition, @Nullable String key, @Nullable String value) throws Exception {
        return send(new ProducerRecord<>(topic, partition, bytes(key), bytes(value)));
    }

    RecordMetadata send(ProducerRecord<byte[], byte[]> record) throws Exception {
        return producer.send(record).get();
    }

    static byte @Nullable [] bytes(@Nullable String text) {
        return text == null ? null : text.replace('\'', '"').getBytes(UTF_8);
    }

    void awaitState(String source, String state, String reason) throws Exception {
        eventually(() -> assertThat(sql("SELECT state, waiting_for FROM freshet.sources WHERE name = '" + source + "'")
                        .getFirst())
                .startsWith(state + "|")
                .contains(reason));
    }

    void assertRefused(String state, String message, String... statements) {
        assertThatThrownBy(() -> sql(statements))
                .hasMessageContaining(message)
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(state));
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
