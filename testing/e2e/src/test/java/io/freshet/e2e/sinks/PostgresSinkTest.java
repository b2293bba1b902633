package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.ReservedPorts;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class PostgresSinkTest {
    private static SinkTrial trial;
    private static PostgresServer server;

    @BeforeAll
    static void start() throws SQLException {
        server = PostgresServer.start();
        trial = new SinkTrial(TestCluster.shared());
        target(
                "CREATE TABLE audit (tab text, op text)",
                "CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (TG_TABLE_NAME, TG_OP); RETURN NULL; END'");
    }

    @AfterAll
    static void stop() throws SQLException {
        trial.dropSinks();
        server.close();
    }

    private static List<String> target(String... statements) throws SQLException {
        return SinkTrial.run(server.connect(), statements);
    }

    private static String sink(String name, String view, String table, String key) {
        return "CREATE SINK %s FROM %s INTO POSTGRES (url '%s', table '%s', key (%s))"
                .formatted(name, view, server.url("postgres"), table, key);
    }

    private static void createSink(String name, int rows) throws Exception {
        trial.createView(name, rows);
        trial.sql(sink(name, name, name, "k"));
        awaitEqual(name);
    }

    private static void awaitEqual(String name) throws Exception {
        awaitEqual(name, name, 1);
    }

    private static void awaitEqual(String view, String table, int gateway) throws Exception {
        String rows = "SELECT to_json(r)::text FROM %s r ORDER BY 1";
        eventually(() -> assertThat(target(rows.formatted(table)))
                .as(
                        "%s",
                        SinkTrial.run(
                                trial.cluster().connect(gateway),
                                "SELECT name || ': ' || waiting_for FROM freshet.sinks WHERE waiting_for IS NOT NULL"))
                .isEqualTo(SinkTrial.run(
                        trial.cluster().connect(gateway), "REFRESH MATERIALIZED VIEW " + view, rows.formatted(view))));
    }

    private static void audit(String table) throws SQLException {
        target("CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON " + table
                + " FOR EACH ROW EXECUTE FUNCTION note()");
    }

    private static List<String> audited(String table) throws SQLException {
        return target("SELECT op FROM audit WHERE tab = '" + table + "' ORDER BY 1");
    }

    @Test
    void writesEachKeyOnceAndAnUpdateAsAnUpdate() throws Exception {
        createSink("netted", 100);
        audit("netted");
        trial.sql(
                "BEGIN; UPDATE orders.netted SET k = 3 - k WHERE id <= 2; DELETE FROM orders.netted WHERE id IN (3, 4); INSERT INTO orders.netted VALUES (200, 3, 'again'), (201, NULL, 'no key'); COMMIT");
        awaitEqual("netted");
        assertThat(audited("netted")).containsExactly("DELETE", "INSERT", "UPDATE", "UPDATE", "UPDATE");
        trial.sql("UPDATE orders.netted SET v = 'still none' WHERE id = 201");
        awaitEqual("netted");
        trial.sql("DELETE FROM orders.netted WHERE id = 201");
        awaitEqual("netted");
        assertThat(audited("netted")).hasSize(7);
    }

    @Test
    void keepsNamesAndValuesAsTheyAre() throws Exception {
        String values = """
                E'a\\tb\\n\\\\N\\r''); DROP TABLE audit; -- "é" ?', 1.50, 'NaN', '2024-02-29 23:59:59.999999+05', '-1 month 2 days -03:00:01', '{"a": [1, null]}',
                '\\x00ff5c', ARRAY['NULL', NULL, 'a,"b'], 'ab', 'infinity', true""";
        trial.sql(
                "CREATE TABLE orders.odd (id numeric PRIMARY KEY, \"t\"\"?; --\" text, s numeric, f float8, at timestamptz, span interval, j json, b bytea, a text[], c char(4), d date, t boolean)",
                "INSERT INTO orders.odd VALUES (1.0, " + values + ")",
                "CREATE MATERIALIZED VIEW odd AS SELECT * FROM orders.odd",
                sink("odd", "odd", "o\"dd''; {x} ?", "id, \"t\"\"?; --\", a"));
        String table = "\"o\"\"dd'; {x} ?\"";
        awaitEqual("odd", table, 1);
        trial.sql(
                "INSERT INTO orders.odd VALUES (2, " + values + ")",
                "INSERT INTO orders.odd (id) VALUES (3)",
                "UPDATE orders.odd SET id = 1.000, s = 1.5 WHERE id = 1");
        awaitEqual("odd", table, 1);
        // A column of another type makes the load use COPY's text format.
        target("CREATE TABLE odd_text (LIKE " + table + ")", "ALTER TABLE odd_text ALTER c TYPE text");
        trial.sql(sink("odd_text", "odd", "odd_text", "id"));
        awaitEqual("odd", "odd_text", 1);
        trial.sql(
                "DROP SINK odd",
                "UPDATE orders.odd SET s = 1.500",
                sink("odd", "odd", table.replace("'", "''"), "id, \"t\"\"?; --\", a"));
        awaitEqual("odd", table, 1);
    }

    @Test
    void holdsWhileAKeyIsRepeated() throws Exception {
        createSink("twice", 10);
        trial.sql("INSERT INTO orders.twice VALUES (11, 7, 'other'), (12, 12, 'held back')");
        trial.awaitReason("twice", "several rows have (k)=(7)");
        assertThat(target("SELECT count(*) FROM twice")).containsExactly("10");
        String reason = "SELECT waiting_for FROM freshet.sinks WHERE name = 'twice'";
        trial.sql("CREATE ROLE watcher IN ROLE pg_monitor");
        assertThat(trial.sql("SET ROLE watcher", reason)).containsExactly("its key to be unique: [hidden]");
        assertThat(trial.sql("GRANT SELECT ON twice TO watcher", "SET ROLE watcher", reason))
                .containsExactly("its key to be unique: several rows have (k)=(7)");
        trial.sql(sink("twice_new", "twice", "twice_new", "k"));
        trial.awaitReason("twice_new", "several rows have (k)=(7)");
        assertThat(target("SELECT count(*) FROM twice_new")).containsExactly("0");
        trial.sql("DROP SINK twice", sink("twice", "twice", "twice", "k"));
        trial.awaitReason("twice", "several rows have (k)=(7)");
        assertThat(target("SELECT count(*) FROM twice")).containsExactly("10");
        trial.sql("DELETE FROM orders.twice WHERE id = 7");
        awaitEqual("twice");
        awaitEqual("twice", "twice_new", 1);
        trial.awaitCurrent("twice");
    }

    @Test
    void waitsForARowThatTheTableOrTheViewRefuses() throws Exception {
        target("CREATE TABLE picky (note text DEFAULT 'own', v varchar(5), k bigint PRIMARY KEY)");
        trial.createView("picky", 3);
        trial.sql(
                "CREATE OR REPLACE MATERIALIZED VIEW picky AS SELECT k * k / k AS k, v FROM orders.picky",
                sink("picky", "picky", "picky", "k"));
        String shown = "(SELECT k, v FROM picky WHERE note = 'own')";
        awaitEqual("picky", shown, 1);
        trial.sql("UPDATE orders.picky SET v = 'too long' WHERE id = 1");
        trial.awaitReason("picky", "value too long");
        trial.sql("UPDATE orders.picky SET v = 'fits', k = 0 WHERE id = 1");
        trial.awaitReason("picky", "division by zero");
        trial.sql("UPDATE orders.picky SET k = 9 WHERE id = 1");
        awaitEqual("picky", shown, 1);
    }

    @Test
    void repairsATableThatWasChangedUnderIt() throws Exception {
        createSink("meddled", 10);
        meddle("DELETE FROM meddled WHERE k IN (1, 2)");
        trial.sql("UPDATE orders.meddled SET v = 'new' WHERE id = 1");
        awaitEqual("meddled");
        meddle("INSERT INTO meddled VALUES (11, 'stray'), (12, 'stray')");
        trial.sql("INSERT INTO orders.meddled VALUES (11, 11, 'own')");
        trial.awaitReason("meddled", "(\"k\")=(12)");
        eventually(() -> assertThat(target("SELECT v FROM meddled WHERE k > 10 ORDER BY k"))
                .containsExactly("own", "stray"));
        assertThat(target("SELECT frontier FROM freshet_progress WHERE table_name = 'meddled'"))
                .containsOnlyNulls();
        trial.sql("INSERT INTO orders.meddled VALUES (12, 12, 'own')");
        awaitEqual("meddled");
        target("TRUNCATE meddled");
        awaitEqual("meddled");
        target("DROP TABLE meddled");
        awaitEqual("meddled");
        meddle("DELETE FROM meddled WHERE k = 3");
        awaitEqual("meddled");
        target("VACUUM FULL meddled");
        trial.sql("DELETE FROM orders.meddled WHERE id = 4");
        awaitEqual("meddled");
    }

    private static void meddle(String edit) throws SQLException {
        target(SinkTrial.forced("meddled", edit));
    }

    @Test
    void leavesAloneAnotherTableThatTakesItsTablesName() throws Exception {
        createSink("swapped", 2);
        target("ALTER TABLE swapped RENAME TO aside; CREATE TABLE swapped AS SELECT 1 AS k, 'precious' AS v");
        trial.sql("UPDATE orders.swapped SET v = 'later'");
        trial.awaitReason("swapped", "rows that no sink wrote");
        trial.assertRefused(
                "55000", "rows that no sink wrote", "DROP SINK swapped", sink("swapped", "swapped", "swapped", "k"));
        assertThat(target("SELECT v FROM swapped")).containsExactly("precious");
    }

    @Test
    void saysThatItsTargetIsDownAndRepairsLostCommits() throws Exception {
        createSink("lossy", 10);
        server.stop("fast");
        server.saveFiles();
        server.startAgain();
        trial.sql("UPDATE orders.lossy SET v = 'lost' WHERE id < 4");
        awaitEqual("lossy");
        server.stop("immediate");
        try {
            trial.awaitReason("lossy", "its target");
            server.restoreFiles();
        } finally {
            server.startAgain();
        }
        awaitEqual("lossy");
    }

    @Test
    void aSuccessorEndsThePausedHoldersTransaction() throws Exception {
        createSink("paused", 10);
        int holder = trial.holderOf("paused");
        try (Connection lock = server.connect()) {
            lock.setAutoCommit(false);
            lock.createStatement().execute("LOCK paused IN SHARE MODE");
            trial.sql("UPDATE orders.paused SET v = 'first'");
            server.await("EXISTS (SELECT FROM pg_locks WHERE relation = 'paused'::regclass AND NOT granted)");
            trial.cluster().pause("gateway-" + holder);
        }
        try {
            SinkTrial.run(trial.cluster().connect(3 - holder), "UPDATE orders.paused SET v = 'second'");
            awaitEqual("paused", "paused", 3 - holder);
        } finally {
            trial.cluster().resume("gateway-" + holder);
        }
        eventually(() -> trial.sql("UPDATE orders.paused SET v = 'third' WHERE id = 1"));
        awaitEqual("paused");
    }

    @Test
    void aSinkThatIsDroppedDuringItsLoadLeavesNothingStaged() throws Exception {
        trial.createView("halfway", 10);
        target("CREATE SCHEMA apart", "CREATE TABLE apart.halfway (k int PRIMARY KEY, v text)");
        String staged = "SELECT count(*) FROM pg_tables WHERE schemaname = 'apart' AND tablename LIKE 'freshet_stage%'";
        try (Connection lock = server.connect()) {
            lock.setAutoCommit(false);
            lock.createStatement().execute("LOCK apart.halfway IN SHARE MODE");
            trial.sql(sink("halfway", "halfway", "apart.halfway", "k"));
            eventually(() -> assertThat(target(staged)).containsExactly("1"));
            trial.sql("DROP SINK halfway");
            eventually(() -> assertThat(target(staged)).containsExactly("0"));
        }
    }

    @Test
    void followsItsViewAndKeepsItFromBeingDropped() throws Exception {
        createSink("moving", 10);
        audit("moving");
        trial.sql(
                "ALTER MATERIALIZED VIEW moving RENAME TO moved",
                "CREATE OR REPLACE MATERIALIZED VIEW moved AS SELECT k, v FROM orders.moving WHERE k > 1");
        awaitEqual("moved", "moving", 1);
        trial.assertRefused("2BP01", "sink moving depends", "DROP MATERIALIZED VIEW moved");
        trial.assertRefused(
                "2BP01",
                "sink moving depends",
                "CREATE OR REPLACE MATERIALIZED VIEW moved AS SELECT k, v, id FROM orders.moving");
        trial.sql("ALTER SINK moving STOP");
        trial.awaitReason("moving", "it is stopped");
        trial.sql("UPDATE orders.moving SET v = 'later' WHERE id = 2", "ALTER SINK moving START");
        awaitEqual("moved", "moving", 1);
        trial.sql(
                "DROP SINK moving",
                "INSERT INTO orders.moving VALUES (11, 11, 'new')",
                sink("moving", "moved", "moving", "k"));
        awaitEqual("moved", "moving", 1);
        assertThat(audited("moving")).containsExactly("DELETE", "INSERT", "UPDATE");
        assertThat(trial.sql("DROP TABLE orders.moving CASCADE", "SELECT name FROM freshet.sinks"))
                .doesNotContain("moving");
    }

    @Test
    void refusesWhatCannotWork() throws Exception {
        createSink("taken", 1);
        target(
                "CREATE TABLE theirs AS SELECT 1 AS k, 'precious' AS v",
                "CREATE TABLE rounding (k real, v text)",
                "CREATE TABLE narrow (k int)");
        trial.assertRefused("55000", "rows that no sink wrote", sink("bad", "taken", "theirs", "k"));
        trial.assertRefused("55000", "can't hold every integer", sink("bad", "taken", "rounding", "k"));
        trial.assertRefused("55000", "no column \"v\"", sink("bad", "taken", "narrow", "k"));
        trial.assertRefused("42710", "sink \"taken\" already writes", sink("bad", "taken", "public.taken", "k"));
        trial.assertRefused("42710", "already exists", sink("taken", "taken", "other", "k"));
        trial.assertRefused("42703", "named in key", sink("bad", "taken", "other", "id"));
        trial.assertRefused("42809", "not a materialized view", sink("bad", "orders.taken", "other", "k"));
        trial.assertRefused(
                "42601", "\"key\" must be given", "CREATE SINK bad FROM taken INTO POSTGRES (url '', table '')");
        trial.assertRefused(
                "08006",
                "refused",
                sink("bad", "taken", "other", "k")
                        .replace(":" + server.port() + "/", ":" + ReservedPorts.next() + "/"));
        trial.assertRefused("42704", "does not exist", "DROP SINK IF EXISTS bad", "DROP SINK bad");
        assertThat(target("SELECT v FROM theirs")).containsExactly("precious");
    }

    @Test
    void isOnlyForSuperusersAndShowsNoPassword() throws Exception {
        createSink("secret", 1);
        trial.sql("CREATE ROLE clerk");
        trial.assertRefused("42501", "superuser", "SET ROLE clerk", sink("bad", "secret", "other", "k"));
        trial.assertRefused("42501", "superuser", "SET ROLE clerk", "ALTER SINK secret STOP");
        trial.assertRefused("42501", "owner", "SET ROLE clerk", "DROP SINK secret");
        assertThat(trial.sql("SET ROLE clerk", "SELECT name FROM freshet.sinks"))
                .isEmpty();
        assertThat(trial.sql("GRANT SELECT ON secret TO clerk", "SET ROLE clerk", "SELECT target FROM freshet.sinks"))
                .containsExactly("[hidden]");
        assertThat(trial.sql("SELECT statement FROM freshet.definitions WHERE statement LIKE 'CREATE SINK secret %'"))
                .containsExactly(
                        "CREATE SINK secret FROM public.secret INTO POSTGRES (url 'postgres://postgres@127.0.0.1:"
                                + server.port() + "/postgres', table 'public.secret', key (k));");
    }
}
