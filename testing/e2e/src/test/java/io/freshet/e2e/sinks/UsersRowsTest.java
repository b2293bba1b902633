package io.freshet.e2e.sinks;

import static io.freshet.e2e.sinks.SinkTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresServer;
import io.freshet.servers.Relay;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a sink's table has of its user's stays, and its readers get the rows of the frontier that they read. */
class UsersRowsTest {
    private static SinkTrial trial;
    private static PostgresServer server;

    @BeforeAll
    static void start() throws SQLException {
        server = PostgresServer.start("wal_level = logical");
        trial = new SinkTrial(TestCluster.shared());
        target(
                "CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions",
                "CREATE COLLATION blind (provider = icu, locale = 'und-u-ks-level2', deterministic = false)");
    }

    @AfterEach
    void dropSinks() throws SQLException {
        trial.dropSinks();
    }

    @AfterAll
    static void stop() {
        server.close();
    }

    private static List<String> target(String... statements) throws SQLException {
        return SinkTrial.run(server.connect(), statements);
    }

    private static String sink(String name, String key) {
        return "CREATE SINK %1$s FROM %1$s INTO POSTGRES (url '%2$s', table '%1$s', key (%3$s))"
                .formatted(name, server.url("postgres"), key);
    }

    private static void awaitEqual(String name) throws Exception {
        trial.awaitEqual(name, () -> target("SELECT to_json(r)::text FROM (SELECT k, v FROM " + name + ") r"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cased | citext | extensions.citext | 9 | CREATE TABLE marks (v extensions.citext REFERENCES cased (v) ON DELETE CASCADE)",
                "cased_many | citext | extensions.citext | 6000 | SELECT 1",
                "cased_blind | text | text COLLATE blind | 9 | SELECT 1",
                "cased_ruled | text | text COLLATE blind | 9 | CREATE RULE told AS ON UPDATE TO cased_ruled DO ALSO NOTIFY told"
            })
    void aKeyThatOnlyChangesItsSpellingIsUpdated(String name, String viewType, String type, int rows, String more)
            throws Exception {
        target("CREATE TABLE %s (k int, v %s UNIQUE, own int)".formatted(name, type), more);
        trial.createView(name, rows);
        trial.sql(
                "CREATE OR REPLACE MATERIALIZED VIEW %1$s AS SELECT k, v::%2$s FROM orders.%1$s"
                        .formatted(name, viewType),
                sink(name, "v"));
        awaitEqual(name);
        target("UPDATE " + name + " SET own = k");
        trial.sql("""
                UPDATE orders.%1$s SET v = CASE k WHEN 1 THEN 'other' WHEN 2 THEN NULL WHEN 3 THEN v ELSE upper(v) END;
                DELETE FROM orders.%1$s WHERE k = 4""".formatted(name));
        awaitEqual(name);
        trial.sql("UPDATE orders." + name + " SET v = lower(v) WHERE k = 5");
        awaitEqual(name);
        assertThat(target("SELECT k FROM " + name + " WHERE own IS DISTINCT FROM k ORDER BY 1"))
                .containsExactly("1", "2");
    }

    @ParameterizedTest
    @CsvSource({"routes, md5(n::text)::uuid", "chains, n * 2654435761"})
    void aKeyMayHoldALongArray(String name, String element) throws Exception {
        trial.createView(name, 2000);
        trial.sql(
                "CREATE OR REPLACE MATERIALIZED VIEW %1$s AS SELECT least(n, 2) AS k, array_agg(%2$s ORDER BY n) AS v FROM orders.%1$s t(n) GROUP BY 1"
                        .formatted(name, element),
                sink(name, "k, v"));
        awaitEqual(name);
        trial.sql("DELETE FROM orders." + name + " WHERE id = 7");
        awaitEqual(name);
    }

    @Test
    void anAdoptionThatFailsLeavesTheRowsTheUsers() throws Exception {
        target("CREATE TABLE invoices AS SELECT k, 'precious' AS v FROM generate_series(1, 9) k");
        trial.createView("invoices", 1);
        trial.sql(sink("invoices", "k") + " STOPPED");
        try (Connection user = server.connect()) {
            user.createStatement().execute("BEGIN; LOCK invoices IN ROW EXCLUSIVE MODE");
            trial.assertRefused("57014", "timeout", "SET statement_timeout = '2s'", "ALTER SINK invoices ADOPT");
        }
        server.await("NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet sink')");
        trial.assertRefused("55000", "rows that no sink wrote", "ALTER SINK invoices START");
        trial.sql("ALTER SINK invoices ADOPT");
        awaitEqual("invoices");

        // Nor does one that succeeded count twice.
        eventually(() ->
                target(SinkTrial.forced("invoices", "TRUNCATE invoices; INSERT INTO invoices VALUES (1, 'precious')")
                        + "; DELETE FROM freshet_progress WHERE table_name = 'invoices'"));
        trial.awaitReason("invoices", "rows that no sink wrote");
        assertThat(target("SELECT v FROM invoices")).containsExactly("precious");
    }

    @Test
    void aColumnChangesItsTypeOnlyOnceNoReaderHasTheFrontier() throws Exception {
        target("""
                CREATE TABLE counted (k int PRIMARY KEY, v int); INSERT INTO counted VALUES (1, 1), (2, 2);
                CREATE PUBLICATION counted FOR TABLE counted""");
        trial.sql(
                "CREATE SOURCE counts FROM POSTGRES (primary '" + server.url("postgres") + "', publication 'counted')",
                "CREATE MATERIALIZED VIEW retyped AS TABLE counts.counted",
                sink("retyped", "k"));
        try {
            awaitEqual("retyped");
            try (Connection report = server.connect()) {
                report.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE freshet_progress");
                target("ALTER TABLE counted ALTER v TYPE bigint");
                trial.awaitReason("retyped", "once the open transactions have ended");
                assertThat(SinkTrial.run(report, "SELECT count(*) FROM retyped"))
                        .containsExactly("2");
            }
            awaitEqual("retyped");

            // This one begins once the sink has waited, and before the table is rewritten.
            target(
                    "ALTER TABLE retyped ADD own text, ADD made int GENERATED ALWAYS AS (1) STORED",
                    "UPDATE retyped SET own = repeat(E'\\t\\n', 2000000)");
            awaitEqual("retyped");
            try (Connection report = server.connect()) {
                try (Connection reader = server.connect()) {
                    reader.createStatement().execute("BEGIN; LOCK retyped IN ACCESS SHARE MODE");
                    target("ALTER TABLE counted ALTER v TYPE float8");
                    server.await("EXISTS (SELECT FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted)");
                    report.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                }
                assertThat(SinkTrial.run(report, "SELECT count(*) FROM retyped WHERE length(own) = 4000000"))
                        .containsExactly("2");
            }

            target("ALTER TABLE retyped ADD CHECK (own = '' OR v IS NULL OR k > 1) NOT VALID");
            target("ALTER TABLE counted ALTER k TYPE bigint");
            awaitRetyped("bigint");
            target(
                    "ALTER TABLE retyped DROP CONSTRAINT retyped_check",
                    "ALTER TABLE counted ALTER v TYPE numeric USING v + 0.5");
            eventually(() -> assertThat(target("SELECT pg_typeof(v) || ' ' || v FROM retyped ORDER BY k"))
                    .containsExactly("numeric 1.5", "numeric 2.5"));
            target("ALTER TABLE counted ALTER v TYPE boolean USING v > 2");
            eventually(
                    () -> assertThat(target("SELECT v FROM retyped ORDER BY k")).containsExactly("f", "t"));

            target("ALTER TABLE counted ALTER k TYPE uuid USING md5(k::text)::uuid");
            trial.awaitReason("retyped", "can't hold every uuid");
            assertThat(target("SELECT count(own) FROM retyped")).containsExactly("2");
            eventually(() -> target("ALTER TABLE retyped DROP own"));
            awaitRetyped("uuid");
        } finally {
            trial.sql("DROP SOURCE counts CASCADE");
        }
    }

    private static void awaitRetyped(String key) throws Exception {
        eventually(() ->
                assertThat(target("SELECT pg_typeof(k)::text FROM retyped")).containsExactly(key, key));
        awaitEqual("retyped");
        assertThat(target("SELECT (k, v)::text FROM retyped ORDER BY k"))
                .isEqualTo(target("SELECT (k, v)::text FROM counted ORDER BY k"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        referred | SELECT 1                | CREATE TABLE @_marks (k int CONSTRAINT up REFERENCES @ (k) ON DELETE CASCADE); INSERT INTO @_marks VALUES (1); COMMENT ON CONSTRAINT up ON @_marks IS 'mine'
        watched  | SELECT 1                | CREATE TRIGGER told AFTER TRUNCATE ON @ EXECUTE FUNCTION @_tell(); CREATE TRIGGER each_row AFTER INSERT ON @ FOR EACH ROW EXECUTE FUNCTION @_tell(); ALTER TABLE @ ENABLE ALWAYS TRIGGER told; CREATE RULE r AS ON DELETE TO @ DO ALSO NOTIFY told
        parted   | PARTITION BY LIST (k)   | CREATE TRIGGER told AFTER INSERT ON @ FOR EACH ROW EXECUTE FUNCTION @_tell()
        """)
    void aReaderThatBeginsDuringARetypingFindsTheRows(String name, String parts, String observer) throws Exception {
        target("""
                CREATE TABLE @_up (k int PRIMARY KEY, v int); INSERT INTO @_up VALUES (1, 1), (2, 2); CREATE PUBLICATION @ FOR TABLE @_up;
                CREATE TABLE @_told (n int);
                CREATE FUNCTION @_tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.@_told VALUES (1); RETURN NULL; END'""".replace("@", name));
        if (parts.startsWith("PARTITION")) {
            target(("CREATE TABLE @ (k int, v int) " + parts + "; ALTER TABLE @ REPLICA IDENTITY FULL;"
                            + " CREATE TABLE @_1 PARTITION OF @ FOR VALUES IN (1); CREATE TABLE @_2 PARTITION OF @ DEFAULT")
                    .replace("@", name));
        }
        trial.sql(
                "CREATE SOURCE %1$s_s FROM POSTGRES (primary '%2$s', publication '%1$s')"
                        .formatted(name, server.url("postgres")),
                "CREATE MATERIALIZED VIEW %1$s AS TABLE %1$s_s.%1$s_up".formatted(name),
                sink(name, "k"));
        try {
            awaitEqual(name);
            target(observer.replace("@", name));
            String observers = """
                    SELECT concat(pg_get_constraintdef(oid), obj_description(oid)) FROM pg_constraint WHERE confrelid = '@'::regclass
                    UNION ALL SELECT concat(tgrelid::regclass, tgenabled) FROM pg_trigger WHERE tgfoid = '@_tell'::regproc
                    UNION ALL SELECT count(*)::text FROM @_told ORDER BY 1""".replace("@", name);
            List<String> before = target(observers);
            try (Connection report = server.connect()) {
                try (Connection reader = server.connect()) {
                    reader.createStatement().execute("BEGIN; LOCK " + name + " IN ACCESS SHARE MODE");
                    target("ALTER TABLE " + name + "_up ALTER v TYPE bigint");
                    server.await("EXISTS (SELECT FROM pg_locks WHERE mode = 'AccessExclusiveLock' AND NOT granted)");
                    report.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
                }
                assertThat(SinkTrial.run(report, "SELECT pg_typeof(v)::text FROM " + name))
                        .containsExactly("bigint", "bigint");
            }
            awaitEqual(name);
            assertThat(target(observers)).isEqualTo(before);
        } finally {
            trial.sql("DROP SOURCE " + name + "_s CASCADE");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
        padded  | text      | concat('00', n)                                 | bigint USING k::bigint                           | false
        renamed | text      | concat('no. ', n)                              | bigint USING substr(k, 5)::bigint                | true
        hourly  | timestamp | date '2026-01-01' + n * interval '1 hour'      | timestamptz USING k AT TIME ZONE 'Etc/GMT-1'     | true
        """)
    void aKeyThatGetsAnotherTypeKeepsTheUsersColumns(String name, String type, String key, String change, boolean waits)
            throws Exception {
        target(
                "CREATE TABLE %1$s_up (k %2$s PRIMARY KEY, v int); INSERT INTO %1$s_up SELECT %3$s, n FROM generate_series(1, 3) n; CREATE PUBLICATION %1$s FOR TABLE %1$s_up"
                        .formatted(name, type, key));
        trial.sql(
                "CREATE SOURCE %1$s_s FROM POSTGRES (primary '%2$s', publication '%1$s')"
                        .formatted(name, server.url("postgres")),
                "CREATE MATERIALIZED VIEW %1$s AS TABLE %1$s_s.%1$s_up".formatted(name),
                sink(name, "k"));
        try {
            eventually(() -> assertThat(target("SELECT v FROM " + name)).hasSize(3));
            target(
                    "ALTER TABLE %1$s ADD own int; UPDATE %1$s SET own = v".formatted(name),
                    "ALTER TABLE " + name + "_up ALTER k TYPE " + change);
            if (waits) {
                trial.awaitReason(name, "lacks some of its keys");
            } else {
                eventually(() -> assertThat(target("SELECT k FROM " + name + " ORDER BY k"))
                        .containsExactly("1", "2", "3"));
                awaitEqual(name);
            }
            assertThat(target("SELECT own FROM " + name + " WHERE own = v")).hasSize(3);
        } finally {
            trial.sql("DROP SOURCE " + name + "_s CASCADE");
        }
    }

    @Test
    void rowsThatWereStoredPastTheTriggerAreKeptWhenTheyAreUndone() throws Exception {
        trial.createView("forced", 3);
        trial.sql(sink("forced", "k"));
        awaitEqual("forced");
        eventually(() -> target(SinkTrial.forced("forced", "UPDATE forced SET v = 'precious' WHERE k = 2")));
        awaitEqual("forced");

        List<String> kept = target(
                "SELECT relname FROM pg_class WHERE obj_description(oid) LIKE 'Rows that a sink undid in %forced%'");
        assertThat(kept).hasSize(1);
        assertThat(target("SELECT (was::forced).v FROM " + kept.getFirst())).containsExactly("precious");
    }

    @Test
    void aQuietSinkFollowsItsAddressToAnotherPrimary() throws Exception {
        try (PostgresServer heir = server.startStandby("heir");
                Relay balancer = new Relay(server.port())) {
            trial.createView("quiet", 2);
            trial.sql(sink("quiet", "k").replace(":" + server.port() + "/", ":" + balancer.port() + "/"));
            awaitEqual("quiet");
            heir.await("to_regclass('quiet') IS NOT NULL");
            heir.promote();
            trial.sql("DELETE FROM orders.quiet WHERE k = 1");
            awaitEqual("quiet");
            balancer.leadTo(heir::port);
            heir.await("(SELECT array_agg(k) = '{2}' FROM quiet)");
            trial.dropSinks();
        }
    }
}
