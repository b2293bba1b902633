package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class KafkaSinkTest {
    private static SinkTrial trial;
    private static KafkaBroker broker;
    private static Topics topics;

    @BeforeAll
    static void start() {
        broker = KafkaBroker.start(
                "num.partitions=3",
                "listener.security.protocol.map=CLIENTS:PLAINTEXT,CONTROLLER:PLAINTEXT,LOGIN:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms=PLAIN",
                "listener.name.login.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required user_app='p\" w;d';");
        topics = new Topics(broker);
        trial = new SinkTrial(TestCluster.shared());
    }

    @AfterAll
    static void stop() throws SQLException {
        trial.dropSinks();
        broker.close();
    }

    private static String sink(String name) {
        return topics.sink(name);
    }

    private static List<ConsumerRecord<String, String>> records(String topic) {
        return topics.records(topic);
    }

    /** Every record must change what the topic adds up to, unless it says that it repeats, and then it must not. */
    private static void awaitEqual(String name, int gateway) throws Exception {
        eventually(() -> {
            Map<String, String> values = new HashMap<>();
            for (ConsumerRecord<String, String> record : records(name)) {
                String before =
                        record.value() == null ? values.remove(record.key()) : values.put(record.key(), record.value());
                assertThat(Objects.equals(before, record.value()))
                        .as("%s", record)
                        .isEqualTo(record.headers().lastHeader("freshet.repeat") != null);
            }
            assertThat(values.values().stream().sorted())
                    .as(
                            "%s",
                            SinkTrial.run(
                                    trial.cluster().connect(gateway),
                                    "SELECT name || ': ' || waiting_for FROM freshet.sinks WHERE waiting_for IS NOT NULL"))
                    .isEqualTo(SinkTrial.run(
                            trial.cluster().connect(gateway),
                            "REFRESH MATERIALIZED VIEW " + name,
                            "SELECT to_json(r)::text FROM " + name + " r ORDER BY 1"));
        });
    }

    private static void createSink(String name, int rows) throws Exception {
        trial.createView(name, rows);
        trial.sql(sink(name));
        awaitEqual(name, 1);
    }

    @Test
    void sendsAPutOrATombstoneForEachChangedKey() throws Exception {
        createSink("keyed", 5);
        Frontier commit = Frontier.parse(trial.sql(
                        "BEGIN; UPDATE orders.keyed SET v = 'é\"' WHERE id = 1; DELETE FROM orders.keyed WHERE id = 2; COMMIT",
                        "SHOW freshet.last_commit")
                .getFirst());
        awaitEqual("keyed", 1);
        assertThat(records("keyed"))
                .hasSize(7)
                .filteredOn(record -> Frontier.parse(new String(
                                record.headers().lastHeader("freshet.frontier").value(), UTF_8))
                        .covers(commit))
                .extracting(record -> record.key() + " " + record.value())
                .containsExactlyInAnyOrder("{\"k\":1} {\"k\":1,\"v\":\"é\\\"\"}", "{\"k\":2} null");
        eventually(() -> assertThat(records("keyed.freshet-progress").getLast().value())
                .contains("\"frontier\":\"" + commit + "\"", "\"complete\":true"));
    }

    @Test
    void holdsWhileAKeyIsRepeatedEvenAfterARestart() throws Exception {
        createSink("repeated", 10);
        trial.sql(
                "ALTER SINK repeated STOP",
                "INSERT INTO orders.repeated VALUES (11, 7, 'other'), (12, 12, 'held back')",
                "ALTER SINK repeated START");
        trial.awaitReason("repeated", "several rows have (k)=(7)");
        assertThat(records("repeated")).hasSize(10);
        trial.sql("DELETE FROM orders.repeated WHERE id = 7");
        awaitEqual("repeated", 1);
    }

    @Test
    void aNewSinkSendsOnlyWhatDiffers() throws Exception {
        createSink("again", 1000);
        trial.sql(
                "DROP SINK again",
                "UPDATE orders.again SET k = -1 WHERE id = 1",
                "UPDATE orders.again SET v = NULL WHERE id = 2",
                sink("again"));
        awaitEqual("again", 1);
        assertThat(records("again")).hasSize(1003);
    }

    @Test
    void goesOnAfterAPauseOfItsHolderAndACrashOfTheBroker() throws Exception {
        createSink("tough", 10);
        int holder = trial.holderOf("tough");
        trial.cluster().pause("gateway-" + holder);
        try {
            SinkTrial.run(trial.cluster().connect(3 - holder), "UPDATE orders.tough SET v = 'first'");
            awaitEqual("tough", 3 - holder);
        } finally {
            trial.cluster().resume("gateway-" + holder);
        }
        broker.kill();
        try {
            eventually(() -> trial.sql("UPDATE orders.tough SET v = 'second'"));
            trial.awaitReason("tough", "its target");
        } finally {
            broker.startAgain();
        }
        awaitEqual("tough", 1);
        assertThat(records("tough")).hasSize(30);
    }

    @Test
    void endsTheTransactionThatADeadHolderLeftOpen() throws Exception {
        createSink("open", 3);
        trial.sql("ALTER SINK open STOP");
        eventually(() -> {
            KafkaProducer<String, String> dead = topics.rivalOf("open");
            try {
                dead.initTransactions();
                dead.beginTransaction();
                dead.send(new ProducerRecord<>("open", "{\"k\":9}", "never committed"))
                        .get();
                dead.send(new ProducerRecord<>("open.freshet-progress", "open", "never committed"))
                        .get();
            } finally {
                dead.close(Duration.ZERO);
            }
        });
        trial.sql("UPDATE orders.open SET v = 'later'", "ALTER SINK open START");
        awaitEqual("open", 1);
    }

    @Test
    void mendsATopicThatGetsMorePartitionsOrIsDeleted() throws Exception {
        createSink("grown", 20);
        try (Admin admin = topics.admin()) {
            admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(5)))
                    .all()
                    .get();
            eventually(
                    () -> assertThat(records("grown.freshet-progress").getLast().value())
                            .contains("\"4\":0"));
            trial.sql("UPDATE orders.grown SET v = 'later'");
            awaitEqual("grown", 1);
            // No key has moved, so no consumer can get its records out of order.
            assertThat(records("grown")).hasSize(40).allMatch(record -> record.value() != null);
            assertThat(records("grown").stream()
                            .map(record -> record.partition() + record.key())
                            .distinct())
                    .hasSize(20);
            admin.deleteTopics(List.of("grown")).all().get();
        }
        awaitEqual("grown", 1);
    }

    @Test
    void leavesAloneAnotherTopicThatTakesItsTopicsName() throws Exception {
        createSink("reused", 2);
        trial.sql("DROP SINK reused");
        try (Admin admin = topics.admin()) {
            admin.deleteTopics(List.of("reused")).all().get();
            eventually(() -> assertThat(admin.listTopics().names().get()).doesNotContain("reused"));
        }
        topics.send("reused", null, "theirs", "precious");
        trial.assertRefused("55000", "records that no sink wrote", sink("reused"));
        assertThat(records("reused")).extracting(ConsumerRecord::value).containsExactly("precious");
    }

    @Test
    void encryptsWhatLeavesTheMachineUnlessItIsToldNotTo() throws Exception {
        trial.createView("distant", 1);
        String create = sink("distant").replace(broker.address(), "127.0.0.1:1,kafka.invalid:9092") + " STOPPED";
        String shown = "SELECT statement FROM freshet.definitions WHERE statement LIKE 'CREATE SINK distant %'";
        assertThat(trial.sql(create, shown).getFirst()).contains("sslmode 'verify-full'");
        assertThat(trial.sql("DROP SINK distant", create.replace("key (k)", "key (k), sslmode 'disable'"), shown)
                        .getFirst())
                .contains("sslmode 'disable'");
    }

    @Test
    void logsInWithAPasswordThatItNeverShows() throws Exception {
        trial.createView("guarded", 2);
        String create = "CREATE SINK guarded FROM guarded INTO KAFKA (brokers '" + broker.loginAddress()
                + "', topic 'guarded', key (k), user 'app', sasl_mechanism 'plain', sslmode 'disable', password ";
        trial.assertRefused("55000", "Authentication failed", create + "'wrong')");
        trial.assertRefused("22023", "host:port", sink("guarded").replace("127.0.0.1", "kafka://127.0.0.1"));
        trial.sql(create + "'p\" w;d')");
        awaitEqual("guarded", 1);
        assertThat(trial.sql("SELECT statement FROM freshet.definitions WHERE statement LIKE 'CREATE SINK guarded %'")
                        .getFirst())
                .contains("user 'app'")
                .doesNotContain("password");
    }
}
