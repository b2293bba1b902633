package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static io.freshet.e2e.sinks.SinkTrial.forced;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink is current only while its table equals its view, and deletes no rows but from a table that is its own. */
class TableIntegrityTest {
    /** What leaves no row but those of the digest, or none at all. */
    private static final List<String> LOSSES = List.of(
            "TRUNCATE %1$s",
            "DROP TABLE %1$s",
            "VACUUM FULL %1$s",
            "ALTER TABLE %1$s DROP v; ALTER TABLE %1$s ADD v text",
            "ALTER TABLE %1$s ALTER k TYPE bigint",
            "DELETE FROM freshet_progress WHERE table_name = '%1$s'",
            "CREATE TABLE twin AS TABLE %1$s; DROP TABLE %1$s; ALTER TABLE twin RENAME TO %1$s");

    /** The guard refuses each. If they are forced, a sink that runs undoes them, but waits for the end of an added row. Any other refuses. */
    private static final List<String> EDITS = List.of(
            "DELETE FROM %1$s WHERE k = (SELECT max(k) FROM %1$s)",
            "UPDATE %1$s SET v = 'precious' WHERE k = (SELECT min(k) FROM %1$s)",
            "INSERT INTO %1$s (k, v) VALUES (-1, 'precious')");

    private static final String NO_RECORDS = "rows that no sink wrote";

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
        trial.assertRefused("55000", NO_RECORDS, statement);
        assertThat(target("SELECT v FROM " + name)).contains("precious");
    }

    private static void awaitHeldByPrecious(String name) throws Exception {
        trial.awaitReason(name, NO_RECORDS);
        assertThat(target("SELECT v FROM " + name)).contains("precious");
    }

    private static void assertGuarded(String... edit) {
        SinkTrial.assertFails("42501", "is written by a sink", () -> target(edit));
    }

    private static void createAndAdopt(String name) throws SQLException {
        trial.assertRefused("55000", "ALTER SINK ... ADOPT", sink(name));
        trial.sql(sink(name) + " STOPPED", "ALTER SINK " + name + " ADOPT");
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
            boolean isGuarded = absence != SinkTrial.Absence.DROPPED;
            if (isGuarded) {
                EDITS.forEach(edit -> assertGuarded(edit.formatted(name)));
            }
            // The server may choose it as the victim of a deadlock with the sink.
            eventually(() -> target(isEdit && isGuarded ? forced(name, event) : event));
            if (isEdit && absence != SinkTrial.Absence.NONE) {
                List<String> rows = rowsOf(name);
                trial.assertRefused("55000", NO_RECORDS, isGuarded ? "ALTER SINK " + name + " START" : sink(name));
                assertThat(rowsOf(name)).containsExactlyInAnyOrderElementsOf(rows);
                trial.sql(
                        sink(name).replace("SINK", "SINK IF NOT EXISTS") + " STOPPED", "ALTER SINK " + name + " ADOPT");
                absence = SinkTrial.Absence.NONE;
            } else if (event.startsWith("INSERT")) {
                awaitHeldByPrecious(name);
                target("DELETE FROM " + name + " WHERE v = 'precious'");
            }
            trial.change(name, random);
            trial.comeBack(name, absence, sink(name), () -> rowsOf(name));
        }
    }

    /** Each row's {@code v} is its parent. A user keeps a note in each row, and in another table a mark that refers to it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whateverForeignKeysReferToItsTable(long seed) throws Exception {
        Random random = new Random(seed);
        for (String action : List.of("CASCADE", "SET NULL", "RESTRICT", "NO ACTION")) {
            String name = "tree_" + action.length() + "_" + action.charAt(0) + seed;
            growTree(name.toLowerCase(Locale.ROOT), action, random);
        }
    }

    private static void growTree(String name, String action, Random random) throws Exception {
        String parts = """
                PARTITION BY HASH (k); CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES WITH (MODULUS 2, REMAINDER 0);
                CREATE TABLE %1$s_1 PARTITION OF %1$s FOR VALUES WITH (MODULUS 2, REMAINDER 1)""";
        target(("CREATE TABLE %1$s (k int PRIMARY KEY, v int REFERENCES %1$s ON DELETE %2$s, note int) "
                        + (random.nextBoolean() ? parts : "")
                        + "; CREATE INDEX ON %1$s (v); CREATE TABLE %1$s_marks (k int PRIMARY KEY REFERENCES %1$s ON DELETE CASCADE)")
                .formatted(name, action));
        trial.sql(
                "CREATE TABLE orders.%1$s (k int PRIMARY KEY, v int); INSERT INTO orders.%1$s SELECT g, nullif(g / 2, 0) FROM generate_series(1, 40) g"
                        .formatted(name),
                "CREATE MATERIALIZED VIEW %1$s AS TABLE orders.%1$s".formatted(name),
                sink(name));
        awaitEqual(name);
        for (int round = 1; round <= SinkTrial.ROUNDS / 2; round++) {
            target("UPDATE %1$s SET note = k; INSERT INTO %1$s_marks SELECT k FROM %1$s ON CONFLICT DO NOTHING"
                    .formatted(name));
            SinkTrial.Absence absence = trial.leave(name, random);
            int first = 10_000 * round;
            int added = random.nextInt(3) == 0 ? 6000 : 3;
            String leaves = "%% 5 = %d".formatted(random.nextInt(5));
            boolean isRepaired = random.nextBoolean();
            System.out.printf("%s, round %d: %d rows, %s, repair %b%n", name, round, added, absence, isRepaired);
            if (isRepaired) {
                target("UPDATE freshet_progress SET frontier = NULL, stamp = 0 WHERE table_name = '" + name + "'");
            }
            // The orphans move to the first of a chain of new rows, each of which has the next as its parent.
            trial.sql("""
                    DELETE FROM orders.%1$s WHERE k %2$s; UPDATE orders.%1$s SET v = %3$d WHERE v %2$s;
                    INSERT INTO orders.%1$s SELECT g, nullif(g + 1, %4$d) FROM generate_series(%3$d, %4$d - 1) g""".formatted(name, leaves, first, first + added));
            trial.comeBack(name, absence, sink(name), () -> rowsOf(name));
            assertKeepsNotesBelow(first, name);
        }

        // A view that breaks the key must not set its action off.
        String parent = trial.sql("SELECT max(v) FROM orders." + name).getFirst();
        List<String> rows = rowsOf(name);
        trial.sql("DELETE FROM orders.%s WHERE k = %s".formatted(name, parent));
        trial.awaitReason(name, "foreign key");
        assertThat(rowsOf(name)).containsExactlyInAnyOrderElementsOf(rows);
        trial.sql("UPDATE orders.%s SET v = NULL WHERE v = %s".formatted(name, parent));
        awaitEqual(name);
        assertKeepsNotesBelow(10_000 * (SinkTrial.ROUNDS / 2), name);
    }

    private static void assertKeepsNotesBelow(int key, String name) throws SQLException {
        assertThat(target(
                        "SELECT k FROM %1$s t LEFT JOIN %1$s_marks m USING (k) WHERE k < %2$d AND (note IS NULL OR m.k IS NULL)"
                                .formatted(name, key)))
                .isEmpty();
    }

    @Test
    void movesRowsOutOfACascadeWhileOthersTradeAUniqueValue() throws Exception {
        target(
                "CREATE TABLE ranks (k int UNIQUE, v text UNIQUE, up int REFERENCES ranks (k) ON DELETE CASCADE, note int)");
        trial.sql(
                "CREATE TABLE orders.ranks (id int PRIMARY KEY, k int, v text, up int)",
                "INSERT INTO orders.ranks VALUES (1, 1, 'a', NULL), (2, 2, 'b', 1), (3, 3, 'c', 2), (4, NULL, 'd', 1)",
                "CREATE MATERIALIZED VIEW ranks AS SELECT k, v, up FROM orders.ranks",
                sink("ranks"));
        Callable<List<String>> rows = () -> target("SELECT to_json(r)::text FROM (SELECT k, v, up FROM ranks) r");
        trial.awaitEqual("ranks", rows);
        target("UPDATE ranks SET note = 1");
        trial.sql(
                "DELETE FROM orders.ranks WHERE k = 1; UPDATE orders.ranks SET up = nullif(up, 1), v = translate(v, 'bc', 'cb')");
        trial.awaitEqual("ranks", rows);
        trial.sql(
                "DELETE FROM orders.ranks WHERE k = 2; INSERT INTO orders.ranks VALUES (5, 5, 'c', NULL); UPDATE orders.ranks SET up = 5");
        trial.awaitEqual("ranks", rows);
        assertThat(target("SELECT v FROM ranks WHERE note = 1")).containsExactlyInAnyOrder("b", "d");
    }

    @Test
    void isNotBoundByItsRolesTimeouts() throws Exception {
        target("""
                CREATE ROLE hurried SUPERUSER LOGIN PASSWORD 'p'; CREATE TABLE hurried (k int, v text);
                CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1.5); RETURN NULL; END';
                CREATE TRIGGER dawdle AFTER INSERT ON hurried EXECUTE FUNCTION dawdle()""");
        for (String limit :
                target("SELECT name FROM pg_settings WHERE name ~ '^(statement|transaction|idle_session)_timeout'")) {
            target("ALTER ROLE hurried SET " + limit + " = '1s'");
        }
        trial.createView("hurried", 1);
        trial.sql(sink("hurried").replaceFirst("//.*@", "//hurried:p@"));
        awaitEqual("hurried");
    }

    @Test
    void refusesOthersEditsUntilItIsDropped() throws Exception {
        target("""
                CREATE TABLE depots (v text PRIMARY KEY); INSERT INTO depots VALUES ('v1'), ('v2'), ('v3'), ('unused');
                CREATE TABLE guarded (k int, v text REFERENCES depots ON DELETE SET NULL ON UPDATE CASCADE, own int) PARTITION BY RANGE (k);
                CREATE TABLE guarded_low PARTITION OF guarded FOR VALUES FROM (0) TO (9)""");
        createSink("guarded", 3);
        target("CREATE TABLE guarded_rest PARTITION OF guarded DEFAULT");
        trial.sql("ALTER SINK guarded STOP");
        for (String edit : List.of(
                "UPDATE guarded_low SET v = 'v2'",
                "INSERT INTO guarded_rest VALUES (10, 'v1')",
                "INSERT INTO guarded VALUES (1, 'v2') ON CONFLICT (k) DO UPDATE SET v = excluded.v",
                "MERGE INTO guarded USING depots d ON guarded.v = d.v WHEN MATCHED THEN DELETE",
                "DELETE FROM depots WHERE v = 'v1'",
                "UPDATE depots SET v = 'other' WHERE v = 'v1'",
                "SET session_replication_role = replica; DELETE FROM guarded_low")) {
            assertGuarded(edit);
        }
        target("UPDATE guarded SET own = 1, v = v; DELETE FROM depots WHERE v = 'unused'");
        assertThat(target("TRUNCATE guarded_low", "SELECT frontier FROM freshet_progress WHERE table_name = 'guarded'"))
                .containsOnlyNulls();
        trial.sql("DROP SINK guarded");
        assertThat(
                        target(
                                "SELECT tgname FROM pg_trigger WHERE tgrelid::regclass::text ~ '^guarded' AND NOT tgisinternal"))
                .isEmpty();
    }

    @Test
    void putsItsGuardBackAndEndsItThoughTheTableIsInUse() throws Exception {
        createSink("reguarded", 3);
        eventually(
                () -> target("ALTER TABLE reguarded DISABLE TRIGGER freshet_guard; DELETE FROM reguarded WHERE k = 1"));
        awaitEqual("reguarded");
        assertGuarded("DELETE FROM reguarded");
        try (Connection reader = server.connect()) {
            reader.setAutoCommit(false);
            reader.createStatement().execute("TABLE reguarded");
            trial.sql("DROP SINK reguarded");
            assertThat(target("DELETE FROM reguarded RETURNING k")).hasSize(3);
        }
    }

    @Test
    void needsTheRightToMakeTriggersButNotTheTable() throws Exception {
        target("""
                CREATE ROLE lodger LOGIN PASSWORD 'p'; CREATE SCHEMA let; GRANT ALL ON SCHEMA let TO lodger;
                CREATE TABLE let.lodged (k int PRIMARY KEY, v text); GRANT SELECT, INSERT, UPDATE, DELETE ON let.lodged TO lodger""");
        trial.createView("lodged", 2);
        String sink = sink("lodged").replaceFirst("//.*@", "//lodger:p@").replace("table '", "table 'let.");
        trial.assertRefused("55000", "needs TRIGGER", sink);
        target("GRANT TRIGGER ON let.lodged TO lodger");
        trial.sql(sink);
        trial.awaitEqual("lodged", () -> rowsOf("let.lodged"));
        assertGuarded("DELETE FROM let.lodged");
        trial.sql("DROP SINK lodged");
        assertThat(target("SELECT tgname FROM pg_trigger WHERE tgrelid = 'let.lodged'::regclass"))
                .isEmpty();
    }

    @Test
    void refusesAForeignKeyToOrFromAnotherSinksTable() throws Exception {
        target("""
                CREATE TABLE heads (k int PRIMARY KEY, v text); CREATE TABLE tails (k int, v text) PARTITION BY RANGE (k);
                CREATE TABLE all_tails PARTITION OF tails DEFAULT; ALTER TABLE all_tails ADD FOREIGN KEY (k) REFERENCES heads""");
        trial.createView("heads", 2);
        trial.createView("tails", 2);
        trial.assertRefused("55000", "foreign key to or from table public.heads", sink("heads") + ";" + sink("tails"));
        trial.sql(sink("heads"));
        awaitEqual("heads");
        trial.assertRefused("55000", "foreign key", sink("tails").replace("127.0.0.1", "localhost"));
        trial.sql("ALTER SINK heads STOP", sink("tails"));
        trial.assertRefused("55000", "foreign key to or from table public.tails", "ALTER SINK heads START");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"v; v", "k, v; v", "v; ARRAY[v]", "v; v::bpchar", "v; convert_to(v, 'UTF8')"})
    void takesAKeyThatIsTooLongForABTree(String key, String value) throws Exception {
        String name = "long_" + key.length() + value.length();
        String longKey = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 300) g)";
        trial.createView(name, 3);
        String sink = sink(name).replace("(k)", "(" + key + ")");
        trial.sql(
                "CREATE OR REPLACE MATERIALIZED VIEW %1$s AS SELECT k, %2$s AS v FROM orders.%1$s"
                        .formatted(name, value),
                sink);
        awaitEqual(name);
        for (String change : List.of(
                "INSERT INTO orders.%1$s VALUES (4, 4, %2$s), (5, 5, NULL)",
                "UPDATE orders.%1$s SET k = k + 1", "UPDATE orders.%1$s SET v = v || '.'")) {
            trial.sql(change.formatted(name, longKey));
            awaitEqual(name);
        }
        trial.sql("INSERT INTO orders.%1$s SELECT 6, k, v FROM orders.%1$s WHERE id = 4".formatted(name));
        trial.awaitReason(name, "several rows have");
        trial.sql("DROP SINK " + name, "DELETE FROM orders." + name + " WHERE id = 6", sink(name));
        awaitEqual(name);
        assertThat(target("SELECT 1 FROM pg_index WHERE indisunique AND indrelid = '" + name + "'::regclass"))
                .hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE", "DELETE FROM"})
    void refusesATableThatItsUserHasRefilled(String emptying) throws Exception {
        String name = "refilled_" + emptying.length();
        createSink(name, 3);
        trial.sql("ALTER SINK " + name + " STOP");
        target(forced(
                name, "%s %s; INSERT INTO %2$s VALUES (1, 'precious'), (42, 'precious')".formatted(emptying, name)));
        assertKeepsPrecious(name, "ALTER SINK " + name + " START");
        trial.sql("DROP SINK " + name);
        assertKeepsPrecious(name, sink(name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "START"})
    void keepsRowsThatWereLoadedWhileItsTableHadAnotherName(String state) throws Exception {
        String name = "aliased_" + state.length();
        createSink(name, 3);
        trial.sql("ALTER SINK " + name + " " + state);
        eventually(() -> target(
                "ALTER TABLE %1$s RENAME TO alias; TRUNCATE alias; INSERT INTO alias VALUES (1, 'precious'); ALTER TABLE alias RENAME TO %1$s"
                        .formatted(name)));
        if (state.equals("START")) {
            awaitHeldByPrecious(name);
        }
        assertKeepsPrecious(name, "ALTER SINK " + name + " START");
    }

    @Test
    void stopsAtATableThatIsReloadedPastItsGuard() throws Exception {
        createSink("reloaded", 3);
        eventually(() -> target(forced("reloaded", "TRUNCATE reloaded; INSERT INTO reloaded VALUES (1, 'precious')")));
        awaitHeldByPrecious("reloaded");
    }

    @Test
    void refusesAPartitionThatWasExchangedWhileItWasStopped() throws Exception {
        target(
                "CREATE TABLE exchanged (k int, v text) PARTITION BY RANGE (k); CREATE TABLE outgoing PARTITION OF exchanged DEFAULT",
                "CREATE TABLE incoming AS SELECT 1 AS k, 'precious' AS v");
        createSink("exchanged", 3);
        trial.sql("ALTER SINK exchanged STOP");
        target("DROP TABLE outgoing; ALTER TABLE exchanged ATTACH PARTITION incoming DEFAULT");
        assertKeepsPrecious("exchanged", "ALTER SINK exchanged START");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 120_000})
    void repairsRowsThatNoChangeMeets(int rows) throws Exception {
        String name = "edited_" + rows;
        createSink(name, rows);
        try (SinkTrial.Churn _ = trial.churn(name)) {
            target(forced(
                    name,
                    "UPDATE %1$s SET v = 'forged' WHERE k = 2; DELETE FROM %1$s WHERE k = 3; INSERT INTO %1$s VALUES (-1, 'forged')"
                            .formatted(name)));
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
        target(forced("beside", "INSERT INTO beside VALUES (-1, 'precious')"));
        awaitHeldByPrecious("beside");
        eventually(() -> target("""
                CREATE TABLE updates (statement text); CREATE FUNCTION note_update() RETURNS trigger LANGUAGE plpgsql AS
                  $$ BEGIN INSERT INTO updates VALUES (current_query()); RETURN NEW; END $$;
                CREATE TRIGGER note_update BEFORE UPDATE ON beside FOR EACH ROW EXECUTE FUNCTION note_update()"""));
        try (SinkTrial.Churn _ = trial.churn("beside")) {
            eventually(() -> assertThat(target("SELECT 1 FROM updates WHERE statement !~ 'freshet_stage'"))
                    .isNotEmpty());
        }
        eventually(() -> target(forced("beside", "DELETE FROM beside WHERE k = 2")));
        eventually(() -> assertThat(target("SELECT v FROM beside")).contains("v2", "precious"));
        assertThat(target("SELECT frontier FROM freshet_progress WHERE table_name = 'beside'"))
                .containsOnlyNulls();
        target("DELETE FROM beside WHERE k = -1");
        awaitEqual("beside");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "START"})
    void writesATableThatHasNoDigestOnlyOnceItIsAdopted(String state) throws Exception {
        String name = "earlier_" + state.length();
        target("CREATE TABLE " + name + " (k int, v text, own int)");
        createSink(name, 5);
        trial.sql("ALTER SINK " + name + " " + state);
        target(
                forced(name, "UPDATE %1$s SET own = k; INSERT INTO %1$s VALUES (-1, 'precious')".formatted(name)),
                "DELETE FROM freshet_digests WHERE table_name = '" + name + "'");
        trial.sql("DELETE FROM orders." + name + " WHERE k = 2");
        if (state.equals("START")) {
            trial.awaitReason(name, "ALTER SINK ... ADOPT");
        }
        assertKeepsPrecious(name, "ALTER SINK " + name + " START");
        trial.assertRefused("25001", "transaction block", "BEGIN", "ALTER SINK " + name + " ADOPT");
        trial.sql("ALTER SINK " + name + " ADOPT");
        awaitEqual(name);
        assertThat(target("SELECT own FROM " + name)).containsExactlyInAnyOrder("1", "3", "4", "5");
    }

    @Test
    void adoptsNoTableThatAnotherSinkWrites() throws Exception {
        createSink("contested", 2);
        target(forced("contested", "INSERT INTO contested VALUES (-1, 'precious')"));
        trial.sql(sink("contested").replace("SINK contested", "SINK rival") + " STOPPED");
        trial.assertRefused("42710", "already writes", "ALTER SINK rival ADOPT");
        awaitHeldByPrecious("contested");
    }

    @Test
    void keepsThePartitionThatIsAttachedInPlaceOfItsOwn() throws Exception {
        target(
                "CREATE TABLE archive (k int, v text); INSERT INTO archive VALUES (-1, 'precious')",
                "CREATE TABLE attached (k int, v text) PARTITION BY RANGE (k); CREATE TABLE recent PARTITION OF attached FOR VALUES FROM (0) TO (9)");
        createSink("attached", 3);
        eventually(() -> target("TRUNCATE recent; ALTER TABLE attached ATTACH PARTITION archive DEFAULT"));
        awaitHeldByPrecious("attached");
        trial.sql("DELETE FROM orders.attached WHERE k = 2", "DROP SINK attached");
        assertKeepsPrecious("attached", sink("attached"));
        target("ALTER TABLE attached DETACH PARTITION archive");
        trial.sql(sink("attached"));
        awaitEqual("attached");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP id", "ALTER id TYPE numeric(9, 2)", "DROP k, ADD k int", "RENAME id TO former"})
    void adoptsItsRowsAfterAChangeOfTheKeysColumns(String change) throws Exception {
        String name = "recut_" + change.length();
        trial.createView(name, 3);
        trial.sql(
                "CREATE MATERIALIZED VIEW wide_%1$s AS TABLE orders.%1$s".formatted(name),
                sink(name).replace("FROM ", "FROM wide_").replace("(k)", "(id, k)"));
        awaitEqual(name);
        trial.sql("DROP SINK " + name, "DELETE FROM orders." + name + " WHERE k = 3");
        target("ALTER TABLE " + name + " " + change);
        createAndAdopt(name);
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
                "ALTER TABLE " + name + " " + change);
        assertKeepsPrecious(name, sink(name));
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
                "ALTER TABLE " + name + " DROP k, ADD k " + column);
        trial.assertRefused("55000", NO_RECORDS, sink(name));
        assertThat(target("SELECT own FROM " + name)).contains("precious");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP k, ADD k bigint DEFAULT 3, ADD UNIQUE (k, own)",
                "DROP k, ADD k bigint DEFAULT 3; UPDATE %s SET k = right(v, 1)::int WHERE own IS NULL",
                "DROP k, ADD k bigserial PRIMARY KEY",
                "ALTER k TYPE bigint USING abs(k)",
                "ALTER k TYPE int USING abs(k)"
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
        assertKeepsPrecious(name, sink(name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOP", "START"})
    void deletesNothingOnceItsKeysColumnIsRewrittenToTheSameType(String state) throws Exception {
        String name = "rewritten_" + state.length();
        createSink(name, 3);
        trial.sql("ALTER SINK " + name + " " + state);
        eventually(() ->
                target("ALTER TABLE " + name + " ALTER k TYPE int USING 4 - k, ALTER v TYPE text USING 'precious'"));
        trial.sql("DELETE FROM orders." + name + " WHERE k = 3");
        if (state.equals("START")) {
            awaitHeldByPrecious(name);
        }
        assertKeepsPrecious(name, "ALTER SINK " + name + " START");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE %1$s ADD n bigint; UPDATE %1$s SET n = k; ALTER TABLE %1$s DROP k; ALTER TABLE %1$s RENAME n TO k",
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
                List.of(
                        columns
                                + ", UNIQUE (k), up int REFERENCES unfit (k)); CREATE RULE told AS ON DELETE TO unfit DO ALSO NOTIFY told",
                        "both a rule"),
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
