package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What PostgreSQL's tables hold, and what is done to them, arrives. */
class PostgresTablesTest {
    private static final String ALL = "SELECT * FROM $.t";
    /** Too long and too random to stay in its row. */
    private static final String TOASTED = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, %d) i)";

    private static Following start(String name, String... statements) {
        return Following.start(name, Following.shared(0), statements);
    }

    @Test
    void aPreparedStatementKeepsItsParametersTypesWhenAColumnIsWidened() throws SQLException {
        try (Following source = Following.start(
                        "widened_key",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY, name text); INSERT INTO t VALUES (1, 'a')");
                Connection session = Following.freshet().connect(1)) {
            source.read("TABLE widened_key.t");
            Following.rows(
                    session,
                    "PREPARE named AS SELECT name FROM widened_key.t WHERE id = $1 AND name <> $2",
                    "PREPARE whole AS SELECT * FROM widened_key.t WHERE id = $1");
            source.write("ALTER TABLE t ALTER id TYPE bigint");
            source.read("TABLE widened_key.t");

            assertThat(Following.rows(session, "EXECUTE named(1, 'b')")).containsExactly("a");
            assertThatThrownBy(() -> Following.rows(session, "EXECUTE whole(1)"))
                    .hasMessageContaining("must not change result type");
        }
    }

    @Test
    void everyCommonTypeArrivesAlikeBySnapshotAndByDecoding() {
        String values = """
                true, -32768, 2147483647, -9223372036854775808, 1.50, 'NaN', 1e-30, 0.1, E'tab\\t line\\n \\\\N é', 'v', 'c',
                '0044-03-15 BC', '23:59:59.999999', 'infinity', '1800-01-01 00:00:00+05', '1 year -2 days 3.5 s', gen_random_uuid(),
                '\\x005c0a', '{"a":  1}', '{"b": [1, 2.0]}', '{1,NULL}', '{"a,b",""}', 'sad', '{ok}', 7, '10.0.0.0/8', '[1,5)', B'101'""";
        try (Following source = start(
                "types",
                "CREATE TYPE mood AS ENUM ('sad', 'ok')",
                "CREATE DOMAIN price AS numeric(6, 2)",
                """
                CREATE TABLE t (id int PRIMARY KEY, a bool, b int2, c int4, d int8, e numeric(8, 2), f numeric, g float4, h float8, i text,
                    j varchar(5), k char(3), l date, m time, n timestamp, o timestamptz, p interval, q uuid, r bytea, s json, u jsonb,
                    v int[], w text[], x mood, y mood[], z price, aa inet, ab int4range, ac varbit)""",
                "INSERT INTO t VALUES (1, " + values + ")",
                "INSERT INTO t (id) VALUES (2)")) {
            source.createView("types_v", ALL);
            source.assertSame("types_v", ALL);
            source.write("INSERT INTO t VALUES (3, " + values + ")", "INSERT INTO t (id) VALUES (4)");
            source.assertSame("types_v", ALL);

            source.createView("types_other", "SELECT id, i FROM $.t");
            source.write("UPDATE t SET v = '{{1},{2}}' WHERE id = 1");
            assertThatThrownBy(() -> source.read("SELECT * FROM types_v"))
                    .hasMessageContaining("types.t.v has a value that can't be mapped");
            source.assertSame("types_other", "SELECT id, i FROM $.t");
            source.write("UPDATE t SET v = '{1}' WHERE id = 1");
            source.assertSame("types_v", ALL);
        }
    }

    @Test
    void aValueThatCannotBeHeldFailsWhatItsColumnDecides() {
        List<String> queries = List.of(
                "SELECT id FROM $.t WHERE v IS NOT NULL",
                "SELECT id FROM $.t WHERE v = '{1}'",
                "SELECT id FROM $.t WHERE v = '{2}'",
                "SELECT a.id FROM $.t a JOIN $.t b USING (v)",
                "SELECT count(*) FROM $.t GROUP BY v",
                "SELECT id, rank() OVER (ORDER BY v) FROM $.t",
                "SELECT id FROM $.t GROUP BY id HAVING max(v) > '{1}'",
                "WITH RECURSIVE r AS (SELECT id, v, v AS w FROM $.t"
                        + " UNION ALL SELECT id + 10, v, v FROM r WHERE w > '{1}' AND id < 10) SELECT id FROM r");
        List<String> spared = List.of(
                "SELECT * FROM $.t WHERE id = 1",
                "SELECT max(v) FROM $.t WHERE id = 1",
                "SELECT id, lag(v) OVER (ORDER BY id) FROM $.t WHERE id = 1",
                "WITH RECURSIVE r AS (SELECT * FROM $.t WHERE id = 1"
                        + " UNION ALL SELECT t.* FROM $.t JOIN r ON t.id = r.id + 2) TABLE r");
        try (Following source =
                start("unheld", "CREATE TABLE t (id int PRIMARY KEY, v int[])", "INSERT INTO t VALUES (1, '{1}')")) {
            queries.forEach(query -> source.createView("unheld_" + queries.indexOf(query), query));
            source.createView("unheld_all", ALL);
            source.createView("unheld_over", "SELECT id FROM unheld_all WHERE v > '{1}'");
            spared.forEach(query -> source.createView("unheld_spared_" + spared.indexOf(query), query));
            source.createView("unheld_ids", "SELECT id FROM $.t ORDER BY id % 2 LIMIT 5");

            source.write("INSERT INTO t VALUES (2, '{{1},{2}}')");

            Stream.of(
                            queries.stream().map(query -> "TABLE unheld_" + queries.indexOf(query)),
                            queries.stream().skip(3).map(query -> query.replace("$", "unheld")),
                            Stream.of("TABLE unheld_over", "TABLE unheld.t", "TABLE unheld.t ORDER BY id"))
                    .flatMap(reads -> reads)
                    .forEach(read -> assertThatThrownBy(() -> source.read(read), read)
                            .hasMessageContaining("unheld.t.v has a value that can't be mapped"));
            spared.forEach(query -> source.assertSame("unheld_spared_" + spared.indexOf(query), query));
            source.assertSame("unheld_ids", "SELECT id FROM $.t");

            source.write("UPDATE t SET v = '{2}' WHERE id = 2");

            queries.forEach(query -> source.assertSame("unheld_" + queries.indexOf(query), query));
            source.assertSame("unheld_over", "SELECT id FROM $.t WHERE v > '{1}'");
        }
    }

    @Test
    void oldRowsComeFromFreshetsCopyWhateverTheReplicaIdentity() {
        try (Following source = start(
                "edits",
                "CREATE TABLE t (id text PRIMARY KEY, n int NOT NULL UNIQUE, big text)",
                "INSERT INTO t VALUES ('a', 1, " + TOASTED.formatted(2000) + "), ('b', 2, 'short'), ("
                        + TOASTED.formatted(80) + ", 3, '')")) {
            source.createView("edits_v", ALL);
            source.assertSame("edits_v", ALL);
            source.write(
                    "UPDATE t SET n = n + 10",
                    "UPDATE t SET id = 'moved' WHERE id = 'a'",
                    "DELETE FROM t WHERE id = 'b'",
                    "INSERT INTO t VALUES ('c', 4, 'x'); UPDATE t SET id = 'd' WHERE id = 'c'; DELETE FROM t WHERE id = 'd'");
            source.assertSame("edits_v", ALL);
            source.write(
                    "ALTER TABLE t REPLICA IDENTITY FULL", "UPDATE t SET n = n + 10", "DELETE FROM t WHERE n = 23");
            source.assertSame("edits_v", ALL);
            source.write("INSERT INTO t VALUES ('e', 5, ''); TRUNCATE t; INSERT INTO t VALUES ('moved', 6, 'new')");
            source.assertSame("edits_v", ALL);
            assertThat(source.read("SELECT n FROM edits.t")).containsExactly("6");
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void smallEditsOfWideRowsAreLoggedInBoundedPiecesAndARowOverTheLimitFailsOnlyItsReaders() {
        String narrow = "SELECT id, n FROM $.t";
        try (Following source = start(
                "wide",
                "CREATE TABLE t (id int PRIMARY KEY, n int, big text)",
                "INSERT INTO t VALUES (1, 0, repeat('x', 1000000))")) {
            source.createView("wide_v", narrow);
            source.assertSame("wide_v", narrow);
            // Together, the old and new rows are bigger than any message between nodes.
            source.write("UPDATE t SET n = n + 1; ".repeat(140));
            source.assertSame("wide_v", narrow);
            source.write("INSERT INTO t VALUES (2, 0, repeat('x', 17000000))");
            source.assertSame("wide_v", narrow);
            assertThatThrownBy(() -> run("SELECT length(big) FROM wide.t"))
                    .hasMessageContaining("wide.t.big has a value that makes its row bigger");
        }
    }

    @Test
    void aBigTransactionAppearsAtItsCommitWithoutWhatWasRolledBack() throws SQLException {
        String totals = "SELECT count(*), sum(n) FROM $.t";
        try (Following source = start("big", "CREATE TABLE t (id int PRIMARY KEY, n int)");
                Connection open = source.connect(source.primary)) {
            source.createView("big_v", totals);
            source.assertSame("big_v", totals);
            String before = source.status("head");
            Following.rows(
                    open,
                    "BEGIN",
                    "INSERT INTO t SELECT i, i FROM generate_series(1, 30000) i",
                    "SAVEPOINT s",
                    "UPDATE t SET n = 0 WHERE id > 0",
                    "ROLLBACK TO s",
                    "DELETE FROM t WHERE id % 3 = 0 AND id > 0");
            source.write(
                    "INSERT INTO t VALUES (0, 7)",
                    "BEGIN; INSERT INTO t SELECT -i, i FROM generate_series(1, 9000) i; ROLLBACK");
            assertThat(source.read("SELECT * FROM big_v")).containsExactly("1|7");

            Following.rows(open, "COMMIT");
            source.assertSame("big_v", totals);
            assertThat(run("SELECT count(DISTINCT position) FROM freshet.changes('big', " + before + ", "
                            + Long.MAX_VALUE + ")"))
                    .containsExactly("2");
            assertThat(source.query(
                            source.servers.standby(), "SELECT max(stream_txns) > 0 FROM pg_stat_replication_slots"))
                    .containsExactly("t");
            source.write("TRUNCATE t");
            source.assertSame("big_v", totals);
            assertThat(source.snapshots()).isOne();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPartitionedTableIsOneTableThroughAttachDetachAndTruncate(boolean viaRoot) {
        String view = "parts_v";
        try (Following source = start(
                "parts_" + viaRoot,
                "ALTER PUBLICATION freshet SET (publish_via_partition_root = " + viaRoot + ")",
                "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)",
                "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10)",
                "CREATE TABLE high (note text, id int PRIMARY KEY)",
                "ALTER TABLE t ATTACH PARTITION high FOR VALUES FROM (10) TO (20)",
                "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (11, 'c')")) {
            source.createView(view, ALL);
            source.assertSame(view, ALL);
            source.write(
                    "UPDATE t SET id = 12 WHERE id = 1",
                    "CREATE TABLE top PARTITION OF t FOR VALUES FROM (20) TO (30)");
            source.assertSame(view, ALL);
            source.write("INSERT INTO t VALUES (21, 'd')");
            source.assertSame(view, ALL);
            assertThat(source.snapshots()).isOne();

            for (String silent : List.of(
                    "ALTER TABLE t DETACH PARTITION low",
                    "ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (10)",
                    "TRUNCATE high")) {
                source.write(silent);
                source.assertSame(view, ALL);
            }
        }
    }

    @Test
    void columnsAndTablesComeAndGoUnderLiveViews() {
        String kept = "SELECT id, a FROM $.t";
        try (Following source = start(
                "ddl",
                "CREATE TABLE t (id int PRIMARY KEY, a varchar(3), b int)",
                "INSERT INTO t VALUES (1, 'x', 1), (2, 'y', 2)")) {
            source.createView("ddl_kept", kept);
            source.assertSame("ddl_kept", kept);
            source.write(
                    "ALTER TABLE t ADD c int NOT NULL DEFAULT 5, ALTER a TYPE text",
                    "INSERT INTO t VALUES (3, 'longer', 3, 6)");
            source.assertSame("ddl_kept", kept);
            source.write("ALTER TABLE t DROP b", "UPDATE t SET a = 'z' WHERE id = 1");
            source.assertSame("ddl_kept", kept);
            source.createView("ddl_all", ALL);
            source.assertSame("ddl_all", ALL);
            assertThat(source.snapshots()).isOne();

            source.write("ALTER TABLE t ALTER c TYPE int USING c + id");
            source.assertSame("ddl_all", ALL);

            source.write("ALTER TABLE t DROP c", "DELETE FROM t WHERE id = 2");
            assertThatThrownBy(() -> source.read("SELECT * FROM ddl_all"))
                    .hasMessageContainingAll("55000", "ddl_all", "column c of ddl.t has been dropped");
            source.assertSame("ddl_kept", kept);

            source.write(
                    "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1); CREATE TABLE keyless (id int)");
            TestCluster.await(
                    "the new table",
                    () -> !run("SELECT 1 FROM information_schema.tables WHERE table_name = 'later'")
                            .isEmpty());
            assertThat(source.read("SELECT * FROM ddl.later")).containsExactly("1");
            source.awaitStatus("left_out", "keyless");
        }
    }

    @Test
    void aPublicationsRowFilterAndColumnListHold() {
        try (Following source = start(
                "part",
                "CREATE TABLE t (id int PRIMARY KEY, a text, secret text)",
                "DROP PUBLICATION freshet",
                "CREATE PUBLICATION freshet FOR TABLE t (id, a) WHERE (id > 10)",
                "INSERT INTO t VALUES (1, 'out', 's'), (11, 'in', 's')")) {
            assertThat(source.read("SELECT * FROM part.t")).containsExactly("11|in");
            source.write("UPDATE t SET id = 12 WHERE id = 1", "UPDATE t SET id = 2 WHERE id = 11");
            assertThat(source.read("SELECT * FROM part.t")).containsExactly("12|out");
        }
    }

    @Test
    void createNamesAllThatMustChangeAndDropLeavesNothingBehind() throws IOException {
        PostgresCluster servers = Following.shared(0);
        try (Following source = Following.prepare(
                "checks",
                servers,
                "CREATE TYPE pair AS (a int, b int)",
                "CREATE TABLE t (id int PRIMARY KEY, p pair)",
                "CREATE TABLE keyless (id int)")) {
            String create = servers.createSource("checks");
            servers.standby().set("hot_standby_feedback", "off");
            assertThatThrownBy(() -> run(create))
                    .hasMessageStartingWith("55000")
                    .hasMessageContainingAll("hot_standby_feedback = on", "\"keyless\" has no primary key");

            servers.standby().set("hot_standby_feedback", "on");
            assertThatThrownBy(() -> run(create.replace(PostgresCluster.PASSWORD, "wrong")))
                    .hasMessageContainingAll("08006", "password authentication failed");
            assertThatThrownBy(() -> run(create.replace("postgres://", "postgres:/")))
                    .hasMessageContaining("22023")
                    .hasMessageNotContaining(PostgresCluster.PASSWORD);
            assertThatThrownBy(() -> run(create.replace("'freshet')", "'none')")))
                    .hasMessageContaining("CREATE PUBLICATION \"none\"");

            source.write("DROP TABLE keyless", "ALTER TABLE t DROP p", "INSERT INTO t VALUES (1)");
            run(create);
            source.createView("checks_v", ALL);
            source.assertSame("checks_v", ALL);
            assertThatThrownBy(() -> run("DELETE FROM checks.t")).hasMessageStartingWith("25006");
            assertThatThrownBy(() -> run("DROP TABLE checks.t CASCADE")).hasMessageStartingWith("25006");
            assertThatThrownBy(() -> run("DROP SOURCE checks")).hasMessageStartingWith("2BP01");
            assertThatThrownBy(() -> run("ALTER SOURCE checks INSTALL HOLD")).hasMessageContainingAll("42501", "USING");
            run("ALTER SOURCE checks INSTALL HOLD USING '" + servers.primary().url("checks") + "'");
            source.awaitStatus("hold", "t");
            assertThat(Long.parseLong(source.status("slot_bytes"))).isNotNegative();
            assertNoFileHolds(PostgresCluster.PASSWORD);

            run("DROP SOURCE checks CASCADE");
            assertThat(source.query(
                            servers.standby(), "SELECT slot_name FROM pg_replication_slots WHERE database = 'checks'"))
                    .isEmpty();
            assertThat(source.query(servers.primary(), "SELECT tgname FROM pg_trigger"))
                    .isEmpty();
        }
        // The name is free again, for a cluster whose positions are lower.
        servers.primary().execute("postgres", "SELECT pg_switch_wal()");
        try (Following again = Following.start(
                "checks", Following.shared(1), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (2)")) {
            again.createView("checks_v", ALL);
            again.assertSame("checks_v", ALL);
        }
    }

    private static void assertNoFileHolds(String secret) throws IOException {
        try (Stream<Path> files = Files.walk(Following.freshet().dir())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(contentsOf(file)).as(file.toString()).doesNotContain(secret);
            }
        }
    }

    private static String contentsOf(Path file) throws IOException {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (NoSuchFileException e) {
            return "";
        }
    }
}
