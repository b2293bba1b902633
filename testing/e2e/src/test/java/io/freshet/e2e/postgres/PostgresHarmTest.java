package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.bench.wire.Endpoint;
import io.freshet.catalog.access.ScramVerifier;
import io.freshet.cli.cluster.Layout;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.postgres.server.Slot;
import io.freshet.servers.Relay;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Freshet does the user's database no harm, and nothing in that database does Freshet any. */
class PostgresHarmTest {
    private static final String ALL = "SELECT * FROM $.t";
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";

    @Test
    void createSaysWhichWritesThePublicationMakesPostgresRefuse() {
        List<String> tables = List.of("keyless", "deferred", "unlogged_key", "listed", "filtered", "computed");
        try (Following source = Following.prepare("refused", Following.shared(2), """
                CREATE TABLE keyless (id int); CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
                CREATE TABLE unlogged_key (id int PRIMARY KEY); ALTER TABLE unlogged_key REPLICA IDENTITY NOTHING;
                CREATE TABLE listed (id int PRIMARY KEY, n int); ALTER TABLE listed REPLICA IDENTITY FULL;
                CREATE TABLE filtered (id int PRIMARY KEY, n int);
                CREATE TABLE computed (id int, twice int GENERATED ALWAYS AS (2 * id) VIRTUAL); ALTER TABLE computed REPLICA IDENTITY FULL;
                CREATE TABLE t (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (2 * id) VIRTUAL); DROP PUBLICATION freshet;
                CREATE PUBLICATION freshet FOR TABLE keyless, deferred, unlogged_key, listed (id), filtered WHERE (n > 0), computed, t""")) {
            String create = source.servers.createSource("refused");
            for (String table : tables) {
                assertThatThrownBy(() -> source.write("DELETE FROM " + table)).hasMessageContaining("cannot delete");
                assertThatThrownBy(() -> run(create))
                        .hasMessageContaining(
                                "refuse every UPDATE and DELETE on a table, because \"public\".\"" + table + "\"");
            }
            source.write("DROP TABLE " + String.join(", ", tables));
            run(create);
            source.awaitStatus("left_out", "twice");

            source.write(
                    "CREATE TABLE later (id int); ALTER PUBLICATION freshet ADD TABLE later; INSERT INTO later VALUES (1), (1)");
            source.awaitStatus("left_out", "REPLICA IDENTITY FULL");
            assertThat(source.read("TABLE refused.later")).containsExactly("1", "1");
        }
    }

