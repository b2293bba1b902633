package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.bench.wire.Endpoint;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** What DDL in PostgreSQL does to the views, their subscribers and their readers. */
class PostgresMigrationsTest {
    private static final String ALL = "SELECT * FROM $.t";
    private static final String SWAP =
            "ALTER TABLE t RENAME x TO z; ALTER TABLE t RENAME y TO x; ALTER TABLE t RENAME z TO y;";

    private static Following start(String name, String... statements) {
        return Following.start(name, Following.shared(1), statements);
    }

    static Stream<Arguments> undoneChanges() {
        String plain = "CREATE TABLE t (id int PRIMARY KEY, x int, y int); INSERT INTO t VALUES (0, 1, 2)";
        String unlogged = """
                ALTER TABLE t SET UNLOGGED; INSERT INTO t (id) VALUES (1); ALTER TABLE t SET LOGGED; TRUNCATE t;
                ALTER TABLE t SET UNLOGGED; INSERT INTO t (id) VALUES (2); ALTER TABLE t SET LOGGED""";
        String partitioned = """
                ALTER PUBLICATION freshet SET (publish_via_partition_root = true);
                CREATE TABLE t (site text PRIMARY KEY) PARTITION BY LIST (site); CREATE TABLE a PARTITION OF t FOR VALUES IN ('a')""";
        String filled = "CREATE TABLE b PARTITION OF t FOR VALUES IN ('b'); INSERT INTO t VALUES ('a'), ('b');";
        String labelled =
                "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, e e); INSERT INTO t VALUES (0, 'a')";
        return Stream.of(
                Arguments.of("swapped", plain, SWAP + "INSERT INTO t VALUES (1, 10, 20);" + SWAP),
                Arguments.of("unlogged", plain, unlogged),
                Arguments.of("unlogged_toast", "CREATE TABLE t (id int PRIMARY KEY, note text)", unlogged),
                Arguments.of("dropped_partition", partitioned, filled + "DROP TABLE b"),
                Arguments.of("emptied_partition", partitioned, filled + "TRUNCATE b"),
                Arguments.of(
                        "relabelled",
                        labelled,
                        "ALTER TYPE e RENAME VALUE 'b' TO 'c'; INSERT INTO t VALUES (1, 'c'); ALTER TYPE e RENAME VALUE 'c' TO 'b'"),
                Arguments.of(
                        "network",
                        "CREATE TABLE t (id int PRIMARY KEY, a cidr); INSERT INTO t VALUES (0, '10.0.0.1/32')",
                        "ALTER TABLE t ALTER a TYPE inet"),
                Arguments.of(
                        "wider_key",
                        "CREATE TABLE t (id int PRIMARY KEY, hall int NOT NULL); INSERT INTO t VALUES (1, 7)",
                        "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (id, hall); INSERT INTO t VALUES (1, 8)"),
                Arguments.of(
                        "moved_back",
                        "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLES IN SCHEMA public; CREATE SCHEMA away;"
                                + plain,
                        "ALTER TABLE t SET SCHEMA away; INSERT INTO away.t VALUES (1, 1, 1); ALTER TABLE away.t SET SCHEMA public"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("undoneChanges")
    void aChangeThatLeavesLittleTraceLeavesTheViewRight(String name, String tables, String change) {
        try (Following source = start(name, tables)) {
            source.createView(name + "_v", ALL);
            source.assertSame(name + "_v", ALL);
            source.write(change);
            source.assertSame(name + "_v", ALL);
            source.assertSame(name + ".t", ALL);
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void aTableIsCopiedWithNoSecondSlot() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start(
                        "slotless",
                        servers,
                        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 2)")) {
            source.createView("slotless_v", ALL);
            source.assertSame("slotless_v", ALL);
            servers.standby().execute("slotless", """
SELECT pg_create_physical_replication_slot('taken' || i)
FROM generate_series(1, current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)) i""");
            source.write("ALTER TABLE t ALTER n TYPE bigint USING n + 5000000000", "INSERT INTO t VALUES (2, 3)");
            source.assertSame("slotless_v", ALL);
            assertThat(source.snapshots()).isOne();
            source.write(
                    "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (7)",
                    "DELETE FROM t WHERE id = 2");
            source.assertSame("slotless_v", ALL);
            source.assertSame("slotless.later", "TABLE later");
        }
    }

    @Test
    void routineChangesCopyNothingAndARetypeCopiesOnlyItsTable() throws SQLException {
        try (Following source = start(
                        "routine",
                        "CREATE TABLE t (id int PRIMARY KEY, n int, price numeric(6, 2), note varchar(3), body text)",
                        "CREATE TABLE counts (id int PRIMARY KEY)",
                        "INSERT INTO t VALUES (1, 5, 1.5, 'a'); INSERT INTO counts VALUES (1)");
                Connection same = Following.freshet().connect(2);
                Connection retyped = Following.freshet().connect(2)) {
            source.createView("routine_all", ALL);
            source.createView("routine_text", "SELECT id, n::text FROM $.t");
            source.createView("routine_top", "SELECT sum(n), max(price) FROM routine_all");
            run("CREATE USER routine_reader PASSWORD 'secret'; GRANT SELECT ON routine.t TO routine_reader");

            source.write(
                    "ALTER TABLE t RENAME n TO m",
                    "ALTER TABLE t RENAME TO things",
                    "ALTER TABLE things ALTER price TYPE numeric(9, 2), ALTER note TYPE varchar(9)",
                    "INSERT INTO things VALUES (2, 6, 1234567.89, 'longer')",
                    "TRUNCATE counts",
                    "VACUUM FULL things",
                    "CREATE INDEX ON things (m)");
            source.assertSame("routine_all", "SELECT * FROM things");
            assertThat(source.read("SELECT m FROM routine.things")).containsExactly("5", "6");
            assertThat(source.copies()).isEmpty();

            subscribe(same, "routine_text");
            subscribe(retyped, "routine_all");
            source.write("ALTER TABLE things ALTER m TYPE bigint USING m + (id - 1) * 5000000000");
            source.assertSame("routine_top", "SELECT sum(m), max(price) FROM things");
            assertThat(fetch(same, 2)).containsExactlyInAnyOrder("-1|2|6", "1|2|5000000006");
            assertThatThrownBy(() -> fetch(retyped, 1))
                    .isInstanceOfSatisfying(
                            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("72000"));
            assertThat(source.copies()).containsExactly("public.things");
            Endpoint gateway = Following.freshet().gateway(1);
            try (Connection reader = DriverManager.getConnection(
                    "jdbc:postgresql://" + gateway + "/freshet", "routine_reader", "secret")) {
                assertThat(Following.rows(reader, "SELECT id FROM routine.things"))
                        .containsExactly("1", "2");
            }
        }
    }

    @Test
    void aViewThatCannotGoOnFailsWithItsDependentsAloneUntilItIsMended() {
        try (Following source = start(
                "broken", "CREATE TABLE t (id int PRIMARY KEY, n int, m int)", "INSERT INTO t VALUES (1, 2, 3)")) {
            source.createView("broken_sum", "SELECT sum(n) AS total FROM $.t");
            source.createView("broken_above", "SELECT total + 1 AS more FROM broken_sum");
            source.createView("broken_m", "SELECT m FROM (SELECT * FROM $.t) every");
            source.assertSame("broken_m", "SELECT m FROM t");

            source.write("ALTER TABLE t ALTER n TYPE text", "INSERT INTO t VALUES (2, '5', 4)");
            source.assertSame("broken_m", "SELECT m FROM t");
            for (String view : List.of("broken_sum", "broken_above")) {
                assertThatThrownBy(() -> source.read("TABLE " + view))
                        .hasMessageContainingAll("55000", "broken_sum", "sum(text)", "CREATE OR REPLACE");
                Following.awaitStall(view, "broken_sum can't follow");
                source.awaitStatus("left_out", "materialized view " + view);
            }
            assertThat(source.status("state")).isEqualTo("streaming");

            run("CREATE OR REPLACE MATERIALIZED VIEW broken_sum AS SELECT sum(n::int) AS total FROM broken.t");
            assertThat(source.read("TABLE broken_above")).containsExactly("8");

            source.write("ALTER TABLE t DROP n");
            source.assertSame("broken_m", "SELECT m FROM t");
            assertThatThrownBy(() -> source.read("TABLE broken_above"))
                    .hasMessageContaining("column n of broken.t has been dropped");
            source.write("ALTER TABLE t ADD n int DEFAULT 10");
            assertThat(source.read("TABLE broken_above")).containsExactly("21");

            source.write("DROP TABLE t");
            assertThatThrownBy(() -> source.read("TABLE broken_m"))
                    .hasMessageContaining("table broken.t has been dropped");
            assertThatThrownBy(() -> run("DROP SOURCE broken")).hasMessageStartingWith("2BP01");
        }
        assertThat(run("SELECT name FROM freshet.views WHERE name LIKE 'broken%'"))
                .isEmpty();
    }

    @Test
    void whileATableIsCopiedItsViewsWaitAndTheOthersGoOn() throws SQLException {
        String totals = "SELECT count(*), sum(n) FROM $.late";
        try (Following source = Following.prepare(
                        "beside",
                        Following.shared(1),
                        "DROP PUBLICATION freshet; CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION freshet FOR TABLE t",
                        "CREATE TABLE late (id int PRIMARY KEY, n int); INSERT INTO late SELECT i, i FROM generate_series(1, 50000) i");
                Connection open = source.connect(source.primary);
                Connection writing = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary("beside"));
            source.createView("beside_t", ALL);
            source.assertSame("beside_t", ALL);
            String before = source.status("head");
            // On a primary, a copy waits for those who were writing its table.
            Following.rows(open, "BEGIN", "INSERT INTO late VALUES (0, 7)");
            try (Writer writer = new Writer(step -> Following.rows(
                    writing, "UPDATE late SET n = n + 1 WHERE id = " + step, "SELECT pg_sleep(0.001)"))) {
                source.write("ALTER PUBLICATION freshet ADD TABLE late", "INSERT INTO t VALUES (1)");
                source.assertSame("beside_t", ALL);
                source.createView("beside_late", totals);
                Following.awaitStall("beside_late", "table beside.late, which is being copied");
                source.write("INSERT INTO t VALUES (2)");
                source.assertSame("beside_t", ALL);

                Following.rows(open, "COMMIT");
                assertThat(source.read("SELECT count(*) FROM beside.late")).containsExactly("50001");
                writer.await(50);
            }
            source.assertSame("beside_late", totals);
            String changes = "SELECT count(new_row) - count(old_row) FROM freshet.changes('beside', " + before + ", "
                    + Long.MAX_VALUE + ")";
            assertThat(run(changes)).containsExactly("50003");
            source.write("ALTER TABLE late ALTER n TYPE bigint");
            source.assertSame("beside_late", totals);
            assertThatThrownBy(() -> run(changes))
                    .hasMessageContainingAll("72000", "beside.late has been copied afresh");
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void whileATableIsCopiedAgainItsViewsAnswerFromTheirLastFrontier() throws SQLException {
        String joined = "SELECT sum(n) AS n, (SELECT count(*) FROM $.other) AS others FROM $.t";
        try (Following source = Following.prepare(
                        "frozen",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)",
                        "CREATE TABLE other (id int PRIMARY KEY)");
                Connection open = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary("frozen"));
            source.createView("frozen_v", joined);
            source.createView("frozen_top", "SELECT n + others AS total FROM frozen_v");
            source.createView("frozen_other", "TABLE $.other");
            assertThat(source.read("TABLE frozen_top")).containsExactly("1");
            source.assertSame("frozen_v", joined);
            source.servers.cut();
            try {
                source.write("ALTER TABLE t ALTER n TYPE int USING n + 10");
                Following.rows(open, "BEGIN", "INSERT INTO t VALUES (2, 100)");
            } finally {
                source.servers.heal();
            }
            source.write("INSERT INTO other VALUES (1)");
            source.assertSame("frozen_other", "TABLE other");
            source.write("ALTER TABLE other ADD note text");
            Following.awaitStall("frozen_v", "table frozen.t, which is being copied");
            assertThat(run("TABLE frozen_v")).containsExactly("1|0");
            assertThat(run("TABLE frozen_top")).containsExactly("1");
            assertThatThrownBy(() -> run(
                            "SET statement_timeout = 300",
                            "SET freshet.min_frontier = '" + source.position() + "'",
                            "TABLE frozen_v"))
                    .hasMessageStartingWith("57014");
            source.createView("frozen_new", "SELECT n FROM frozen_v");
            assertThatThrownBy(
                            () -> run(
                                    "SET statement_timeout = '2s'",
                                    "CREATE OR REPLACE MATERIALIZED VIEW frozen_top AS SELECT n - others AS total FROM frozen_v"))
                    .hasMessageStartingWith("57014");

            Following.rows(open, "COMMIT");
            source.assertSame("frozen_v", joined);
            assertThat(source.read("TABLE frozen_top")).containsExactly("112");
            assertThat(source.read("TABLE frozen_new")).containsExactly("111");
        }
    }

    @Test
    void aViewsLabelsKeepTheirMeaningAsInAViewOfPostgres() {
        String query =
                "SELECT id, status FROM $.t WHERE status <> 'cancelled' AND status >= 'paid'::status AND status <> ALL ('{sent}')";
        try (Following source = start(
                "labels",
                "CREATE TYPE status AS ENUM ('new', 'paid', 'sent', 'cancelled'); CREATE TABLE t (id int PRIMARY KEY, status status)",
                "INSERT INTO t VALUES (1, 'new'), (2, 'paid'), (3, 'sent'), (4, 'cancelled')",
                "CREATE VIEW own AS " + query.replace("$", "public"),
                "CREATE VIEW above AS SELECT id FROM own WHERE status = 'paid'")) {
            source.createView("labels_v", query);
            source.createView("labels_above", "SELECT id FROM labels_v WHERE status = 'paid'");
            source.assertSame("labels_v", "TABLE own");
            source.write("ALTER TYPE status ADD VALUE 'held' BEFORE 'sent'", "INSERT INTO t VALUES (5, 'held')");
            source.assertSame("labels_v", "TABLE own");
            assertThat(source.copies()).isEmpty();
            for (String change : List.of(
                    "RENAME VALUE 'cancelled' TO 'void'",
                    "RENAME VALUE 'paid' TO 'cancelled'",
                    "RENAME VALUE 'sent' TO 'paid'",
                    "RENAME TO stage")) {
                source.write("ALTER TYPE status " + change);
                source.assertSame("labels_v", "TABLE own");
                source.assertSame("labels_above", "TABLE above");
            }
        }
    }

    @Test
    void aPreparedStatementOutlivesANewLabel() throws SQLException {
        try (Following source = start(
                        "prepared_labels",
                        "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, mood mood)",
                        "INSERT INTO t VALUES (1, 'sad')");
                Connection session = Following.freshet().connect(1)) {
            source.createView("prepared_labels_v", "TABLE $.t");
            source.assertSame("prepared_labels_v", "TABLE t");
            Following.rows(session, "PREPARE by_mood AS SELECT mood FROM prepared_labels_v WHERE mood = $1");
            assertThat(Following.rows(session, "EXECUTE by_mood ('sad')")).containsExactly("sad");
            source.write("ALTER TYPE mood ADD VALUE 'glad'", "INSERT INTO t VALUES (2, 'glad')");
            source.assertSame("prepared_labels_v", "TABLE t");
            assertThat(Following.rows(session, "EXECUTE by_mood ('glad')")).containsExactly("glad");
        }
    }

    @Test
    void aPreparedStatementThatTakesAnEnumOutlivesAWidenedColumn() throws SQLException {
        try (Following source = start(
                        "prepared_wider",
                        "CREATE TYPE pace AS ENUM ('low'); CREATE TABLE t (id int PRIMARY KEY, pace pace)",
                        "INSERT INTO t VALUES (1, 'low')");
                Connection session = Following.freshet().connect(1)) {
            source.read("TABLE prepared_wider.t");
            Following.rows(session, "PREPARE above AS SELECT pace FROM prepared_wider.t WHERE id > $1 AND pace > $2");
            source.write("ALTER TABLE t ALTER id TYPE bigint", "ALTER TYPE pace ADD VALUE 'none' BEFORE 'low'");
            source.write("INSERT INTO t VALUES (2, 'none')");
            source.read("TABLE prepared_wider.t");
            assertThat(Following.rows(session, "EXECUTE above (0, 'none')")).containsExactly("low");
        }
    }

    @Test
    void aPreparedStatementKeepsItsCollationWhenColumnsChangeTheirTypes() throws SQLException {
        try (Following source = Following.inEnglish("prepared_english", Following.shared(1), true);
                Connection session = Following.freshet().connect(1)) {
            source.write(
                    "CREATE EXTENSION citext; CREATE TABLE t (id int PRIMARY KEY, name text, doc jsonb)",
                    "INSERT INTO t VALUES (1, 'B', '1')");
            run(source.servers.createSource(source.name));
            source.read("TABLE prepared_english.t");
            Following.rows(
                    session,
                    "PREPARE p AS SELECT name > $2, name = $2, $2 < 'B' FROM prepared_english.t WHERE id > $1 AND doc = $3");
            for (String change : List.of("id TYPE bigint", "name TYPE citext")) {
                source.write("ALTER TABLE t ALTER " + change);
                source.read("TABLE prepared_english.t");
                assertThat(Following.rows(session, "EXECUTE p (0, 'b', '1')")).containsExactly("t|f|t");
            }
        }
    }

    @Test
    void aParameterStaysAnEnumWhenItsColumnBecomesText() throws SQLException {
        try (Following source = start(
                        "retyped_enum",
                        "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (id int PRIMARY KEY, mood mood)");
                Connection session = Following.freshet().connect(1)) {
            source.read("TABLE retyped_enum.t");
            Following.rows(session, "PREPARE p AS SELECT id FROM retyped_enum.t WHERE mood = $1");
            source.write("ALTER TABLE t ALTER mood TYPE text");
            source.read("TABLE retyped_enum.t");

            assertThatThrownBy(() -> Following.rows(session, "EXECUTE p ('sad')"))
                    .hasMessageContaining("operator does not exist");
        }
    }

    @Test
    void aPlainViewMeansWhatItMeant() throws SQLException {
        try (Following source = start(
                        "plainly",
                        "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (id int PRIMARY KEY, a int, b int, mood mood)",
                        "INSERT INTO t VALUES (1, 10, 20, 'glad'), (2, 1, 2, 'sad')");
                Connection session = Following.freshet().connect(1)) {
            source.read("TABLE plainly.t");
            run("CREATE VIEW plainly_glad AS SELECT * FROM plainly.t WHERE mood = 'glad'");
            run("CREATE MATERIALIZED VIEW plainly_sum AS SELECT sum(a) FROM plainly_glad");
            source.write(
                    "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t ADD c int; ALTER TABLE t RENAME TO u",
                    "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'; ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
                    "INSERT INTO u VALUES (3, 5, 6, 'happy')");
            source.read("TABLE plainly_sum");

            assertThat(Following.rows(session, "SELECT * FROM plainly_glad, plainly_sum"))
                    .containsExactlyInAnyOrder("1|10|20|happy|15", "3|5|6|happy|15");
            assertThat(Following.rows(session, "SELECT pg_get_viewdef('plainly_glad')")
                            .getFirst())
                    .contains("SELECT t.id, t.a, t.b, t.mood FROM plainly.u AS t (id, a, b)");
            run("DROP MATERIALIZED VIEW plainly_sum");
            assertThatThrownBy(() -> Following.rows(session, "DROP SOURCE plainly"))
                    .hasMessageContaining("view plainly_glad depends on it");
        }
    }

    @Test
    void aParameterThatIsDeclaredAsAnEnumOutlivesANewLabel() throws SQLException {
        try (Following source = start(
                        "declared_labels",
                        "CREATE TYPE heat AS ENUM ('hot'); CREATE TABLE t (id int PRIMARY KEY, heat heat)",
                        "INSERT INTO t VALUES (1, 'hot')");
                Connection session = Following.freshet().connect(1)) {
            source.read("TABLE declared_labels.t");
            Following.rows(session, "PREPARE above (heat) AS SELECT heat FROM declared_labels.t WHERE heat > $1");
            source.write("ALTER TYPE heat ADD VALUE 'cold' BEFORE 'hot'", "INSERT INTO t VALUES (2, 'cold')");
            source.read("TABLE declared_labels.t");
            assertThat(Following.rows(session, "EXECUTE above ('cold')")).containsExactly("hot");
        }
    }

    @Test
    void aDeclaredEnumThatMeetsNoColumnTakesTheLabelsOfItsOwnSource() throws SQLException {
        String schema = "CREATE TYPE phase AS ENUM ('new', 'sent'); CREATE TABLE t (id int PRIMARY KEY, phase phase)";
        try (Following other = start("phases_a", schema);
                Following source = start("phases_b", schema);
                Connection session = Following.freshet().connect(1)) {
            other.read("TABLE phases_a.t");
            source.read("TABLE phases_b.t");
            String query = " AS SELECT enum_range($1)::text, $1 < ALL ($2)";
            Following.rows(
                    session,
                    "PREPARE a (phases_a.phase, phases_a.phase[])" + query,
                    "PREPARE b (phases_b.phase, phases_b.phase[])" + query);
            source.write(
                    "ALTER TYPE phase ADD VALUE 'paid'",
                    "ALTER TYPE phase RENAME VALUE 'new' TO 'x'; ALTER TYPE phase RENAME VALUE 'sent' TO 'new';"
                            + "ALTER TYPE phase RENAME VALUE 'x' TO 'sent'; INSERT INTO t VALUES (1, 'paid')");
            source.read("TABLE phases_b.t");
            assertThat(Following.rows(session, "EXECUTE a ('new', '{sent}')")).containsExactly("{new,sent}|t");
            assertThat(Following.rows(session, "EXECUTE b ('new', '{sent}')")).containsExactly("{sent,new,paid}|f");

            source.write("ALTER TYPE phase RENAME TO stage", "INSERT INTO t VALUES (2, 'paid')");
            source.read("TABLE phases_b.t");
            assertThat(Following.rows(session, "EXECUTE b ('new', '{paid}')")).containsExactly("{sent,new,paid}|t");

            run("ALTER SOURCE phases_a RESYNC");
            other.write("ALTER TYPE phase ADD VALUE 'lost'", "INSERT INTO t VALUES (1, 'lost')");
            other.read("TABLE phases_a.t");
            assertThat(Following.rows(session, "EXECUTE a ('new', '{lost}')")).containsExactly("{new,sent,lost}|t");

            source.write("ALTER TABLE t DROP phase", "INSERT INTO t VALUES (3)");
            source.read("TABLE phases_b.t");
            assertThatThrownBy(() -> Following.rows(session, "EXECUTE b ('new', '{paid}')"))
                    .hasMessageContaining("cached plan");
        }
    }

    @Test
    void aParentIsReadWithItsChildrenUnlessOnlyIsWritten() {
        String only = "SELECT * FROM ONLY $.t";
        try (Following source = start(
                "heirs",
                "CREATE TABLE t (plate text PRIMARY KEY, n int)",
                "CREATE TABLE trucks (axles int, PRIMARY KEY (plate)) INHERITS (t)",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t",
                "INSERT INTO t VALUES ('car', 1); INSERT INTO trucks VALUES ('rig', 2, 3), ('car', 1, 2)")) {
            source.createView("heirs_all", ALL);
            source.createView("heirs_only", only);
            source.assertSame("heirs_all", ALL);
            source.assertSame("heirs_only", only);
            source.assertSame("(SELECT DISTINCT plate FROM heirs.t) p", "SELECT DISTINCT plate FROM t");

            source.write(
                    "CREATE TABLE tankers (PRIMARY KEY (plate)) INHERITS (trucks, t); INSERT INTO tankers VALUES ('oil', 4, 5)");
            assertThatThrownBy(() -> source.read("TABLE heirs_all"))
                    .hasMessageContainingAll("tankers is not followed", "ONLY");
            source.assertSame("heirs_only", only);
            source.write("ALTER PUBLICATION freshet ADD TABLE tankers");
            source.assertSame("heirs_all", ALL);
            source.write("ALTER TABLE trucks NO INHERIT t");
            source.assertSame("heirs_all", ALL);
        }
    }

    @Test
    void aTableWithNoKeyKeepsItsDuplicates() {
        String pairs = "SELECT DISTINCT n, (SELECT count(*) FROM $.t b WHERE b.n = a.n) FROM $.t a";
        try (Following source = start(
                "keyless",
                "CREATE TABLE t (n int, j json, big text); ALTER TABLE t REPLICA IDENTITY FULL",
                "INSERT INTO t SELECT i % 3, '{}' FROM generate_series(1, 3000) i",
                "INSERT INTO t SELECT NULL, NULL, (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i) FROM generate_series(1, 2)")) {
            source.createView("keyless_all", ALL);
            source.createView("keyless_pairs", pairs);
            source.write(
                    "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t WHERE n = 1 LIMIT 7)",
                    "UPDATE t SET n = 1 WHERE n = 2 OR n IS NULL",
                    "UPDATE t SET n = n");
            source.assertSame("keyless_all", ALL);
            run("ALTER SOURCE keyless RESYNC");
            source.write("DELETE FROM t WHERE ctid = (SELECT max(ctid) FROM t)");
            source.assertSame("keyless_all", ALL);
            source.assertSame("keyless_pairs", "SELECT n, count(*) FROM t GROUP BY n");
            assertThat(source.copies()).isEmpty();
        }
    }

    private static void subscribe(Connection subscriber, String view) throws SQLException {
        Following.rows(subscriber, "SET statement_timeout = '2min'", "DECLARE lines CURSOR FOR SUBSCRIBE " + view);
        fetch(subscriber, 2);
    }

    /** The next changes, without their frontiers. */
    private static List<String> fetch(Connection subscriber, int count) throws SQLException {
        List<String> changes = new ArrayList<>();
        while (changes.size() < count) {
            Following.rows(subscriber, "FETCH 100 FROM lines").stream()
                    .map(line -> line.substring(line.indexOf('|') + 1))
                    .filter(line -> !line.startsWith("0|"))
                    .forEach(changes::add);
        }
        return changes;
    }
}
