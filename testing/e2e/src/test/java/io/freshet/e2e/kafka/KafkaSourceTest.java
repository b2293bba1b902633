package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.bytes;
import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaSourceTest {
    private static KafkaBroker broker;
    private static KafkaTrial trial;

    @BeforeAll
    static void start() throws SQLException {
        broker = KafkaBroker.start(
                "auto.create.topics.enable=false", "log.retention.ms=-1", "log.cleaner.backoff.ms=200");
        trial = new KafkaTrial(TestCluster.start(List.of("orders")), broker.address());
        trial.createSource("gps", "");
    }

    @AfterAll
    static void stop() {
        trial.close();
        trial.cluster.close();
        broker.close();
    }

    @Test
    void appendsEachRecordWithItsMetadata() throws Exception {
        trial.createTopic("pings", 2);
        ProducerRecord<byte[], byte[]> first = new ProducerRecord<>(
                "pings",
                1,
                1_700_000_000_000L,
                bytes("t7"),
                bytes(
                        "{'Truck': 7, 'at': '2027-01-04T12:30:00Z', 'lat': 52.5, 'tags': ['a', null], 'more': {'x': 1.50}, 'other': [1]}"));
        first.headers().add("trace", bytes("abc"));
        trial.send(first);
        trial.sql("""
                CREATE TABLE gps.pings (truck int NOT NULL, at timestamptz, lat float8, tags text[], more jsonb, p int, o bigint, ts timestamptz, k text, h jsonb)
                WITH (topic = 'pings', partition_column = p, offset_column = o, timestamp_column = ts, key_column = k, headers_column = h);
                CREATE MATERIALIZED VIEW per_truck AS SELECT truck, count(*) FROM gps.pings GROUP BY truck""");
        assertThat(trial.sql("TABLE gps.pings"))
                .containsExactly(
                        "7|2027-01-04 12:30:00+00|52.5|{a,NULL}|{\"x\": 1.50}|1|0|2023-11-14 22:13:20+00|t7|{\"trace\": \"abc\"}");

        trial.sql(
                "CREATE MATERIALIZED VIEW last_lat AS SELECT DISTINCT ON (truck) truck, lat FROM gps.pings ORDER BY truck, at DESC NULLS LAST");
        trial.send("pings", 0, null, "{'truck': 7, 'at': '2027-01-05', 'lat': 53}");
        assertThat(trial.fresh("last_lat")).containsExactly("7|53");
        trial.send("pings", 0, null, "{'truck': 7, 'at': '2027-01-03', 'lat': 51}");
        assertThat(trial.fresh("last_lat")).containsExactly("7|53");
        trial.growTopic("pings", 3);
        trial.send("pings", 2, null, "{'truck': '8'}");
        assertThat(trial.fresh("per_truck")).containsExactlyInAnyOrder("7|3", "8|1");
        assertThat(trial.sql("SELECT kind, state, reachable, waiting_for FROM freshet.sources WHERE name = 'gps'"))
                .containsExactly("kafka|streaming|t|");
    }

    @Test
    void keepsBadRecordsAndGoesOn() throws Exception {
        trial.createTopic("scans", 1);
        trial.sql("CREATE TABLE gps.scans (n int NOT NULL) WITH (topic = 'scans')");
        for (String value : Arrays.asList("{'n': 1}", "{'n': 'n/a'}", "{'n':", null, "{}", "{'n': 2}")) {
            trial.send("scans", 0, null, value);
        }
        assertThat(trial.sql("SELECT sum(n) FROM gps.scans")).containsExactly("3");
        assertThat(
                        trial.sql(
                                "SELECT record_offset, convert_from(value, 'UTF8'), left(reason, 14) FROM gps.scans_errors ORDER BY 1"))
                .containsExactly(
                        "1|{\"n\": \"n/a\"}|column n: inva",
                        "2|{\"n\":|it is not JSON",
                        "3||it has no valu",
                        "4|{}|column n: it i");
    }

    @Test
    void aBadValueFailsTheViewsOfAnUpsertTableUntilItsKeyIsMended() throws Exception {
        trial.createTopic("trucks", 1);
        trial.sql(
                "CREATE TABLE gps.trucks (id int PRIMARY KEY, load int) WITH (topic = 'trucks')",
                "CREATE MATERIALIZED VIEW loads AS TABLE gps.trucks",
                "CREATE MATERIALIZED VIEW fleet AS SELECT count(*) FROM gps.trucks");
        trial.send("trucks", 0, "1", "{'load': 10}");
        trial.send("trucks", 0, "{'id': 1}", "{'load': 11}");
        trial.send("trucks", 0, "2", "{'load': 20}");
        trial.send("trucks", 0, "3", "{'load': 30}");
        trial.send("trucks", 0, " 3", null);
        assertThat(trial.fresh("loads")).containsExactlyInAnyOrder("1|11", "2|20");

        trial.send("trucks", 0, "2", "{'load': 'heavy'}");
        for (String view : List.of("loads", "fleet")) {
            trial.assertRefused(
                    "22000", "at offset 5 of partition 0", "REFRESH MATERIALIZED VIEW " + view, "TABLE " + view);
        }
        assertThat(trial.sql("SELECT load FROM gps.trucks WHERE id = 1")).containsExactly("11");
        trial.send("trucks", 0, "2", "{'load': 21}");
        assertThat(trial.fresh("loads")).containsExactlyInAnyOrder("1|11", "2|21");

        trial.send("trucks", 0, null, "{'load': 1}");
        trial.assertRefused("22000", "has a key that can't be read", "REFRESH MATERIALIZED VIEW fleet", "TABLE fleet");
        trial.assertRefused("22000", "has a key that can't be read", "SELECT count(*) FROM gps.trucks");
        trial.send("trucks", 0, null, null);
        assertThat(trial.fresh("fleet")).containsExactly("2");
        assertThat(trial.sql("SELECT record_offset FROM gps.trucks_errors ORDER BY 1"))
                .containsExactly("5", "7", "8");
    }

    @Test
    void takesSmallRecordsWhoseRowsAreHuge() throws Exception {
        trial.createTopic("padded", 1);
        try (KafkaProducer<byte[], byte[]> producer = trial.producer(Map.of())) {
            for (int n = 0; n < 2000; n++) {
                var _ = producer.send(
                        new ProducerRecord<>("padded", bytes("" + n % 10), bytes("{'n': " + n + ", 'pad': ''}")));
            }
        }
        trial.sql("CREATE TABLE gps.padded (id int PRIMARY KEY, n int, pad char(100000)) WITH (topic = 'padded')");
        assertThat(trial.sql("SELECT count(*), min(n) FROM gps.padded")).containsExactly("10|1990");
    }

    @Test
    void aKeyInTwoPartitionsGoesByItsLatestTimestamp() throws Exception {
        trial.createTopic("moved", 2);
        trial.sql("CREATE TABLE gps.moved (id text PRIMARY KEY, v int) WITH (topic = 'moved', key_format = 'text')");
        trial.send(new ProducerRecord<>("moved", 1, 20L, bytes("later"), bytes("{'v': 2}")));
        trial.send(new ProducerRecord<>("moved", 1, 20L, bytes("deleted"), bytes(null)));
        trial.send(new ProducerRecord<>("moved", 1, 20L, bytes("tied"), bytes("{'v': 2}")));
        assertThat(trial.sql("SELECT count(v) FROM gps.moved")).containsExactly("2");
        trial.send(new ProducerRecord<>("moved", 0, 10L, bytes("later"), bytes("{'v': 1}")));
        trial.send(new ProducerRecord<>("moved", 0, 10L, bytes("deleted"), bytes("{'v': 1}")));
        trial.send(new ProducerRecord<>("moved", 0, 20L, bytes("tied"), bytes("{'v': 1}")));
        trial.assertRefused("22000", "two partitions", "TABLE gps.moved");

        trial.send(new ProducerRecord<>("moved", 0, 21L, bytes("tied"), bytes("{'v': 3}")));
        assertThat(trial.sql("TABLE gps.moved")).containsExactlyInAnyOrder("later|2", "tied|3");
    }

    @Test
    void countsOnlyCommittedRecordsAndNamesAnOpenTransaction() throws Exception {
        trial.createTopic("paid", 1);
        try (KafkaProducer<byte[], byte[]> payer =
                trial.producer(Map.of("transactional.id", "payer", "transaction.timeout.ms", 600_000))) {
            payer.initTransactions();
            payer.beginTransaction();
            payer.send(new ProducerRecord<>("paid", bytes("{'n': 100}"))).get();
            payer.abortTransaction();
            trial.sql(
                    "CREATE TABLE gps.paid (n int) WITH (topic = 'paid')",
                    "CREATE MATERIALIZED VIEW paid AS TABLE gps.paid");
            assertThat(trial.fresh("paid")).isEmpty();

            payer.beginTransaction();
            payer.send(new ProducerRecord<>("paid", bytes("{'n': 1}"))).get();
            RecordMetadata behind = trial.send("paid", 0, null, "{'n': 2}");
            trial.awaitState("gps", "streaming", "an open transaction holds back partition 0 of topic paid");
            assertThat(trial.fresh("paid")).isEmpty();
            String wait = "SELECT freshet.wait_for('gps', 'paid:0:" + behind.offset() + "')";
            trial.assertRefused("57014", "timeout", "SET statement_timeout = 200", wait);

            payer.commitTransaction();
            assertThat(trial.sql(wait, "TABLE paid")).containsExactlyInAnyOrder("1", "2");
        }
        trial.assertRefused("42704", "no table of source", "SELECT freshet.wait_for('gps', 'other:0:1')");
        trial.assertRefused("22023", "topic:partition:offset", "SELECT freshet.wait_for('gps', '17')");
    }

    @Test
    void onlyASourceThatAsksShowsPartOfATransaction() throws Exception {
        trial.createTopic("moves", 2);
        trial.createSource("strict", "");
        trial.createSource("lax", ", transactions 'partial'");
        trial.sql(
                "CREATE TABLE strict.t (n int) WITH (topic = 'moves')",
                "CREATE TABLE lax.t (n int) WITH (topic = 'moves')",
                "CREATE MATERIALIZED VIEW moves AS TABLE strict.t");
        try (KafkaProducer<byte[], byte[]> payer = trial.producer(Map.of("transactional.id", "mover"));
                KafkaProducer<byte[], byte[]> other =
                        trial.producer(Map.of("transactional.id", "other", "transaction.timeout.ms", 600_000))) {
            payer.initTransactions();
            other.initTransactions();
            other.beginTransaction();
            other.send(new ProducerRecord<>("moves", 1, null, bytes("{'n': 0}")))
                    .get();
            payer.beginTransaction();
            var _ = payer.send(new ProducerRecord<>("moves", 0, null, bytes("{'n': 7}")));
            payer.commitTransaction();
            eventually(() -> assertThat(trial.sql("TABLE moves")).containsExactly("7"));

            payer.beginTransaction();
            var _ = payer.send(new ProducerRecord<>("moves", 0, null, bytes("{'n': -100}")));
            var _ = payer.send(new ProducerRecord<>("moves", 1, null, bytes("{'n': 100}")));
            payer.commitTransaction();
            eventually(() -> assertThat(trial.sql("TABLE lax.t")).containsExactlyInAnyOrder("7", "-100"));
            for (int connections = 0; connections < 2; connections++) {
                trial.awaitState("strict", "streaming", "partition 1 of topic moves may hold back part");
                trial.assertRefused("57014", "timeout", "SET statement_timeout = 500", "TABLE strict.t");
                assertThat(trial.sql("TABLE moves")).containsExactly("7");
                trial.sql("ALTER SOURCE strict RESYNC");
            }

            trial.createTopic("fees", 1);
            payer.beginTransaction();
            var _ = payer.send(new ProducerRecord<>("fees", 0, null, bytes("{'n': -1}")));
            var _ = payer.send(new ProducerRecord<>("moves", 1, null, bytes("{}")));
            payer.commitTransaction();
            trial.createSource("growing", "");
            trial.sql("CREATE TABLE growing.fees (n int) WITH (topic = 'fees')");
            eventually(() -> assertThat(trial.sql("TABLE growing.fees")).containsExactly("-1"));
            trial.sql("CREATE TABLE growing.moves (n int) WITH (topic = 'moves', start = 'latest')");
            trial.awaitState("growing", "streaming", "may hold back part");
            trial.send("fees", 0, null, "{'n': 5}");
            assertThat(trial.sql("SET statement_timeout = '20s'", "TABLE growing.fees"))
                    .containsExactlyInAnyOrder("-1", "5");
            trial.assertRefused("57014", "timeout", "SET statement_timeout = 500", "TABLE growing.moves");
            trial.sql("DROP SOURCE growing CASCADE");

            other.abortTransaction();
            eventually(() -> assertThat(trial.sql("TABLE moves")).containsExactlyInAnyOrder("7", "-100", "100", ""));
        }
        trial.sql("DROP SOURCE strict CASCADE", "DROP SOURCE lax CASCADE");
    }

    /** Its next transaction is open at nearly every cut. */
    @Test
    void aBusyProducersTransactionsAppearWhole() throws Exception {
        trial.createTopic("transfers", 4);
        trial.createSource("busy", "");
        trial.sql(
                "CREATE TABLE busy.t (n int) WITH (topic = 'transfers')",
                "CREATE MATERIALIZED VIEW transfers AS SELECT coalesce(sum(n), 0), count(*) FROM busy.t");
        Set<String> seen = new HashSet<>();
        try (KafkaProducer<byte[], byte[]> payer = trial.producer(Map.of("transactional.id", "transferrer"));
                Connection session = KafkaTrial.connect(trial.cluster)) {
            payer.initTransactions();
            for (int round = 0; seen.size() < 30 && round < 20_000; round++) {
                payer.beginTransaction();
                var _ = payer.send(new ProducerRecord<>("transfers", round % 4, null, bytes("{'n': -1}")));
                payer.send(new ProducerRecord<>("transfers", (round + 1) % 4, null, bytes("{'n': 1}")))
                        .get();
                seen.addAll(KafkaTrial.run(session, "TABLE transfers"));
                payer.commitTransaction();
            }
        }
        assertThat(seen).hasSize(30).allMatch(state -> state.startsWith("0|"));
        trial.sql("DROP SOURCE busy CASCADE");
    }

    @Test
    void aViewJoinsATopicWithADatabaseOnlyIfItAsksForTheWeakerPromise() throws Exception {
        trial.createTopic("shipped", 3);
        String orphans = " AS SELECT s.id FROM gps.shipped s LEFT JOIN orders.placed p USING (id) WHERE p.id IS NULL";
        trial.sql(
                "CREATE TABLE orders.placed (id int PRIMARY KEY)",
                "CREATE TABLE gps.shipped (id int) WITH (topic = 'shipped')",
                "CREATE MATERIALIZED VIEW ids AS SELECT id FROM orders.placed",
                "CREATE MATERIALIZED VIEW paired AS SELECT id FROM ids JOIN orders.placed USING (id)");
        trial.assertRefused("42P17", "consistency = 'causal'", "CREATE MATERIALIZED VIEW orphans" + orphans);
        trial.assertRefused(
                "42P17",
                "view paired would join",
                "CREATE OR REPLACE MATERIALIZED VIEW ids AS SELECT id FROM gps.shipped");
        trial.sql("CREATE MATERIALIZED VIEW orphans WITH (consistency = 'causal')" + orphans);
        assertThat(trial.sql("SELECT name, consistency FROM freshet.views WHERE name IN ('ids', 'orphans')"))
                .containsExactlyInAnyOrder("ids|real", "orphans|causal");

        trial.send("shipped", 0, null, "{'id': 1}");
        assertThat(trial.fresh("orphans")).containsExactly("1");
        broker.kill();
        try {
            trial.sql("INSERT INTO orders.placed VALUES (1)");
            assertThat(trial.fresh("paired")).containsExactly("1");
            trial.awaitState("gps", "waiting", "the brokers");
        } finally {
            broker.startAgain();
        }
        trial.awaitState("gps", "streaming", "");
        assertThat(trial.fresh("orphans")).isEmpty();
        assertThat(String.join("\n", trial.sql("SELECT statement FROM freshet.definitions")))
                .contains(
                        "CREATE TABLE gps.shipped (id integer) WITH (topic = 'shipped');",
                        "orphans WITH (consistency = 'causal') AS")
                .doesNotContain("shipped_errors");
    }

    @Test
    void aTableThatStartsAtTheEndGetsAllThatIsSentAfterIt() throws Exception {
        trial.createTopic("recent", 2);
        trial.send("recent", 0, null, "{'n': 1}");
        trial.sql("CREATE TABLE gps.recent (n int) WITH (topic = 'recent', start = 'latest')");
        trial.send("recent", 1, null, "{'n': 2}");
        assertThat(trial.sql("TABLE gps.recent")).containsExactly("2");
    }

    @Test
    void aTableThatStartsAtTheEndGoesOnPastCompactionWhateverTheEarlierTimestamps() throws Exception {
        trial.createTopic(new NewTopic("dated", 1, (short) 1)
                .configs(Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0")));
        trial.send(new ProducerRecord<>("dated", 0, 9000L, bytes("0"), bytes("{}")));
        trial.send(new ProducerRecord<>("dated", 0, 10L, bytes("1"), bytes("{'n': 1}")));
        trial.createSource("dating", "");
        trial.sql("CREATE TABLE dating.t (id int PRIMARY KEY, n int) WITH (topic = 'dated', start = 'latest')");
        trial.send(new ProducerRecord<>("dated", 0, 20L, bytes("1"), bytes("{'n': 2}")));
        assertThat(trial.sql("TABLE dating.t")).containsExactly("1|2");

        List.of("capture-1", "capture-2", "capture-3").forEach(trial.cluster::kill);
        trial.send(new ProducerRecord<>("dated", 0, 30L, bytes("1"), bytes("{'n': 3}")));
        trial.send(new ProducerRecord<>("dated", 0, 99_000L, bytes("2"), bytes("{'n': 4}")));
        eventually(() -> assertThat(Files.readString(broker.firstSegmentOf("dated", 0), ISO_8859_1))
                .doesNotContain("{\"n\": 2}"));
        trial.cluster.freshet("up").succeeded();
        trial.awaitState("dating", "streaming", "");
        eventually(() -> assertThat(trial.sql("SET statement_timeout = '5s'", "TABLE dating.t"))
                .containsExactlyInAnyOrder("1|3", "2|4"));
        trial.sql("DROP SOURCE dating CASCADE");
        trial.awaitState("gps", "streaming", "");
    }

    @Test
    void aDroppedTableTakesItsErrorsAndCanBeMadeAgain() throws Exception {
        trial.createTopic("brief", 1);
        trial.send("brief", 0, null, "{'a': 1, 'b': 2}");
        trial.sql(
                "CREATE TABLE gps.brief (a int) WITH (topic = 'brief')",
                "CREATE VIEW brief AS TABLE gps.brief",
                "CREATE MATERIALIZED VIEW brief_errors AS TABLE gps.brief_errors");
        assertThat(trial.sql("TABLE brief")).containsExactly("1");
        trial.assertRefused("2BP01", "keeps its bad records there", "DROP TABLE gps.brief_errors");
        trial.assertRefused("2BP01", "brief_errors depends on it", "DROP TABLE gps.brief");
        trial.assertRefused("2BP01", "depends on it", "DROP MATERIALIZED VIEW brief_errors", "DROP TABLE gps.brief");
        trial.assertRefused("25006", "gets its rows from a topic", "INSERT INTO gps.brief VALUES (1)");
        trial.assertRefused("25006", "gets its rows from a topic", "ALTER TABLE gps.brief ADD COLUMN b int");
        trial.sql("DROP TABLE gps.brief CASCADE; CREATE TABLE gps.brief (a int, b int) WITH (topic = 'brief')");
        assertThat(trial.sql("TABLE gps.brief")).containsExactly("1|2");
    }

    @Test
    void refusesWhatItCannotKeepItsPromisesFor() throws Exception {
        trial.createTopic(new NewTopic("compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
        trial.assertRefused(
                "0A000",
                "in the transaction that declares it",
                "CREATE TABLE gps.refused (id int PRIMARY KEY) WITH (topic = 'compacted'); TABLE gps.refused");
        String create = "CREATE TABLE gps.refused (id int, at timestamptz) ";
        trial.assertRefused("42P16", "needs WITH (topic", create);
        trial.assertRefused("42704", "topic absent does not exist", create + "WITH (topic = 'absent')");
        trial.assertRefused("55000", "is compacted", create + "WITH (topic = 'compacted')");
        trial.assertRefused("42P16", "needs a primary key", create + "WITH (topic = 'compacted', envelope = 'upsert')");
        trial.assertRefused("42P16", "both options", create + "WITH (topic = 'compacted', expire_after = '2 days')");
        trial.assertRefused("55000", "Avro needs a registry", create + "WITH (topic = 'compacted', format = 'avro')");
        trial.assertRefused(
                "42501",
                "only a superuser",
                "CREATE ROLE maker",
                "GRANT CREATE ON SCHEMA gps TO maker",
                "SET ROLE maker",
                create + "WITH (topic = 'compacted')");
    }

    @Test
    void stopsAtRecordsThatRetentionHasRemovedAndKeepsItsRows() throws Exception {
        trial.createTopic("aged", 1);
        trial.send("aged", 0, null, "{'n': 0}");
        trial.purge("aged", 0, 1);
        trial.send("aged", 0, null, "{'n': 1}");
        trial.createSource("aging", "");
        trial.sql(
                "CREATE TABLE aging.t (n int) WITH (topic = 'aged')", "CREATE MATERIALIZED VIEW aged AS TABLE aging.t");
        assertThat(trial.fresh("aged")).containsExactly("1");

        // An open transaction keeps them from being read.
        try (KafkaProducer<byte[], byte[]> slow =
                trial.producer(Map.of("transactional.id", "slow", "transaction.timeout.ms", 600_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("aged", bytes("{'n': 2}"))).get();
            trial.send("aged", 0, null, "{'n': 3}");
            trial.purge("aged", 0, 4);
            slow.commitTransaction();
        }
        trial.send("aged", 0, null, "{'n': 5}");
        trial.awaitState("aging", "stopped", "retention has removed offsets 2 to 3 of partition 0 of topic aged");
        assertThat(trial.sql("TABLE aged")).containsExactly("1");

        trial.sql("ALTER SOURCE aging RESYNC");
        eventually(() -> assertThat(trial.sql("TABLE aged")).containsExactlyInAnyOrder("1", "5"));
        assertThat(trial.sql("SELECT record_offset, left(reason, 21) FROM aging.t_errors"))
                .containsExactly("2|retention has removed");
        trial.sql("DROP SOURCE aging CASCADE");
    }

    @Test
    void stopsAtATopicThatWasMadeAgain() throws Exception {
        trial.createTopic("reborn", 1);
        trial.send("reborn", 0, "1", "{'n': 1}");
        trial.createSource("again", "");
        trial.sql(
                "CREATE TABLE again.t (id int PRIMARY KEY, n int) WITH (topic = 'reborn')",
                "CREATE MATERIALIZED VIEW reborn AS TABLE again.t");
        assertThat(trial.fresh("reborn")).containsExactly("1|1");

        trial.deleteTopic("reborn");
        trial.createTopic("reborn", 1);
        trial.send("reborn", 0, "2", "{'n': 2}");
        trial.send("reborn", 0, "3", "{'n': 3}");
        trial.assertRefused(
                "57014", "timeout", "SET statement_timeout = 1000", "SELECT freshet.wait_for('again', 'reborn:0:0')");
        trial.awaitState("again", "stopped", "topic reborn has been made again");
        assertThat(trial.sql("TABLE reborn")).containsExactly("1|1");

        trial.sql("ALTER SOURCE again RESYNC");
        eventually(() -> assertThat(trial.sql("TABLE reborn")).containsExactlyInAnyOrder("2|2", "3|3"));
        trial.sql("DROP SOURCE again CASCADE");
    }

    @Test
    void aBackupHasTheRowsThatTheTopicHasLost(@TempDir Path folder) throws Exception {
        trial.createTopic("saved", 2);
        trial.send("saved", 0, "1", "{'n': 1}");
        RecordMetadata delete = trial.send("saved", 0, "2", null);
        trial.sql(
                "CREATE TABLE gps.events (n int) WITH (topic = 'saved')",
                "CREATE TABLE gps.latest (id int PRIMARY KEY, n int) WITH (topic = 'saved')",
                "CREATE MATERIALIZED VIEW saved AS SELECT 0 AS id, n FROM gps.events UNION ALL TABLE gps.latest");
        assertThat(trial.fresh("saved")).containsExactlyInAnyOrder("0|1", "1|1");
        trial.purge("saved", 0, 2);
        trial.cluster.freshet("backup", "--to", folder.resolve("backup")).succeeded();
        trial.send(new ProducerRecord<>("saved", 1, delete.timestamp() - 1, bytes("2"), bytes("{'n': 2}")));

        try (TestCluster restored = TestCluster.restore(folder.resolve("backup"), trial.cluster)) {
            assertThat(KafkaTrial.run(restored, "REFRESH MATERIALIZED VIEW saved", "TABLE saved"))
                    .containsExactlyInAnyOrder("0|1", "0|2", "1|1");
            assertThat(KafkaTrial.run(restored, "SELECT reason FROM gps.events_errors"))
                    .containsExactly("it has no value");
        }
    }

    @Test
    void rowsComeToExpireUnderAViewThatKeptOnlyTheFirst(@TempDir Path folder) throws Exception {
        trial.createTopic("aging", 1);
        trial.createSource("aging", "");
        for (int n = 1; n <= 300; n++) {
            trial.send("aging", 0, "" + n % 3, "{'n': %d, 'at': '%d-01-01'}".formatted(n, n <= 200 ? 2001 : 3001));
        }
        trial.sql("""
                CREATE TABLE aging.events (n int, at date) WITH (topic = 'aging');
                CREATE TABLE aging.states (id int PRIMARY KEY, at timestamp) WITH (topic = 'aging', expire_by = at, expire_after = '1 day');
                CREATE TABLE aging.past ON EXPIRY AS SELECT nullif(n % 2, 0) AS odd, count(*) FROM aging.events GROUP BY 1;
                CREATE MATERIALIZED VIEW oldest AS SELECT n FROM aging.events ORDER BY n LIMIT 1;
                CREATE MATERIALIZED VIEW over_oldest AS SELECT n + 1 FROM oldest""");
        assertThat(trial.fresh("over_oldest")).containsExactly("2");
        trial.assertRefused(
                "0A000",
                "an append table",
                "CREATE TABLE aging.x ON EXPIRY AS SELECT id, count(*) FROM aging.states GROUP BY 1");
        trial.assertRefused(
                "0A000",
                "an append table",
                "CREATE TABLE aging.x ON EXPIRY AS SELECT partition, count(*) FROM aging.states_errors GROUP BY 1");

        trial.sql("ALTER TABLE aging.events SET (expire_by = at, expire_after = '1 day')");
        trial.send("aging", 0, "1", "{'n': 301, 'at': '2001-01-01'}");
        eventually(() -> assertThat(trial.sql("TABLE aging.past")).containsExactlyInAnyOrder("1|101", "|100"));
        assertThat(trial.fresh("over_oldest")).containsExactly("202");
        eventually(() -> assertThat(trial.sql("SELECT id FROM aging.states")).containsExactlyInAnyOrder("0", "2"));
        assertThat(trial.sql("SELECT count FROM aging.past WHERE odd = 1")).containsExactly("101");
        assertThat(trial.cluster.freshet("export").succeeded())
                .containsSubsequence(
                        "CREATE TABLE aging.events",
                        "CREATE TABLE aging.past ON EXPIRY AS",
                        "ALTER TABLE aging.events SET (expire_after = '1 day', expire_by = 'at')");

        trial.cluster.freshet("backup", "--to", folder.resolve("backup")).succeeded();
        trial.send("aging", 0, "1", "{'n': 2, 'at': '2001-01-01'}");
        try (TestCluster restored = TestCluster.restore(folder.resolve("backup"), trial.cluster)) {
            eventually(() -> assertThat(KafkaTrial.run(restored, "TABLE aging.past"))
                    .containsExactlyInAnyOrder("1|101", "|101"));
            assertThat(KafkaTrial.run(restored, "REFRESH MATERIALIZED VIEW oldest", "TABLE oldest"))
                    .containsExactly("201");
        }
        trial.sql("DROP TABLE aging.past", "DROP SOURCE aging CASCADE");
    }

    @Test
    void aKeyExpiresOnlyOnceItsOlderRecordsHaveBeenRead() throws Exception {
        trial.createTopic("closed", 2);
        trial.createSource("closing", "");
        String expiry = "at date) WITH (topic = 'closed', expire_by = at, expire_after = '1 day')";
        trial.sql(
                "CREATE TABLE closing.states (id int PRIMARY KEY, " + expiry, "CREATE TABLE closing.events (" + expiry);
        try (KafkaProducer<byte[], byte[]> slow =
                trial.producer(Map.of("transactional.id", "closer", "transaction.timeout.ms", 600_000))) {
            slow.initTransactions();
            slow.beginTransaction();
            slow.send(new ProducerRecord<>("closed", 0, 10L, bytes("1"), bytes("{}")))
                    .get();
            // Each round gives the upsert table's row a turn to go too.
            for (long time = 20; time < 23; time++) {
                trial.send(new ProducerRecord<>(
                        "closed", 1, time, bytes(time == 20 ? "1" : "2"), bytes("{'at': '2001-01-01'}")));
                eventually(() -> assertThat(trial.sql("TABLE closing.events")).isEmpty());
            }
            slow.commitTransaction();
        }
        trial.sql("SELECT freshet.wait_for('closing', 'closed:0:0')");
        eventually(() -> assertThat(trial.sql("TABLE closing.states")).isEmpty());
        trial.sql("DROP SOURCE closing CASCADE");
    }

    @Test
    void theChangesOfAnAppendTableAreThoseOfItsRows() throws Exception {
        trial.createTopic("logged", 1);
        trial.createSource("logging", "");
        trial.sql(
                "CREATE TABLE logging.t (n int, at date) WITH (topic = 'logged')",
                "CREATE MATERIALIZED VIEW logged AS SELECT count(*) FROM logging.t");
        assertThat(trial.fresh("logged")).containsExactly("0");
        // Records that wait together are stored together.
        List<String> captures = List.of("capture-1", "capture-2", "capture-3");
        captures.forEach(trial.cluster::kill);
        for (int n = 0; n < 300; n++) {
            trial.send("logged", 0, null, "{'n': %d, 'at': '%d-01-01'}".formatted(n / 2, n % 50 == 7 ? 2001 : 3001));
        }
        trial.cluster.freshet("up").succeeded();
        eventually(() -> assertThat(trial.sql("TABLE logged")).containsExactly("300"));
        trial.sql("ALTER TABLE logging.t SET (expire_by = at, expire_after = '1 day')");
        eventually(() -> assertThat(trial.sql("TABLE logged")).containsExactly("294"));

        String changes = " FROM freshet.changes('logging', 0, 1000000000) WHERE table_name = 't' AND ";
        assertThat(trial.sql("SELECT new_row->>'n'" + changes + "new_row IS NOT NULL"))
                .containsExactlyElementsOf(
                        IntStream.range(0, 300).mapToObj(n -> "" + n / 2).toList());
        assertThat(trial.sql("SELECT old_row->>'n'" + changes + "old_row IS NOT NULL"))
                .containsExactlyInAnyOrder("3", "28", "53", "78", "103", "128");
        trial.sql("DROP SOURCE logging CASCADE");
        trial.awaitState("gps", "streaming", "");
    }

    @Test
    void stopsAtALogThatHasLostWhatWasRead() throws Exception {
        trial.createTopic("torn", 1);
        trial.send("torn", 0, null, "{'n': 0}");
        long kept = Files.size(broker.firstSegmentOf("torn", 0));
        trial.send("torn", 0, null, "{'n': 1}");
        trial.send("torn", 0, null, "{'n': 2}");
        trial.createSource("tearing", "");
        trial.sql(
                "CREATE TABLE tearing.t (n int) WITH (topic = 'torn')",
                "CREATE MATERIALIZED VIEW torn AS TABLE tearing.t");
        assertThat(trial.fresh("torn")).hasSize(3);

        // The log grows past its old end before capture looks again.
        List<String> captures = List.of("capture-1", "capture-2", "capture-3");
        broker.kill();
        captures.forEach(trial.cluster::kill);
        try (FileChannel segment = FileChannel.open(broker.firstSegmentOf("torn", 0), StandardOpenOption.WRITE)) {
            segment.truncate(kept);
        }
        broker.startAgain();
        trial.forgetTopics();
        for (int n = 11; n <= 13; n++) {
            trial.send("torn", 0, null, "{'n': " + n + "}");
        }
        trial.cluster.freshet("up").succeeded();
        trial.awaitState("tearing", "stopped", "has been truncated to offset 1, after it was read up to 3");

        trial.sql("ALTER SOURCE tearing RESYNC");
        eventually(
                () -> assertThat(trial.sql("TABLE torn")).containsExactlyInAnyOrder("0", "1", "2", "11", "12", "13"));
        trial.sql("DROP SOURCE tearing CASCADE");
        trial.awaitState("gps", "streaming", "");
    }
}