    @Test
    void aHugeValueFailsOnlyItsReadersUntilItIsMended() {
        String narrow = "SELECT id, note FROM $.t";
        String lengths = "SELECT id, length(big) FROM $.t";
        String insert = "INSERT INTO t VALUES (%d, convert_to(repeat('x', 200000000), 'UTF8'), 'after')";
        try (Following source = Following.start(
                "huge",
                Following.shared(2),
                "CREATE TABLE t (id int PRIMARY KEY, big bytea COMPRESSION lz4, note text)",
                insert.formatted(1))) {
            source.createView("huge_narrow", narrow);
            source.createView("huge_lengths", lengths);
            source.assertSame("huge_narrow", narrow);
            source.write(insert.formatted(2), "UPDATE t SET note = 'changed'");
            source.assertSame("huge_narrow", narrow);
            assertThatThrownBy(() -> source.read("TABLE huge_lengths"))
                    .hasMessageContainingAll("54000", "huge.t.big has a value that makes its row bigger");
            source.write("UPDATE t SET big = 'small' WHERE id = 1", "DELETE FROM t WHERE id = 2");
            source.assertSame("huge_lengths", lengths);
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void aBadByteInADatabaseWithNoEncodingFailsOnlyItsReadersUntilItIsMended() {
        String insert = "INSERT INTO t VALUES (E'key\\xff%d', E'caf\\xe9', 1)";
        Following.shared(2).createDatabase("bytes", "TEMPLATE template0 ENCODING 'SQL_ASCII'");
        try (Following source = new Following("bytes", Following.shared(2))) {
            source.write(
                    "CREATE TABLE t (id text PRIMARY KEY, \"é\" text, n int); INSERT INTO t VALUES ('good', 'thé', 1)",
                    insert.formatted(1));
            run(source.servers.createSource("bytes"));
            source.createView("bytes_text", "SELECT \"é\" FROM $.t");
            assertThat(source.read("SELECT sum(n) FROM bytes.t")).containsExactly("2");
            source.write(insert.formatted(2));
            assertThat(source.read("SELECT sum(n) FROM bytes.t")).containsExactly("3");
            assertThatThrownBy(() -> source.read("TABLE bytes_text"))
                    .hasMessageContainingAll("22021", "is not valid UTF-8", "Update or delete");
            source.write("UPDATE t SET \"é\" = 'café' WHERE id <> 'good'");
            assertThat(source.read("TABLE bytes_text")).containsExactly("café", "café", "thé");
            for (String call : List.of("length(\"é\")", "\"é\" LIKE 'th_'", "\"é\"::varchar(3)")) {
                assertThatThrownBy(() -> source.read("SELECT " + call + " FROM bytes.t"))
                        .hasMessageContainingAll("0A000", "SQL_ASCII");
            }
            assertThat(source.read("SELECT count(*) FROM bytes.t WHERE \"é\" LIKE 'caf%' AND length(n::text) = 1"))
                    .containsExactly("2");
        }
    }

    @Test
    void aByteThatIsNoCharacterOfACodePageFailsOnlyItsReadersUntilItIsMended() {
        String insert = "INSERT INTO t VALUES ('€%1$d', convert_from('\\x81', 'WIN1252'), 1), ('ÿ%1$d', 'thé', 1)";
        Following.shared(2).createDatabase("windows", "TEMPLATE template0 ENCODING 'WIN1252'");
        try (Following source = new Following("windows", Following.shared(2))) {
            source.write("CREATE TABLE t (id text PRIMARY KEY, \"é\" text, n int)", insert.formatted(1));
            run(source.servers.createSource("windows"));
            source.createView("windows_all", ALL);
            source.createView("windows_ids", "SELECT id FROM $.t");
            source.assertSame("windows_ids", "SELECT id FROM t");
            source.write(insert.formatted(2));
            source.assertSame("windows_ids", "SELECT id FROM t");
            assertThatThrownBy(() -> source.read("TABLE windows_all"))
                    .hasMessageContainingAll("22021", "Update or delete");
            source.write("UPDATE t SET \"é\" = 'œuf' WHERE id LIKE '€%'");
            source.assertSame("windows_all", ALL);
            for (String call : List.of(
                    "md5(id)", "octet_length(id)", "ascii(id)", "id::bytea", "chr(n + 127)", "max(id COLLATE \"C\")")) {
                assertThatThrownBy(() -> source.read("SELECT " + call + " FROM windows.t"))
                        .hasMessageContainingAll("0A000", "WIN1252");
            }
            String exact =
                    "SELECT md5(n::text), length(id), md5(convert_to(id, 'UTF8')) AS bytes, upper(id COLLATE \"C\") FROM $.t";
            source.createView("windows_exact", exact);
            source.assertSame("windows_exact", exact);
            assertThat(source.read("SELECT max(id COLLATE ucs_basic) FROM windows.t"))
                    .containsExactly("€2");
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void onlyFreshetCanTakeTheHoldAndAnImpatientWriterOutlastsIt() throws Exception {
        try (Following source = Following.start(
                        "held",
                        Following.shared(2),
                        TABLE,
                        "CREATE TABLE u (id int PRIMARY KEY)",
                        "CREATE ROLE app; GRANT ALL ON t TO app; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO app",
                        "ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO app; ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO app");
                Connection holder = source.connect(source.primary);
                Connection app = source.connect(source.primary)) {
            run("ALTER SOURCE held INSTALL HOLD USING '" + source.primary.url("held") + "'");
            String schema = source.query(
                            source.primary, "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'freshet_hold%'")
                    .getFirst();
            Following.rows(app, "SET ROLE app", "SET lock_timeout = '1ms'");
            for (String attempt : List.of(
                    "SELECT " + schema + ".take()",
                    "SELECT setval('" + schema + ".armed', 1)",
                    "DO $$ BEGIN LOCK " + schema + ".gate; END $$")) {
                assertThatThrownBy(() -> Following.rows(app, attempt)).hasMessageContaining("permission denied");
            }

            // No trigger is set off until a hold is near, so none is pending here.
            Following.rows(app, "BEGIN", "UPDATE t SET n = 1", "TRUNCATE t", "ROLLBACK");
            assertThat(Following.rows(
                            holder,
                            "SET ROLE freshet",
                            "SELECT setval('" + schema + ".armed', 1)",
                            "BEGIN",
                            "SELECT " + schema + ".take()"))
                    .containsExactly("t");
            try (Writer writer = new Writer(_ -> Following.rows(app, "UPDATE t SET n = n + 1"))) {
                source.primary.await(
                        "EXISTS (SELECT FROM pg_locks WHERE mode = 'RowShareLock' AND NOT granted AND waitstart < now() - interval '20 ms')");
                Following.rows(holder, "COMMIT");
                writer.await(10);
            }

            // A trigger of an earlier release's, which is always armed, is replaced.
            String functions = "SELECT left(proname, 5) FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid";
            String table =
                    source.query(source.primary, "SELECT 'u'::regclass::oid").getFirst();
            source.write("ALTER FUNCTION %s.wait_%s RENAME TO pass_%2$s".formatted(schema, table));
            run("ALTER SOURCE held INSTALL HOLD USING '" + source.primary.url("held") + "'");
            assertThat(source.query(source.primary, functions)).containsExactly("wait_", "wait_");

            // A dump may be restored without its privileges.
            source.write("REVOKE ALL ON " + schema + ".armed FROM PUBLIC");
            Following.rows(app, "UPDATE t SET n = 0");

            // While one table is in use, the other's trigger goes, and its lock is not kept.
            Following.rows(holder, "RESET ROLE", "BEGIN", "TABLE u");
            CompletableFuture<List<String>> removal =
                    CompletableFuture.supplyAsync(() -> run("ALTER SOURCE held REMOVE HOLD"));
            TestCluster.await(
                    "one trigger is left",
                    () -> source.query(source.primary, "SELECT tgrelid::regclass FROM pg_trigger")
                            .equals(List.of("u")));
            Following.rows(app, "UPDATE t SET n = 0");
            Following.rows(holder, "COMMIT");
            removal.join();
            assertThat(source.query(source.primary, "SELECT FROM pg_namespace WHERE nspname = '" + schema + "'"))
                    .isEmpty();
        }
    }

    @Test
    void aCopyGivesWayToDdlOnItsTable() {
        String totals = "SELECT count(*), sum(n) FROM $.late";
        try (Following source = Following.start(
                "yielding",
                Following.shared(2),
                TABLE,
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t",
                "CREATE TABLE late (id int PRIMARY KEY, n int); INSERT INTO late SELECT i, i FROM generate_series(1, 500000) i")) {
            source.read("TABLE yielding.t");
            Relay relay = source.servers.relay(source.servers.standby());
            try {
                relay.setDelay(Duration.ofMillis(40));
                source.write("ALTER PUBLICATION freshet ADD TABLE late");
                source.awaitStatus("snapshot_rows > 0", "t");
                relay.setDelay(Duration.ofMillis(500));
                source.write("ALTER TABLE late ADD note text", "UPDATE late SET n = 0 WHERE id < 9");
                source.awaitStandby();
                assertThat(source.status("snapshot_rows BETWEEN 1 AND 499999"))
                        .as("the standby has replayed the DDL in the middle of the copy")
                        .isEqualTo("t");
            } finally {
                relay.setDelay(Duration.ZERO);
            }
            source.assertSame("(" + totals.replace("$", "yielding") + ") totals", totals);
        }
    }

    /** The relay passes 64 kB for each delay, so the copy lasts, and the stream's moments come too late for a read. */
    @Test
    void aReadWaitsForASourceThatACopyHasSlowed() throws InterruptedException {
        try (Following source = Following.start(
                "slowing",
                Following.shared(2),
                "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t",
                "CREATE TABLE late (id int PRIMARY KEY, pad text)",
                "INSERT INTO late SELECT i, repeat('x', 1000) FROM generate_series(1, 20000) i")) {
            source.read("TABLE slowing.t");
            Relay relay = source.servers.relay(source.servers.standby());
            CompletableFuture<List<String>> read;
            try {
                relay.setDelay(Duration.ofMillis(40));
                source.write("ALTER PUBLICATION freshet ADD TABLE late");
                source.awaitStatus("snapshot_rows > 0", "t");
                relay.setDelay(Duration.ofMillis(700));
                read = CompletableFuture.supplyAsync(() -> source.read("TABLE slowing.t"));
                Thread.sleep(Duration.ofSeconds(7));
            } finally {
                relay.setDelay(Duration.ZERO);
            }
            assertThat(read.join()).containsExactly("1");
        }
    }

    @Test
    void flushingTheLogSendsNothingToOtherConsumers() throws SQLException {
        try (Following source = Following.prepare("quiet", Following.shared(2), TABLE);
                Connection open = source.connect(source.primary)) {
            source.write("SELECT pg_create_logical_replication_slot('other', 'test_decoding')");
            Following.rows(open, "BEGIN", "UPDATE t SET n = 1");
            String inserted = source.query(source.primary, "SELECT pg_current_wal_insert_lsn()")
                    .getFirst();
            source.write(Slot.FLUSH_LOG);
            assertThat(source.query(source.primary, "SELECT pg_current_wal_flush_lsn() >= '" + inserted + "'"))
                    .containsExactly("t");
            Following.rows(open, "ROLLBACK");
            assertThat(
                            source.query(
                                    source.primary,
                                    "SELECT data FROM pg_logical_slot_get_changes('other', NULL, NULL, 'skip-empty-xacts', '1')"))
                    .isEmpty();
            source.write("SELECT pg_drop_replication_slot('other')");
        }
    }

    @Test
    void aClusterRestoredBesideTheLiveOneSharesNothingWithIt(@TempDir Path folder) throws SQLException, IOException {
        Path restored = folder.resolve("restored");
        try (Following source = Following.start("drill", Following.shared(2), TABLE)) {
            source.createView("drill_v", ALL);
            run("ALTER SOURCE drill INSTALL HOLD USING '" + source.primary.url("drill") + "'");
            source.assertSame("drill_v", ALL);
            run("CREATE SINK drill FROM drill_v INTO POSTGRES (url '" + source.primary.url("postgres")
                    + "', table 'drilled', key (id))");
            source.primary.await("EXISTS (TABLE drilled)");
            String sessions = "SELECT active_pid FROM pg_replication_slots WHERE database = 'drill'";
            List<String> live = source.query(source.servers.standby(), sessions);
            Following.freshet()
                    .freshet("backup", "--to", folder.resolve("backup"))
                    .succeeded();
            int port = TestCluster.onFreePorts(Layout.of(Following.freshet().config()))
                    .port();
            Program.freshet(
                            "restore",
                            "--new-history",
                            "--from",
                            folder.resolve("backup"),
                            "--dir",
                            restored,
                            "--port",
                            port)
                    .succeeded();

            source.write("INSERT INTO t VALUES (2, 2)");
            Endpoint login = Following.freshet().gateway(1);
            try (Connection copy = DriverManager.getConnection(
                    "jdbc:postgresql://127.0.0.1:" + port + "/freshet", login.user(), login.password())) {
                assertThat(Following.rows(
                                copy,
                                "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'",
                                "TABLE drill_v"))
                        .containsExactly("1|0", "2|2");
                assertThat(source.query(source.servers.standby(), sessions))
                        .hasSize(2)
                        .containsAll(live);
                assertThat(Following.rows(copy, "SELECT name FROM freshet.sinks WHERE stopped"))
                        .containsExactly("drill");
                source.primary.await("(SELECT count(*) FROM drilled) = 2");
                Following.rows(
                        copy,
                        "CREATE OR REPLACE MATERIALIZED VIEW drill_v AS SELECT * FROM drill.t WHERE id = 2",
                        "ALTER SINK drill START");
                source.primary.await("(SELECT count(*) FROM drilled) = 1");
                Following.rows(copy, "DROP SOURCE drill CASCADE");
            }
            source.assertSame("drill_v", ALL);
            assertThat(source.query(source.servers.standby(), sessions)).isEqualTo(live);
            assertThat(source.query(source.primary, "SELECT FROM pg_trigger")).hasSize(1);
        } finally {
            Program.freshet("down", "--dir", restored);
        }
    }

    @Test
    void passwordsArePreparedAsPostgresPreparesThem() throws SQLException {
        try (Connection server = Following.shared(2).primary().connect()) {
            Following.rows(server, "CREATE ROLE prepared");
            for (String password : List.of(
                    "plain",
                    "soft\u00adhyphen",
                    "no\u00a0break\u1680space",
                    "\ufb01\u2168",
                    "\ufb01\u0007",
                    "\ufb01\ud83d\ude00",
                    "\u0627\uff11",
                    "\u00ad",
                    "zero\u200bwidth")) {
                String stored = Following.rows(
                                server,
                                "ALTER ROLE prepared PASSWORD '" + password + "'",
                                "SELECT rolpassword FROM pg_authid WHERE rolname = 'prepared'")
                        .getFirst();
                assertThat(ScramVerifier.parse(stored).orElseThrow().matches(password))
                        .as(password)
                        .isTrue();
            }
        }
    }
}
