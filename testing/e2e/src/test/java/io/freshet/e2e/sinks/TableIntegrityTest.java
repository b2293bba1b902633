package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink is current only while its table equals its view, and deletes no rows but from a table that is its own. */
class TableIntegrityTest {
    /** What leaves no row but the sink's, or none at all. */
    private static final List<String> LOSSES = List.of(
            "DELETE FROM %1$s WHERE k %% 5 = 1",
            "DELETE FROM %1$s",
            "TRUNCATE %1$s",
            "DROP TABLE %1$s",
            "VACUUM FULL %1$s",
            "ALTER TABLE %1$s DROP v; ALTER TABLE %1$s ADD v text",
            "ALTER TABLE %1$s ALTER k TYPE bigint",
            "DELETE FROM freshet_progress WHERE table_name = '%1$s'",
            "DELETE FROM freshet_digests WHERE table_name = '%1$s'",
            "CREATE TABLE twin AS TABLE %1$s; DROP TABLE %1$s; ALTER TABLE twin RENAME TO %1$s");

    /** The sink that was there undoes the first, and waits for the end of the second. Any other refuses both. */
    private static final List<String> EDITS = List.of(
            "UPDATE %1$s SET v = 'precious' WHERE k = (SELECT min(k) FROM %1$s)",
            "INSERT INTO %1$s (k, v) VALUES (-1, 'precious')");

    private static SinkTrial trial;
    private static PostgresServer server;

    @BeforeAll
    static void start() {
        server = PostgresServer.start("wal_level = logical");
        trial = new SinkTrial(TestCluster.shared());
    }

