package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.KafkaBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** What the other users of a broker see and do. */
record Topics(KafkaBroker broker) {
    String sink(String name) {
        return "CREATE SINK %1$s FROM %1$s INTO KAFKA (brokers '%2$s', topic '%1$s', key (k))"
                .formatted(name, broker.address());
    }

    Admin admin() {
        return Admin.create(settings());
    }

    /** Its transactions fence the sink of that topic. */
    KafkaProducer<String, String> rivalOf(String topic) {
        Map<String, Object> settings = settings();
        settings.putAll(Map.of("transactional.id", "freshet-" + topic, "transaction.timeout.ms", 900_000));
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    KafkaConsumer<String, String> consumer() {
        return new KafkaConsumer<>(settings(), new StringDeserializer(), new StringDeserializer());
    }

    List<ConsumerRecord<String, String>> records(String topic) {
        return records(topic, settings());
    }

    /** As a consumer with default settings gets them. */
    List<ConsumerRecord<String, String>> recordsWithAborted(String topic) {
        Map<String, Object> settings = settings();
        settings.remove("isolation.level");
        return records(topic, settings);
    }

    /** Writes these keys and values, of which a value may be null, as a holder that dies does. */
    void abort(String topic, @Nullable String... keysAndValues) {
        try (KafkaProducer<String, String> holder = rivalOf(topic)) {
            holder.initTransactions();
            holder.beginTransaction();
            for (int i = 0; i < keysAndValues.length; i += 2) {
                var _ = holder.send(new ProducerRecord<>(topic, keysAndValues[i], keysAndValues[i + 1]));
            }
            holder.flush();
            holder.abortTransaction();
        }
    }

    private static List<ConsumerRecord<String, String>> records(String topic, Map<String, Object> settings) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(consumer.partitionsFor(topic).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            consumer.endOffsets(consumer.assignment()).forEach((partition, end) -> {
                while (consumer.position(partition) < end) {
                    consumer.poll(Duration.ofMillis(20)).forEach(records::add);
                }
            });
        }
        return records;
    }

    /** The values that are left of its records, in order. */
    List<String> values(String topic) {
        return valuesOf(records(topic));
    }

    static List<String> valuesOf(List<ConsumerRecord<String, String>> records) {
        Map<String, String> values = new HashMap<>();
        records.forEach(record -> values.compute(record.key(), (_, _) -> record.value()));
        return values.values().stream().sorted().toList();
    }

    void send(String topic, @Nullable Integer partition, String key, @Nullable String value) throws Exception {
        send(new ProducerRecord<>(topic, partition, key, value));
    }

    void send(ProducerRecord<String, String> record) throws Exception {
        try (KafkaProducer<String, String> other =
                new KafkaProducer<>(settings(), new StringSerializer(), new StringSerializer())) {
            other.send(record).get();
        }
    }

    /** It may be made again at once. */
    void delete(String topic) throws Exception {
        try (Admin admin = admin()) {
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }

    /** Kafka purges only a topic whose policy has "delete". */
    void purge(String topic, int partition) throws Exception {
        try (Admin admin = admin()) {
            configure(topic, Map.of("cleanup.policy", "compact,delete", "retention.ms", "-1"));
            eventually(() -> admin.deleteRecords(
                            Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(-1)))
                    .all()
                    .get());
        }
    }

    void configure(String topic, Map<String, String> settings) throws Exception {
        try (Admin admin = admin()) {
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            settings.entrySet().stream()
                                    .map(each -> new AlterConfigOp(
                                            new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                                    .toList()))
                    .all()
                    .get();
        }
        awaitPolicy(topic, settings.get("cleanup.policy"));
    }

    void awaitPolicy(String topic, @Nullable String policy) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = admin()) {
            eventually(() -> assertThat(admin.describeConfigs(List.of(resource))
                            .all()
                            .get()
                            .get(resource)
                            .get("cleanup.policy")
                            .value())
                    .isEqualTo(policy));
        }
    }

    private Map<String, Object> settings() {
        return new HashMap<>(Map.of(
                "bootstrap.servers",
                broker.address(),
                "enable.metrics.push",
                false,
                "isolation.level",
                "read_committed",
                "allow.auto.create.topics",
                false,
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                10));
    }
}
