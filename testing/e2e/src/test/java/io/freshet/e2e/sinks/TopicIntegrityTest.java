package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink is current only while its topic equals its view, and deletes no record of anybody else's. */
class TopicIntegrityTest {
    private static SinkTrial trial;
    private static KafkaBroker broker;
    private static Topics topics;

    @BeforeAll
    static void start() {
        broker = KafkaBroker.start("num.partitions=3");
        topics = new Topics(broker);
        trial = new SinkTrial(TestCluster.shared());
    }

    @AfterEach
    void dropSinks() throws SQLException {
        trial.dropSinks();
    }

    @AfterAll
    static void stop() {
        broker.close();
    }

    static LongStream seeds() {
        return SinkTrial.seeds();
    }

    private static void createSink(String name, int rows) throws Exception {
        trial.createView(name, rows);
        trial.sql(topics.sink(name));
        awaitEqual(name);
    }

    private static void awaitEqual(String name) throws Exception {
        trial.awaitEqual(name, () -> topics.values(name));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whateverHappensToItsTopic(long seed) throws Exception {
        Random random = new Random(seed);
        String name = "struck_topic_" + seed;
        createSink(name, 30);
        for (int round = 0, partitions = 3; round < SinkTrial.ROUNDS; round++) {
            SinkTrial.Absence absence = trial.leave(name, random);
            int event = random.nextInt(7);
            String key = "{\"k\":" + (1 + random.nextInt(30)) + "}";
            System.out.printf("seed %d, round %d: event %d, %s%n", seed, round, event, absence);
            switch (event) {
                case 0 -> topics.purge(name, random.nextInt(3));
                case 1 -> {
                    topics.delete(name);
                    partitions = 3;
                }
                case 2 -> topics.delete(name + ".freshet-progress");
                case 3 -> addPartitions(name, ++partitions);
                case 4 -> topics.send(name, partitionOf(name, key), key, null);
                case 5 -> {
                    topics.send(name, 0, "theirs", "precious");
                    if (absence == SinkTrial.Absence.DROPPED) {
                        trial.assertRefused("55000", "records that no sink wrote", topics.sink(name));
                    } else {
                        trial.resume(name, absence, topics.sink(name));
                        absence = SinkTrial.Absence.NONE;
                        trial.awaitReason(name, "records that no sink wrote");
                    }
                    assertThat(topics.values(name)).contains("precious");
                    topics.send(name, 0, "theirs", null);
                }
                default -> trial.change(name, random);
            }
            trial.change(name, random);
            trial.comeBack(name, absence, topics.sink(name), () -> topics.values(name));
            trial.awaitEqual(name, () -> Topics.valuesOf(topics.recordsWithAborted(name)));
        }
    }

    @Test
    void aNewSinkRefusesRecordsThatCameAfterAnEarlierOne() throws Exception {
        createSink("inherited", 1);
        trial.sql("DROP SINK inherited");
        topics.send("inherited", null, "{\"k\":1}", "precious");
        trial.assertRefused("55000", "records that no sink wrote", topics.sink("inherited"));
        assertThat(topics.values("inherited")).containsExactly("precious");
    }

    @Test
    void takesNoRecordForASinksBecauseItHasItsHeaders() throws Exception {
        createSink("original", 1);
        ConsumerRecord<String, String> first = topics.records("original").getFirst();
        trial.createView("mirrored", 0);
        topics.send(new ProducerRecord<>("mirrored", null, first.key(), first.value(), first.headers()));
        trial.assertRefused("55000", "records that no sink wrote", topics.sink("mirrored"));

        topics.send(new ProducerRecord<>("original", null, "theirs", "precious", first.headers()));
        trial.awaitReason("original", "records that no sink wrote");
        assertThat(topics.values("original")).contains("precious");
    }

    @Test
    void knowsATopicThatHasMovedTwiceWithItsProgress() throws Exception {
        createSink("moved", 2);
        for (String from : List.of("moved", "moved_on")) {
            String to = from + "_on";
            trial.sql("DROP SINK moved");
            for (String suffix : List.of("", ".freshet-progress")) {
                for (ConsumerRecord<String, String> record : topics.records(from + suffix)) {
                    topics.send(new ProducerRecord<>(
                            to + suffix, record.partition(), record.key(), record.value(), record.headers()));
                }
            }
            trial.sql(
                    topics.sink("moved").replace("'moved'", "'" + to + "'"),
                    "UPDATE orders.moved SET v = v || '.' WHERE k = 1");
            trial.awaitEqual("moved", () -> topics.values(to));
        }
    }

    @Test
    void overwritesARowThatSomebodyElseHasChanged() throws Exception {
        createSink("forged", 3);
        topics.send("forged", null, "{\"k\":1}", "forged");
        awaitEqual("forged");
    }

    @Test
    void noticesALossWhileItsViewKeepsChanging() throws Exception {
        createSink("busy", 20);
        topics.purge("busy", (partitionOf("busy", "{\"k\":1}") + 1) % 3);
        try (SinkTrial.Churn _ = trial.churn("busy")) {
            eventually(() -> assertThat(topics.values("busy")).hasSize(20));
        }
    }

    @Test
    void mendsPartitionsThatLoseAMarkerOrAreRefilledWithAbortedRecords() throws Exception {
        createSink("unmarked", 20);
        createSink("refilled", 20);
        trial.sql("UPDATE orders.unmarked SET v = 'later'", "ALTER SINK refilled STOP");
        awaitEqual("unmarked");
        broker.kill();
        try {
            cut("unmarked", 10);
            cut("refilled", Long.MAX_VALUE);
        } finally {
            broker.startAgain();
        }
        try (KafkaProducer<String, String> holder = topics.rivalOf("refilled")) {
            holder.initTransactions();
            holder.beginTransaction();
            for (int i = 0; i < 100; i++) {
                var _ = holder.send(new ProducerRecord<>("refilled", 0, "{\"k\":0}", "aborted"));
            }
            holder.flush();
            holder.abortTransaction();
        }
        trial.sql("ALTER SINK refilled START");
        awaitEqual("unmarked");
        awaitEqual("refilled");
    }

    @ParameterizedTest
    @ValueSource(strings = {"undone_idle", "undone_busy", "undone_loaded"})
    void aConsumerThatReadsAbortedRecordsEndsOnTheViewsValues(String name) throws Exception {
        createSink(name, 5);
        trial.sql("ALTER SINK " + name + " STOP");
        topics.abort(name, "{\"k\":1}", "changed", "{\"k\":2}", null, "{\"k\":3}", "changed", "{\"k\":9}", "added");
        boolean changes = !name.equals("undone_idle");
        if (changes) {
            trial.sql("UPDATE orders." + name + " SET v = 'later' WHERE k = 3");
        }
        if (name.equals("undone_loaded")) {
            topics.delete(name + ".freshet-progress");
        }
        trial.sql("ALTER SINK " + name + " START");
        trial.awaitEqual(name, () -> Topics.valuesOf(topics.recordsWithAborted(name)));
        awaitEqual(name);

        // Nothing else is repeated, and nothing twice.
        trial.sql(
                "ALTER SINK " + name + " STOP",
                "ALTER SINK " + name + " START",
                "UPDATE orders." + name + " SET v = 'last' WHERE k = 5");
        awaitEqual(name);
        assertThat(topics.records(name))
                .hasSize(10)
                .filteredOn(record -> record.headers().lastHeader("freshet.repeat") != null)
                .hasSize(changes ? 3 : 4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"swept", "swept_loaded"})
    void soItDoesIfCompactionHasRemovedThemSince(String name) throws Exception {
        createSink(name, 5);
        trial.sql("ALTER SINK " + name + " STOP");
        topics.abort(name, "{\"k\":1}", "changed", "{\"k\":2}", "changed");
        List<ConsumerRecord<String, String>> seen = new ArrayList<>(topics.recordsWithAborted(name));
        topics.configure(
                name, Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
        String[] fillers = IntStream.range(10, 30)
                .mapToObj(k -> Stream.of("{\"k\":" + k + "}", "filler"))
                .flatMap(pair -> pair)
                .toArray(String[]::new);
        eventually(() -> {
            // Only a write ends a segment, in each partition.
            topics.abort(name, fillers);
            assertThat(topics.recordsWithAborted(name)).noneMatch(record -> "changed".equals(record.value()));
        });
        if (name.equals("swept_loaded")) {
            topics.delete(name + ".freshet-progress");
        }
        trial.sql("ALTER SINK " + name + " START");
        trial.awaitEqual(
                name,
                () -> Topics.valuesOf(Stream.concat(
                                seen.stream(),
                                topics.recordsWithAborted(name).stream().filter(record -> isAfter(seen, record)))
                        .toList()));
    }

    private static boolean isAfter(List<ConsumerRecord<String, String>> seen, ConsumerRecord<String, String> record) {
        return seen.stream()
                .noneMatch(each -> each.partition() == record.partition() && each.offset() >= record.offset());
    }

    @Test
    void aRowThatItsTopicRefusesKeepsTheOthersFromBeingSent() throws Exception {
        createSink("bulky", 50);
        trial.sql("UPDATE orders.bulky SET v = repeat('x', 2000000) WHERE k = 50");
        awaitEqual("bulky");

        topics.configure("bulky", Map.of("cleanup.policy", "compact", "max.message.bytes", "1000000"));
        trial.sql("UPDATE orders.bulky SET v = repeat('y', CASE k WHEN 25 THEN 2000000 ELSE 5000 END)");
        trial.awaitReason("bulky", "RecordTooLarge");
        assertThat(topics.recordsWithAborted("bulky")).hasSize(51);

        trial.sql("UPDATE orders.bulky SET v = 'short' WHERE k = 25");
        awaitEqual("bulky");
    }

    @Test
    void keepsItsTopicFromExpiring() throws Exception {
        createSink("expiring", 3);
        try (SinkTrial.Churn _ = trial.churn("expiring")) {
            topics.delete("expiring");
            topics.send("expiring", null, "made by asking", null);
            topics.awaitPolicy("expiring", "compact");
        }
        awaitEqual("expiring");
        topics.configure("expiring", Map.of("cleanup.policy", "compact,delete"));
        trial.awaitReason("expiring", "its records expire");
        trial.assertRefused("55000", "its records expire", "DROP SINK expiring", topics.sink("expiring"));
    }

    @Test
    void goesOnWithoutItsProgressAndMovesNoKey() throws Exception {
        createSink("forgetful", 20);
        trial.sql("ALTER SINK forgetful STOP");
        addPartitions("forgetful", 7);
        topics.delete("forgetful.freshet-progress");
        trial.sql("UPDATE orders.forgetful SET v = 'later' WHERE id = 1", "ALTER SINK forgetful START");
        awaitEqual("forgetful");
        assertThat(topics.records("forgetful")).hasSize(21);
    }

    @Test
    void aStopEndsTheTransactionThatWasOpen() throws Exception {
        createSink("halted", 1);
        TopicPartition first = new TopicPartition("halted", 0);
        KafkaProducer<String, String> dead = topics.rivalOf("halted");
        try (KafkaConsumer<String, String> consumer = topics.consumer()) {
            dead.initTransactions();
            dead.beginTransaction();
            long offset = dead.send(new ProducerRecord<>("halted", 0, "{\"k\":9}", "never committed"))
                    .get()
                    .offset();
            trial.sql("ALTER SINK halted STOP");
            assertThat(consumer.endOffsets(List.of(first)).get(first)).isGreaterThan(offset);
        } finally {
            dead.close(Duration.ZERO);
        }
    }

    @Test
    void tellsJsonsNullFromSqls() throws Exception {
        try (Admin admin = topics.admin()) {
            admin.createTopics(List.of(new NewTopic("nulls", 1, (short) 1)))
                    .all()
                    .get();
        }
        trial.sql(
                "CREATE TABLE orders.nulls (id int PRIMARY KEY, k jsonb, a jsonb[])",
                "INSERT INTO orders.nulls VALUES (1, NULL, NULL), (2, 'null', NULL), (3, '1', '{NULL}'), (4, '1', '{\"null\"}')",
                "CREATE MATERIALIZED VIEW nulls AS TABLE orders.nulls",
                topics.sink("nulls").replace("(k)", "(k, a)"));
        eventually(() -> assertThat(topics.records("nulls"))
                .extracting(ConsumerRecord::key)
                .containsExactlyInAnyOrder(
                        "{\"k\":null,\"a\":null}",
                        "{\"k\":null,\"a\":null,\"freshet.text\":{\"k\":\"null\"}}",
                        "{\"k\":1,\"a\":[null]}",
                        "{\"k\":1,\"a\":[null],\"freshet.text\":{\"a\":\"{\\\"null\\\"}\"}}"));
    }

    private static void addPartitions(String topic, int count) throws Exception {
        try (Admin admin = topics.admin()) {
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(count)))
                    .all()
                    .get();
        }
    }

    private static int partitionOf(String topic, String key) {
        return topics.records(topic).stream()
                .filter(record -> record.key().equals(key))
                .mapToInt(ConsumerRecord::partition)
                .findFirst()
                .orElse(0);
    }

    /** Takes so many bytes off the end of its first partition. */
    private static void cut(String topic, long bytes) throws IOException {
        try (FileChannel log = FileChannel.open(broker.firstSegmentOf(topic, 0), StandardOpenOption.WRITE)) {
            log.truncate(Math.max(0, log.size() - bytes));
        }
    }
}