    @AfterEach
    void dropSinks() throws SQLException {
        trial.dropSinks();
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    static LongStream seeds() {
        return SinkTrial.seeds();
    }

    private static List<String> target(String... statements) throws SQLException {
        return SinkTrial.run(server.connect(), statements);
    }

    private static String sink(String name) {
        return "CREATE SINK %1$s FROM %1$s INTO POSTGRES (url '%2$s', table '%1$s', key (k))"
                .formatted(name, server.url("postgres"));
    }

    private static List<String> rowsOf(String table) throws SQLException {
        return target("SELECT to_json(r)::text FROM (SELECT k, v FROM " + table + ") r");
    }

    private static void createSink(String name, int rows) throws Exception {
        trial.createView(name, rows);
        trial.sql(sink(name));
        awaitEqual(name);
    }

    private static void awaitEqual(String name) throws Exception {
        trial.awaitEqual(name, () -> rowsOf(name));
    }

    private static void assertKeepsPrecious(String name, String statement) throws SQLException {
        trial.assertRefused("55000", "rows that no sink wrote", statement);
        assertThat(target("SELECT v FROM " + name)).contains("precious");
    }

    private static void awaitHeldByPrecious(String name) throws Exception {
        trial.awaitReason(name, "rows that no sink wrote");
        assertThat(target("SELECT v FROM " + name)).contains("precious");
    }

    /** Leaves what a sink of 0.4.0 would have: no digest, and no release. */
    private static void forgetNotes(String name) throws SQLException {
        target(
                "DELETE FROM freshet_digests WHERE table_name = '%1$s'; UPDATE freshet_progress SET token = 1 WHERE table_name = '%1$s'"
                        .formatted(name));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whateverHappensToItsTable(long seed) throws Exception {
        Random random = new Random(seed);
        String name = "struck_table_" + seed;
        createSink(name, 30);
        for (int round = 0; round < SinkTrial.ROUNDS; round++) {
            SinkTrial.Absence absence = trial.leave(name, random);
            boolean isEdit = random.nextInt(3) == 0;
            List<String> events = isEdit ? EDITS : LOSSES;
            String event = events.get(random.nextInt(events.size())).formatted(name);
            System.out.printf("seed %d, round %d: %s, %s%n", seed, round, event, absence);
            // The server may choose it as the victim of a deadlock with the sink.
            eventually(() -> target(event));
            if (isEdit && absence == SinkTrial.Absence.DROPPED) {
                assertKeepsPrecious(name, sink(name));
                target("DELETE FROM " + name + " WHERE v = 'precious'");
            } else if (event.startsWith("INSERT")) {
                trial.resume(name, absence, sink(name));
                absence = SinkTrial.Absence.NONE;
                awaitHeldByPrecious(name);
                target("DELETE FROM " + name + " WHERE v = 'precious'");
            }
            trial.change(name, random);
            trial.comeBack(name, absence, sink(name), () -> rowsOf(name));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE", "DELETE FROM"})
    void refusesATableThatItsUserHasRefilled(String emptying) throws Exception {
        String name = "refilled_" + emptying.length();
        createSink(name, 3);
        trial.sql("ALTER SINK " + name + " STOP");
        target(emptying + " " + name, "INSERT INTO " + name + " VALUES (42, 'precious')");
        assertKeepsPrecious(name, "ALTER SINK " + name + " START");
        trial.sql("DROP SINK " + name);
        assertKeepsPrecious(name, sink(name));
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 120_000})
    void repairsRowsThatNoChangeMeets(int rows) throws Exception {
        String name = "edited_" + rows;
        createSink(name, rows);
        try (SinkTrial.Churn _ = trial.churn(name)) {
            target(
                    "UPDATE %1$s SET v = 'forged' WHERE k = 2; DELETE FROM %1$s WHERE k = 3; INSERT INTO %1$s VALUES (-1, 'forged')"
                            .formatted(name));
            trial.awaitReason(name, "(\"k\")=(-1)");
            assertThat(target("DELETE FROM " + name + " WHERE k = -1 RETURNING v"))
                    .containsExactly("forged");
            eventually(() -> assertThat(target("SELECT v FROM " + name + " WHERE k IN (-1, 2, 3) ORDER BY k"))
                    .containsExactly("v2", "v3"));
        }
    }

    @Test
    void writesEachChangeAsUsualBesideAnothersRow() throws Exception {
        createSink("beside", 3);
        target("INSERT INTO beside VALUES (-1, 'precious')");
        awaitHeldByPrecious("beside");
        eventually(() -> target("""
                CREATE TABLE updates (statement text); CREATE FUNCTION note_update() RETURNS trigger LANGUAGE plpgsql AS
                  $$ BEGIN INSERT INTO updates VALUES (current_query()); RETURN NEW; END $$;
                CREATE TRIGGER note_update BEFORE UPDATE ON beside FOR EACH ROW EXECUTE FUNCTION note_update()"""));
        try (SinkTrial.Churn _ = trial.churn("beside")) {
            eventually(() -> assertThat(target("SELECT 1 FROM updates WHERE statement !~ 'freshet_stage'"))
                    .isNotEmpty());
        }
        eventually(() -> target("DELETE FROM beside WHERE k = 2"));
        eventually(() -> assertThat(target("SELECT v FROM beside")).contains("v2", "precious"));
        assertThat(target("SELECT frontier FROM freshet_progress WHERE table_name = 'beside'"))
                .containsOnlyNulls();
        target("DELETE FROM beside WHERE k = -1");
        awaitEqual("beside");
    }

    @Test
    void takesOverATableThatHasNoDigest() throws Exception {
        createSink("earlier", 5);
        trial.sql("ALTER SINK earlier STOP");
        target("DROP TABLE freshet_digests", "DELETE FROM earlier WHERE k = 1");
        trial.sql("ALTER SINK earlier START");
        awaitEqual("earlier");
    }

    @Test
    void keepsThePartitionThatIsAttachedInPlaceOfItsOwn() throws Exception {
        target(
                "CREATE TABLE archive (k int, v text); INSERT INTO archive VALUES (-1, 'precious')",
                "CREATE TABLE attached (k int, v text) PARTITION BY RANGE (k); CREATE TABLE recent PARTITION OF attached FOR VALUES FROM (0) TO (9)");
        createSink("attached", 3);
        eventually(() ->
                target("DELETE FROM attached WHERE k = 1; ALTER TABLE attached ATTACH PARTITION archive DEFAULT"));
        awaitHeldByPrecious("attached");
        trial.sql("DELETE FROM orders.attached WHERE k = 2", "DROP SINK attached");
        assertKeepsPrecious("attached", sink("attached"));
        target("ALTER TABLE attached DETACH PARTITION archive");
        trial.sql(sink("attached"));
        awaitEqual("attached");
    }

    @Test
    void keepsAnOldRowOfAnothersInATableThatHasNoDigest() throws Exception {
        createSink("upgraded", 3);
        trial.sql("ALTER SINK upgraded STOP", "DELETE FROM orders.upgraded WHERE k = 2");
        target("DELETE FROM upgraded WHERE k = 1; INSERT INTO upgraded VALUES (-1, 'precious')");
        forgetNotes("upgraded");
        trial.sql("ALTER SINK upgraded START");
        awaitHeldByPrecious("upgraded");
        target("DELETE FROM upgraded WHERE k = -1");
        awaitEqual("upgraded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE", "DELETE FROM"})
    void keepsARefilledTableThatHasNoDigest(String emptying) throws Exception {
        String name = "reused_" + emptying.length();
        target("CREATE TABLE " + name + " (k int, v text, own int)");
        createSink(name, 3);
        trial.sql("ALTER SINK " + name + " STOP");
        forgetNotes(name);
        target(emptying + " " + name, "INSERT INTO " + name + " VALUES (1, 'precious')");
        trial.sql("ALTER SINK " + name + " START");
        awaitHeldByPrecious(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"VACUUM FULL %s", "UPDATE %s SET own = 1 WHERE k < 3"})
    void aNewSinkTakesATendedTableThatHasNoDigest(String care) throws Exception {
        String name = "tended_" + care.length();
        target("CREATE TABLE " + name + " (k int, v text, own int)");
        createSink(name, 3);
        trial.sql(
                "DROP SINK " + name,
                "DELETE FROM orders." + name + " WHERE k = 3",
                "REFRESH MATERIALIZED VIEW " + name);
        forgetNotes(name);
        target(care.formatted(name));
        trial.sql(sink(name));
        awaitEqual(name);
    }

    @Test
    void aNewSinkTellsByItsViewsHistoryWhatAnotherWroteWithoutADigest() throws Exception {
        target("CREATE TABLE heritage (k int, v text, own int)");
        createSink("heritage", 3);
        trial.sql(
                "DROP SINK heritage", "DELETE FROM orders.heritage WHERE k = 3", "REFRESH MATERIALIZED VIEW heritage");
        target("UPDATE heritage SET own = 1; INSERT INTO heritage VALUES (-1, 'precious')");
        forgetNotes("heritage");
        trial.sql(sink("heritage"));
        awaitHeldByPrecious("heritage");
        target("DELETE FROM heritage WHERE k = -1");
        awaitEqual("heritage");
    }

    @Test
    void aNewViewTakesATableThatHasNoDigest() throws Exception {
        createSink("succeeded", 3);
        trial.sql("DROP SINK succeeded", "DROP MATERIALIZED VIEW succeeded");
        forgetNotes("succeeded");
        trial.sql(
                "CREATE MATERIALIZED VIEW succeeded AS SELECT k, upper(v) AS v FROM orders.succeeded WHERE k < 3",
                sink("succeeded"));
        awaitEqual("succeeded");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP id", "ALTER id TYPE numeric(9, 2)"})
    void knowsItsRowsAfterAChangeOfTheKeysColumns(String change) throws Exception {
        String name = "recut_" + change.length();
        trial.createView(name, 3);
        trial.sql(
                "CREATE MATERIALIZED VIEW wide_%1$s AS TABLE orders.%1$s".formatted(name),
                sink(name).replace("FROM ", "FROM wide_").replace("(k)", "(id, k)"));
        awaitEqual(name);
        trial.sql(
                "DROP SINK " + name,
                "DELETE FROM orders." + name + " WHERE k = 3",
                "REFRESH MATERIALIZED VIEW " + name);
        target("ALTER TABLE " + name + " " + change);
        trial.sql(sink(name));
        awaitEqual(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP id", "ALTER id TYPE bigint", "ALTER id TYPE numeric(9, 2)"})
    void keepsARowThatTookAnothersPlaceWhileTheKeysColumnsChanged(String change) throws Exception {
        String name = "replaced_" + change.length();
        trial.createView(name, 3);
        trial.sql(
                "CREATE MATERIALIZED VIEW wide_%1$s AS TABLE orders.%1$s".formatted(name),
                sink(name).replace("FROM ", "FROM wide_").replace("(k)", "(id, k)"));
        awaitEqual(name);
        trial.sql("DROP SINK " + name);
        target(
                "DELETE FROM %1$s WHERE k = 3; INSERT INTO %1$s VALUES (-1, -1, 'precious')".formatted(name),
                // As if the sink had committed once more before it noticed.
                "UPDATE freshet_digests SET moment = moment WHERE table_name = '" + name + "'",
                "ALTER TABLE " + name + " " + change);
        trial.sql(sink(name));
        awaitHeldByPrecious(name);
        target("DELETE FROM " + name + " WHERE k = -1");
        awaitEqual(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP k, ADD k text", "DROP k, DROP v, ADD k bigint DEFAULT 0, ADD v varchar"})
    void knowsItsRowsOnceTheKeysColumnIsReplaced(String change) throws Exception {
        String name = "recast_" + change.length();
        createSink(name, 3);
        trial.sql("DROP SINK " + name);
        target("ALTER TABLE " + name + " " + change);
        trial.sql(sink(name));
        eventually(
                () -> assertThat(target("SELECT k || v FROM " + name)).containsExactlyInAnyOrder("1v1", "2v2", "3v3"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "bigint DEFAULT 1"})
    void keepsALookalikeOfItsRowOnceTheKeysColumnIsReplaced(String column) throws Exception {
        String name = "lookalike_" + column.length();
        target("CREATE TABLE " + name + " (k int, v text, own text)");
        createSink(name, 3);
        trial.sql("DROP SINK " + name);
        target(
                "DELETE FROM %1$s WHERE k = 3; INSERT INTO %1$s VALUES (-1, 'v3', 'precious')".formatted(name),
                // As if the sink had committed once more before it noticed.
                "UPDATE freshet_digests SET moment = moment WHERE table_name = '" + name + "'",
                "ALTER TABLE " + name + " DROP k, ADD k " + column);
        trial.sql(sink(name));
        eventually(() -> assertThat(trial.sql(
                        "SELECT name FROM freshet.sinks WHERE frontier IS NOT NULL OR waiting_for ~ 'no sink wrote'"))
                .contains(name));
        assertThat(target("SELECT own FROM " + name)).contains("precious");
        trial.awaitReason(name, "the key's columns have changed");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP k, ADD k bigint DEFAULT 3, ADD UNIQUE (k, own)",
                "DROP k, ADD k bigint DEFAULT 3; UPDATE %s SET k = right(v, 1)::int WHERE own IS NULL",
                "DROP k, ADD k bigserial PRIMARY KEY",
                "ALTER k TYPE bigint USING abs(k)"
            })
    void keepsARowToWhichAChangeOfTheKeysColumnGivesAWrittenKey(String change) throws Exception {
        String name = "given_" + change.length();
        target("CREATE TABLE " + name + " (k int, v text, own text)");
        createSink(name, 3);
        trial.sql(
                "DROP SINK " + name,
                "DELETE FROM orders." + name + " WHERE k = 3",
                "REFRESH MATERIALIZED VIEW " + name);
        target(
                "DELETE FROM %1$s WHERE k = 3; INSERT INTO %1$s VALUES (-3, 'precious', 'mine')".formatted(name),
                "ALTER TABLE " + name + " " + change.formatted(name));
        trial.sql(sink(name));
        eventually(() -> assertThat(trial.sql(
                        "SELECT name FROM freshet.sinks WHERE frontier IS NOT NULL OR waiting_for ~ 'no sink wrote'"))
                .contains(name));
        assertThat(target("SELECT v FROM " + name)).contains("precious");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE %1$s ADD n bigint; UPDATE %1$s SET n = k; ALTER TABLE %1$s DROP k; ALTER TABLE %1$s RENAME n TO k",
                "ALTER TABLE %1$s ALTER k TYPE numeric(9, 2)",
                "ALTER TABLE %1$s ALTER k TYPE bigint, DROP v, ADD v text",
                "CREATE TABLE dumped AS TABLE %1$s; DROP TABLE %1$s; ALTER TABLE dumped RENAME TO %1$s"
            })
    void knowsItsRowsInAnotherColumnThatHasTheirKeys(String change) throws Exception {
        String name = "carried_" + change.length();
        createSink(name, 3);
        trial.sql("DROP MATERIALIZED VIEW " + name + " CASCADE");
        target(change.formatted(name));
        trial.sql(
                "CREATE MATERIALIZED VIEW %1$s AS SELECT k::int2, v FROM orders.%1$s WHERE k < 3".formatted(name),
                sink(name));
        eventually(() -> assertThat(target("SELECT v FROM " + name)).containsExactlyInAnyOrder("v1", "v2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PARTITION BY LIST (a); CREATE TABLE renamed_part PARTITION OF %s DEFAULT"})
    void knowsItsRowsByTheirTransactionsOnceAWiderKeysColumnsAreRenamed(String partitioning) throws Exception {
        String name = "renamed_" + partitioning.length();
        target(("CREATE TABLE %1$s (a int, b text) " + partitioning).formatted(name));
        trial.createView(name, 4);
        trial.sql(
                "CREATE MATERIALIZED VIEW former_%1$s AS SELECT k AS a, v AS b FROM %1$s".formatted(name),
                sink(name).replace("FROM ", "FROM former_").replace("(k)", "(a, b)"));
        trial.awaitEqual(name, () -> rowsOf(name + " t(k, v)"));
        trial.change(name, new Random(1));
        trial.sql("DELETE FROM orders." + name + " WHERE k = 4");
        trial.awaitEqual(name, () -> rowsOf(name + " t(k, v)"));
        trial.sql(
                "DROP SINK " + name,
                "DELETE FROM orders." + name + " WHERE k = 3",
                "REFRESH MATERIALIZED VIEW " + name);
        target("ALTER TABLE %1$s RENAME a TO k; ALTER TABLE %1$s RENAME b TO v".formatted(name));
        trial.sql(sink(name));
        awaitEqual(name);
    }

    @Test
    void aNewViewKeepsAnOldRowOfAnothersInATableThatHasNoDigest() throws Exception {
        createSink("forgotten", 3);
        trial.sql(
                "DROP SINK forgotten", "DROP MATERIALIZED VIEW forgotten", "DELETE FROM orders.forgotten WHERE k = 3");
        target("DELETE FROM forgotten WHERE k = 1; INSERT INTO forgotten VALUES (-1, 'precious')");
        forgetNotes("forgotten");
        trial.sql("CREATE MATERIALIZED VIEW forgotten AS SELECT k, v FROM orders.forgotten", sink("forgotten"));
        awaitHeldByPrecious("forgotten");
        target("DELETE FROM forgotten WHERE k = -1");
        awaitEqual("forgotten");
    }

    @Test
    void aStopDoesNotSucceedWhileACommitIsUnanswered() throws Exception {
        target("""
                CREATE ROLE mirrored SUPERUSER LOGIN PASSWORD 'p'; ALTER ROLE mirrored SET synchronous_commit = on;
                ALTER ROLE CURRENT_USER SET synchronous_commit = local""");
        trial.createView("mirrored", 1);
        trial.sql(sink("mirrored").replaceFirst("//.*@", "//mirrored:p@"));
        awaitEqual("mirrored");
        trial.sql(
                "CREATE MATERIALIZED VIEW echoed AS TABLE mirrored",
                sink("echoed").replaceFirst("//.*@", "//mirrored:p@"));
        awaitEqual("echoed");
        target("ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()");
        try (SinkTrial.Churn _ = trial.churn("mirrored")) {
            server.await(
                    "(SELECT count(DISTINCT split_part(application_name, ' ', 3)) = 2 FROM pg_stat_activity WHERE usename = 'mirrored' AND wait_event = 'SyncRep')");
            target("ALTER ROLE mirrored NOLOGIN");
            CompletableFuture<Void> stop = assertInDoubt("ALTER SINK mirrored STOP");
            CompletableFuture<Void> drop = assertInDoubt("DROP SINK echoed");
            eventually(() ->
                    assertThat(trial.sql("SELECT name FROM freshet.sinks")).doesNotContain("echoed"));
            CompletableFuture.allOf(stop, drop, assertInDoubt("DROP SINK IF EXISTS echoed"))
                    .join();
        } finally {
            target(
                    "ALTER SYSTEM RESET synchronous_standby_names",
                    "SELECT pg_reload_conf()",
                    "ALTER ROLE mirrored LOGIN");
        }
        trial.sql("ALTER SINK mirrored STOP", "DROP SINK IF EXISTS echoed");
    }

    @Test
    void noRepetitionOfADropSucceedsWhileACommitIsUnanswered() throws Exception {
        target("""
                CREATE ROLE former LOGIN PASSWORD 'p'; CREATE ROLE latter LOGIN PASSWORD 'p'; CREATE SCHEMA doubt;
                CREATE TABLE doubt.passed (k int PRIMARY KEY, v text); GRANT ALL ON doubt.passed TO former, latter;
                GRANT ALL ON SCHEMA doubt TO former, latter; ALTER ROLE former SET synchronous_commit = on;
                ALTER ROLE latter SET synchronous_commit = local; ALTER ROLE CURRENT_USER SET synchronous_commit = local""");
        BinaryOperator<String> sinkAs = (role, name) ->
                sink(name).replaceFirst("//.*@", "//" + role + ":p@").replace("table '", "table 'doubt.");
        trial.createView("doubted", 1);
        trial.sql("CREATE VIEW beneath AS TABLE orders.doubted");
        for (String name : List.of("cascaded", "renewed", "passed")) {
            trial.sql(
                    "CREATE MATERIALIZED VIEW %s AS SELECT k, v FROM %s WHERE k > 1"
                            .formatted(name, name.equals("cascaded") ? "beneath" : "doubted"),
                    sinkAs.apply("former", name));
        }
        server.await("(SELECT count(frontier) = 3 FROM doubt.freshet_progress)");
        List<String> drops = List.of(
                "DROP VIEW IF EXISTS beneath CASCADE", "DROP SINK IF EXISTS renewed", "DROP SINK IF EXISTS passed");
        target("ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf(), pg_sleep(1)");
        try {
            trial.sql("INSERT INTO orders.doubted VALUES (2, 2, 'late')");
            server.await(
                    "(SELECT count(*) = 3 FROM pg_stat_activity WHERE usename = 'former' AND wait_event = 'SyncRep')");
            target("ALTER ROLE former NOLOGIN");
            List<CompletableFuture<Void>> first =
                    drops.stream().map(TableIntegrityTest::assertInDoubt).toList();
            eventually(() ->
                    assertThat(trial.sql("SELECT name FROM freshet.sinks")).isEmpty());
            trial.sql(
                    sinkAs.apply("former", "renewed") + " STOPPED",
                    "DELETE FROM orders.doubted WHERE k = 2",
                    "REFRESH MATERIALIZED VIEW passed",
                    sinkAs.apply("latter", "passed").replace("SINK passed", "SINK successor"));
            drops.stream().map(TableIntegrityTest::assertInDoubt).toList().forEach(CompletableFuture::join);
            first.forEach(CompletableFuture::join);
        } finally {
            target("ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()");
        }
        trial.sql(drops.getLast());
        target("ALTER ROLE former LOGIN");
        trial.sql(drops.toArray(String[]::new));
    }

    private static CompletableFuture<Void> assertInDoubt(String ending) {
        return CompletableFuture.runAsync(
                () -> trial.assertRefused("40003", "may yet reach its target", ending), Thread.ofVirtual()::start);
    }

    @Test
    void aRoleThatMayNotDeleteTheWrittenKeysHasItsOwn() throws Exception {
        createSink("handed", 2);
        trial.sql("DROP SINK handed", "DELETE FROM orders.handed WHERE k = 2");
        target("""
                CREATE ROLE heir LOGIN PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO heir; ALTER TABLE handed OWNER TO heir;
                GRANT SELECT, INSERT, UPDATE ON ALL TABLES IN SCHEMA public TO heir""");
        trial.sql(sink("handed").replaceFirst("//.*@", "//heir:p@"));
        awaitEqual("handed");
    }

    @Test
    void needsNoRightToEndSessions() throws Exception {
        target(
                "CREATE ROLE meek LOGIN PASSWORD 'p'; CREATE SCHEMA AUTHORIZATION meek",
                "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC");
        try {
            trial.createView("meek", 1);
            trial.sql(sink("meek").replaceFirst("//.*@", "//meek:p@"));
            trial.awaitEqual("meek", () -> rowsOf("meek.meek"));
            trial.sql("DROP SINK meek");
            assertThat(target("SELECT token FROM meek.freshet_progress"))
                    .containsExactly(Long.toString(Long.MAX_VALUE));
        } finally {
            target("GRANT EXECUTE ON FUNCTION pg_terminate_backend TO PUBLIC");
        }
    }

    @Test
    void goesOnWithoutItsWrittenKeys() throws Exception {
        createSink("keyless", 3);
        trial.sql("DROP SINK keyless", "DELETE FROM orders.keyless WHERE k = 3", "REFRESH MATERIALIZED VIEW keyless");
        target("DROP TABLE "
                + target("SELECT objoid::regclass FROM pg_description WHERE description LIKE '%\"keyless\"'")
                        .getFirst());
        trial.sql(sink("keyless"));
        awaitEqual("keyless");
    }

    @Test
    void commitsNothingAfterADropThatCouldNotLogIn() throws Exception {
        target("""
                CREATE ROLE barred SUPERUSER LOGIN PASSWORD 'p'; CREATE TABLE words (v text PRIMARY KEY); INSERT INTO words VALUES ('v1'), ('late');
                CREATE TABLE barred (k int, v text REFERENCES words DEFERRABLE INITIALLY DEFERRED)""");
        trial.createView("barred", 1);
        trial.sql(sink("barred").replaceFirst("//.*@", "//barred:p@"));
        awaitEqual("barred");
        try (Connection user = server.connect()) {
            user.setAutoCommit(false);
            user.createStatement().execute("SELECT FROM words WHERE v = 'late' FOR UPDATE");
            trial.sql("UPDATE orders.barred SET v = 'late'");
            server.await("EXISTS (SELECT FROM pg_locks WHERE NOT granted)");
            target("ALTER ROLE barred NOLOGIN");
            trial.sql("DROP SINK barred");
        }
        server.await("NOT EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'barred')");
        assertThat(target("SELECT v FROM barred")).containsExactly("v1");
    }

    @Test
    void writesNoKeyTwiceOnceItsIndexIsDropped() throws Exception {
        createSink("unindexed", 3);
        target("DROP INDEX "
                + target("SELECT indexname FROM pg_indexes WHERE tablename = 'unindexed'")
                        .getFirst());
        trial.sql("INSERT INTO orders.unindexed VALUES (4, 1, 'again')");
        trial.awaitReason("unindexed", "several rows have (k)=(1)");
        assertThat(rowsOf("unindexed")).hasSize(3);
    }

    @Test
    void writesNothingOnceItsDropIsAnswered() throws Exception {
        createSink("late", 1);
        int holder = trial.holderOf("late");
        try (Connection user = server.connect()) {
            user.setAutoCommit(false);
            user.createStatement().execute("LOCK late IN EXCLUSIVE MODE");
            trial.sql("UPDATE orders.late SET v = 'of the sink'");
            server.await("EXISTS (SELECT FROM pg_locks WHERE relation = 'late'::regclass AND NOT granted)");
            trial.cluster().pause("gateway-" + holder);
            try {
                SinkTrial.run(trial.cluster().connect(3 - holder), "DROP SINK late");
                assertThat(target("SELECT pid FROM pg_locks WHERE relation = 'late'::regclass AND NOT granted"))
                        .isEmpty();
                assertThat(target("SELECT token FROM freshet_progress WHERE table_name = 'late'"))
                        .containsExactly(Long.toString(Long.MAX_VALUE));
            } finally {
                trial.cluster().resume("gateway-" + holder);
            }
        }
        eventually(() -> assertThat(trial.sql("SELECT name FROM freshet.sinks")).isEmpty());
    }

    @Test
    void aHolderThatIsOutrankedDoesNotMakeItsTableAgain() throws Exception {
        createSink("outranked", 1);
        eventually(
                () -> target(
                        "UPDATE freshet_progress SET epoch = epoch + 1, stamp = 0 WHERE table_name = 'outranked'; DROP TABLE outranked"));
        trial.awaitReason("outranked", "a sink that was started later");
        assertThat(target("SELECT to_regclass('outranked')")).containsOnlyNulls();
    }

    @Test
    void throwsAwayALoadThatWasDroppedWhileItsTargetWasDown() throws Exception {
        trial.createView("stranded", 10);
        target("CREATE SCHEMA far", "CREATE TABLE far.stranded (k int PRIMARY KEY, v text)");
        String staged = "SELECT count(*) FROM pg_tables WHERE schemaname = 'far' AND tablename LIKE 'freshet_stage%'";
        Connection lock = server.connect();
        lock.setAutoCommit(false);
        lock.createStatement().execute("LOCK far.stranded IN SHARE MODE");
        trial.sql(sink("stranded").replace("table 'stranded'", "table 'far.stranded'"));
        server.await("EXISTS (SELECT FROM pg_locks WHERE relation = 'far.stranded'::regclass AND NOT granted)");
        server.stop("fast");
        try (lock) {
            trial.sql("DROP SINK stranded");
        } finally {
            server.startAgain();
        }
        eventually(() -> assertThat(target(staged)).containsExactly("0"));
    }

    @Test
    void storesNoValueThatTheTableWouldAlter() throws Exception {
        target("CREATE TABLE cutting (k int, v varchar(3))");
        createSink("cutting", 1);
        trial.sql("UPDATE orders.cutting SET v = 'abc  '");
        trial.awaitReason("cutting", "doesn't keep a value");
        trial.sql("DROP SINK cutting", sink("cutting"));
        trial.awaitReason("cutting", "doesn't keep a value");
        assertThat(target("SELECT v FROM cutting")).containsExactly("v1");
        trial.sql("UPDATE orders.cutting SET v = 'ab '");
        awaitEqual("cutting");
    }

    @Test
    void refusesATableThatItCouldNotKeep() throws Exception {
        trial.createView("unfit", 1);
        String columns = "CREATE TABLE unfit (k int, v text";
        for (List<String> each : List.of(
                List.of(
                        columns + ") PARTITION BY RANGE (k); CREATE UNLOGGED TABLE part PARTITION OF unfit DEFAULT",
                        "unlogged"),
                List.of(columns + ") PARTITION BY HASH (v)", "partitioned by something outside the key"),
                List.of(columns + "); CREATE TABLE heir () INHERITS (unfit)", "inherits"),
                List.of(columns + ", more int NOT NULL)", "has no default"),
                List.of(columns + " GENERATED ALWAYS AS (k::text) STORED)", "GENERATED ALWAYS"))) {
            target(each.getFirst());
            trial.assertRefused("55000", each.getLast(), sink("unfit"));
            target("DROP TABLE unfit CASCADE");
        }
        target("CREATE TABLE named (k int, v name)");
        trial.sql("CREATE MATERIALIZED VIEW named AS SELECT k, v::citext FROM orders.unfit");
        trial.assertRefused("55000", "can't hold every citext", sink("named"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DEFERRABLE"})
    void letsRowsTradeAUniqueValue(String timing) throws Exception {
        String name = "traded_" + timing.length();
        target("CREATE TABLE %s (k int, v text NOT NULL UNIQUE %s, own int GENERATED ALWAYS AS IDENTITY)"
                .formatted(name, timing));
        createSink(name, 3);
        List<String> own = target("SELECT own FROM " + name + " ORDER BY k");
        trial.sql("UPDATE orders." + name + " SET v = 'v' || (3 - id) WHERE id <= 2");
        awaitEqual(name);
        assertThat(target("SELECT own FROM " + name + " ORDER BY k")).isEqualTo(own);
    }

    @Test
    void letsRowsTradeValuesThoughTheyMayNotBeDeleted() throws Exception {
        target("""
                CREATE TABLE watched (k int PRIMARY KEY, v text NOT NULL UNIQUE); CREATE UNIQUE INDEX lowered ON watched (lower(v));
                COMMENT ON INDEX lowered IS 'kept'; CREATE TABLE watching (k int REFERENCES watched ON DELETE CASCADE)""");
        createSink("watched", 3);
        String indexes =
                "SELECT concat(pg_get_indexdef(indexrelid), obj_description(indexrelid)) FROM pg_index WHERE indrelid = 'watched'::regclass ORDER BY 1";
        List<String> before = target("INSERT INTO watching VALUES (1)", indexes);
        trial.sql("UPDATE orders.watched SET v = 'v' || (3 - id) WHERE id <= 2");
        awaitEqual("watched");
        assertThat(target(indexes)).isEqualTo(before);
        assertThat(target("TABLE watching")).containsExactly("1");

        String keys =
                "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE confrelid = 'watched'::regclass ORDER BY 1";
        List<String> referrers = target(
                "CREATE TABLE referring (v text REFERENCES watched (v) ON DELETE CASCADE); INSERT INTO referring VALUES ('v1')",
                keys);
        trial.sql("UPDATE orders.watched SET v = 'v' || id");
        awaitEqual("watched");
        assertThat(target(keys)).isEqualTo(referrers);
        assertThat(target("TABLE referring")).containsExactly("v1");

        target(
                "CREATE TABLE forbidding (v text REFERENCES watched (v) ON UPDATE RESTRICT); INSERT INTO forbidding VALUES ('v1')");
        trial.sql("UPDATE orders.watched SET v = 'v' || (3 - id) WHERE id <= 2");
        trial.awaitReason("watched", "DEFERRABLE");
        eventually(() -> target("DROP TABLE forbidding"));
        awaitEqual("watched");
    }

    @Test
    void letsRowsTradeValuesUnderEveryForeignKeyThatHasNothingToDo() throws Exception {
        target("CREATE TABLE referred (k int PRIMARY KEY, v text NOT NULL UNIQUE)");
        createSink("referred", 3);
        String keys =
                "SELECT concat(conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM pg_constraint WHERE confrelid = 'referred'::regclass ORDER BY 1";
        List<String> before = target("""
                CREATE TABLE parted (v text REFERENCES referred (v)) PARTITION BY LIST (v); CREATE TABLE of_parted PARTITION OF parted DEFAULT;
                CREATE TABLE unchecked AS SELECT 'none' AS v; ALTER TABLE unchecked ADD FOREIGN KEY (v) REFERENCES referred (v) NOT VALID;
                CREATE TABLE cascading (v text REFERENCES referred (v) ON UPDATE CASCADE);
                INSERT INTO parted VALUES ('v1'); INSERT INTO cascading VALUES ('v3')""", keys);
        trial.sql("UPDATE orders.referred SET v = 'v' || (3 - id) WHERE id <= 2");
        awaitEqual("referred");
        assertThat(target(keys)).isEqualTo(before);

        trial.sql("UPDATE orders.referred SET v = CASE id WHEN 2 THEN 'v3' ELSE 'v1' END WHERE id >= 2");
        trial.awaitReason("referred", "DEFERRABLE");
        assertThat(target("SELECT k FROM referred JOIN cascading USING (v)")).containsExactly("3");
    }

    @Test
    void writesATableThatHasRules() throws Exception {
        target(
                "CREATE TABLE ruled (k int, v text); CREATE TABLE noted (k int)",
                "CREATE RULE note AS ON UPDATE TO ruled DO ALSO INSERT INTO noted VALUES (NEW.k)");
        createSink("ruled", 3);
        trial.sql("UPDATE orders.ruled SET v = 'later', k = nullif(k, 2) WHERE id <= 2");
        awaitEqual("ruled");
        assertThat(target("SELECT k FROM noted")).containsExactly("1");
    }

    @Test
    void dropsTheIndexOfAnEarlierKey() throws Exception {
        createSink("rekeyed", 1);
        trial.sql(
                "DROP SINK rekeyed",
                "INSERT INTO orders.rekeyed VALUES (2, 1, 'other')",
                sink("rekeyed").replace("(k)", "(k, v)"));
        awaitEqual("rekeyed");
    }

    @Test
    void makesAColumnForCharactersOfAnyLength() throws Exception {
        trial.createView("padded", 1);
        trial.sql(
                "CREATE OR REPLACE MATERIALIZED VIEW padded AS SELECT k, max(v::char(3)) AS v FROM orders.padded GROUP BY k",
                sink("padded"));
        awaitEqual("padded");
    }

    @Test
    void servesTwoRolesInOneSchema() throws Exception {
        target(
                "CREATE SCHEMA common; CREATE ROLE ann LOGIN PASSWORD 'p'; CREATE ROLE bob LOGIN PASSWORD 'p'; GRANT ALL ON SCHEMA common TO ann, bob");
        for (String role : List.of("ann", "bob")) {
            String name = "of_" + role;
            trial.createView(name, 2);
            trial.sql(sink(name).replaceFirst("//.*@", "//" + role + ":p@").replace("table '", "table 'common."));
            trial.awaitEqual(name, () -> rowsOf("common." + name));
        }
        assertThat(target("SELECT table_name FROM common.freshet_progress_bob WHERE frontier IS NOT NULL"))
                .containsExactly("of_bob");
    }

    @Test
    void leavesNoStatementInASessionThatAPoolerMayShare() throws Exception {
        try (FakePooler pooler = new FakePooler(server.port())) {
            trial.createView("pooled", 1);
            trial.sql(sink("pooled").replace(server.port() + "/postgres", pooler.port() + "/postgres?sslmode=disable"));
            for (int step = 0; step < 8; step++) {
                trial.sql("UPDATE orders.pooled SET v = v || '.'");
                awaitEqual("pooled");
            }
            trial.sql("DROP SINK pooled");
            assertThat(pooler.namedStatements()).isZero();
        }
    }

    @Test
    void followsWiderTypesButNoOtherColumns() throws Exception {
        target(
                "CREATE TABLE priced (k int PRIMARY KEY, v numeric(8, 2), fax int); ALTER TABLE priced REPLICA IDENTITY FULL",
                "INSERT INTO priced VALUES (1, 10.5); CREATE PUBLICATION priced FOR TABLE priced");
        trial.sql(
                "CREATE SOURCE prices FROM POSTGRES (primary '" + server.url("postgres") + "', publication 'priced')",
                "CREATE MATERIALIZED VIEW widened AS SELECT k, v FROM prices.priced",
                "CREATE MATERIALIZED VIEW failed AS SELECT k, v, fax FROM prices.priced",
                sink("widened"),
                sink("failed"));
        try {
            awaitEqual("widened");
            target(
                    "ALTER TABLE priced ALTER v TYPE numeric(12, 4), ALTER k TYPE bigint, DROP fax",
                    "INSERT INTO priced VALUES (1e10, 7.0625)");
            eventually(() -> assertThat(rowsOf("widened"))
                    .containsExactlyInAnyOrder("{\"k\":1,\"v\":10.5000}", "{\"k\":10000000000,\"v\":7.0625}"));
            eventually(() -> trial.assertRefused("42703", "fax", "SELECT fax FROM prices.priced"));
            trial.assertRefused(
                    "2BP01",
                    "sink failed depends",
                    "CREATE OR REPLACE MATERIALIZED VIEW failed AS SELECT k, v FROM prices.priced");
        } finally {
            trial.sql("DROP SOURCE prices CASCADE");
        }
    }
}
