package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.runtime.real.FileTrees;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers and capture nodes that part from the history which the views have shown, or can't go on with it. */
class PostgresHistoriesTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    private static final String ALL = "SELECT * FROM $.t";
    private static final List<String> CAPTURE_NODES = List.of("capture-1", "capture-2", "capture-3");

    /** Both leave the old timeline at one position, and give the new one the same number. */
    @Test
    void aStrandedStandbyIsLeftAndItsOwnPromotionIsAnotherHistory() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("twins", servers, TABLE)) {
            List<PostgresServer> standbys = List.of(servers.standby(), servers.addStandby("second"));
            run("CREATE SOURCE twins FROM POSTGRES (primary '%s', standby '%s', standby '%s', publication 'freshet')"
                    .formatted(
                            servers.url(servers.primary(), "twins"),
                            servers.url(standbys.get(0), "twins"),
                            servers.url(standbys.get(1), "twins")));
            source.createView("twins_v", ALL);
            standbys.forEach(standby ->
                    standby.await("EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)"));
            insertAndCheck(source, 2);
            servers.primary().stop("fast");
            int decoded = source.status("decoding_server")
                            .endsWith(":" + servers.relay(standbys.get(0)).port())
                    ? 0
                    : 1;
            PostgresServer stranded = standbys.get(decoded);
            PostgresServer promoted = standbys.get(1 - decoded);

            promoted.promote();
            source.primary = promoted;
            insertAndCheck(source, 3);
            source.write("SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots");
            insertAndCheck(source, 4);
            assertThat(source.snapshots()).isOne();

            // An earlier release moved a spare slot so, which then passed for proof of the commits before it.
            promoted.stop("fast");
            servers.relay(stranded).cut();
            stranded.promote();
            source.primary = stranded;
            source.write(
                    "INSERT INTO t VALUES (5)",
                    "INSERT INTO t VALUES (6)",
                    "SELECT pg_logical_emit_message(true, 'test', repeat('x', 100)) FROM generate_series(1, 10000)",
                    "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots",
                    "SELECT pg_replication_slot_advance(slot_name, '0/0'::pg_lsn + " + source.status("head")
                            + ") FROM pg_replication_slots");
            servers.heal();
            source.awaitStatus("waiting_for", "erased commits");
            assertThat(run("TABLE twins_v")).containsExactly("1", "2", "3", "4");
        }
    }

    @Test
    void aCopyFromAStandbyThatReplayedAVacuumUnderItIsTakenAgain() {
        String count = "SELECT count(*) FROM $.t";
        try (PostgresCluster servers = new PostgresCluster("autovacuum = off");
                Following source = Following.start(
                        "pruned",
                        servers,
                        "CREATE TABLE t (n int); ALTER TABLE t REPLICA IDENTITY FULL",
                        "INSERT INTO t SELECT 1 FROM generate_series(1, 300)")) {
            source.createView("pruned_v", count);
            source.assertSame("pruned_v", count);
            servers.standby().set("hot_standby_feedback", "off");
            servers.primary().await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE xmin IS NOT NULL)");
            servers.standby().set("max_standby_streaming_delay", "0");
            // The vacuum then comes between the copy's snapshot and its first chunk.
            servers.relay(servers.standby()).setDelay(Duration.ofMillis(150));
            try {
                source.write("ALTER TABLE t ADD note text");
                servers.standby()
                        .await(
                                "EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend' AND state = 'idle in transaction' AND backend_xmin IS NOT NULL)");
                source.write(
                        "DELETE FROM t WHERE ctid IN (SELECT ctid FROM t LIMIT 100)",
                        "VACUUM (TRUNCATE false) t",
                        "SELECT pg_logical_emit_message(true, 'test', 'flushes the vacuum')");
                source.awaitStandby();
            } finally {
                servers.relay(servers.standby()).setDelay(Duration.ZERO);
            }
            assertThat(source.read("TABLE pruned_v")).containsExactly("200");
        }
    }

    /** The slot loses the catalog's row for a table that came and went, which the standby does not take for a conflict. */
    @Test
    void aSlotThatCannotBeDecodedIsReplaced() {
        try (PostgresCluster servers = new PostgresCluster("autovacuum = off");
                Following source = Following.prepare("undecoded", servers, TABLE, "VACUUM")) {
            run(servers.createSource("undecoded"));
            source.createView("undecoded_v", ALL);
            insertAndCheck(source, 2);
            servers.standby().set("hot_standby_feedback", "off");
            servers.primary().await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE catalog_xmin IS NOT NULL)");
            servers.cut();
            servers.standby()
                    .execute("postgres", "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots");
            source.write(
                    "CREATE TABLE scratch (x int); INSERT INTO scratch VALUES (1); DROP TABLE scratch",
                    "VACUUM pg_class",
                    "INSERT INTO t VALUES (3)");
            source.awaitStandby();
            servers.heal();
            source.assertSame("undecoded_v", ALL);
        }
    }

    /** No commit and no slot can prove the new standby's history, but its primary has been running all along. */
    @Test
    void aStandbyThatIsLostJustAfterTheFirstSnapshotCanBeReplaced() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source =
                        Following.prepare("replaced", servers, TABLE, "CREATE TABLE big (id int PRIMARY KEY)")) {
            source.write("INSERT INTO big SELECT generate_series(1, 300000)");
            source.awaitStandby();
            run(servers.createSource("replaced"));
            source.awaitStatus("snapshot_rows > 0 OR state = 'streaming'", "t");
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            source.createView("replaced_v", ALL);
            source.awaitStatus("state", "streaming");

            run("ALTER SOURCE replaced SET (primary '%s', standby '%s')"
                    .formatted(
                            servers.url(servers.primary(), "replaced"),
                            servers.url(servers.addStandby("fresh"), "replaced")));
            insertAndCheck(source, 2);
        }
    }

    /** No commit has been taken, and the stream never passes the primary's new run. */
    @Test
    void aStandbyThatSticksAfterTheFirstSnapshotCanBeReplacedAfterItsPrimaryHasRestarted() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("stuck", servers, TABLE)) {
            source.createView("stuck_v", ALL);
            source.assertSame("stuck_v", ALL);
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            servers.primary().stop("immediate");
            servers.primary().startAgain();
            TestCluster.await(
                    "the primary's log is compared",
                    () -> Following.logs().anyMatch(line -> line.contains("has the history of source stuck")));
            PostgresServer fresh = servers.addStandby("fresh");
            run("ALTER SOURCE stuck SET (primary '%s', standby '%s')"
                    .formatted(servers.url(servers.primary(), "stuck"), servers.url(fresh, "stuck")));
            insertAndCheck(source, 2);
        }
    }

    @Test
    void aReadWaitsForAFirstSnapshotThatCannotStartYet() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("unstarted", servers)) {
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            source.write(TABLE);
            run(servers.createSource("unstarted"));
            assertThatThrownBy(() -> run("SET statement_timeout = '7s'", "TABLE unstarted.t"))
                    .hasMessageStartingWith("57014");
            servers.standby().execute("postgres", "SELECT pg_wal_replay_resume()");
            assertThat(run("TABLE unstarted.t")).containsExactly("1");
        }
    }

    @Test
    void preparedDdlThatHasNotCommittedHoldsNothingUp() {
        try (PostgresCluster servers = new PostgresCluster("max_prepared_transactions = 5");
                Following source =
                        Following.prepare("doubtful", servers, TABLE, "CREATE TABLE locked (id int PRIMARY KEY)")) {
            run(servers.createSourceOnPrimary("doubtful"));
            source.createView("doubtful_v", ALL);
            source.assertSame("doubtful_v", ALL);
            source.write("BEGIN; CREATE INDEX ON locked (id); PREPARE TRANSACTION 'in doubt'");
            source.write("BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'plain'", "COMMIT PREPARED 'plain'");
            source.assertSame("doubtful_v", ALL);
        }
    }

    @Test
    void viewsAreFilledAgainWhenAllCaptureNodesComeBackOldOrEmpty(@TempDir Path saved, @TempDir Path savedLater)
            throws IOException {
        try (TestCluster freshet = TestCluster.start(List.of());
                PostgresCluster servers = new PostgresCluster()) {
            Following source = Following.prepare("forgotten", servers, TABLE);
            servers.standby().stop("fast");
            freshet.psql(
                            source.servers.createSourceOnPrimary("forgotten"),
                            "CREATE MATERIALIZED VIEW v AS SELECT * FROM forgotten.t")
                    .succeeded();
            assertThat(read(freshet, source)).containsExactly("1");
            save(freshet, saved);
            startCaptureNodes(freshet);
            source.write("INSERT INTO t VALUES (2)");
            assertThat(read(freshet, source)).containsExactly("1", "2");

            for (boolean old : List.of(true, false)) {
                putBack(freshet, saved, old);
                source.write(
                        "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE database = 'forgotten'",
                        "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots WHERE database = 'forgotten'",
                        "UPDATE t SET id = id + 10 WHERE id % 10 = 1");
                startCaptureNodes(freshet);
                assertThat(read(freshet, source)).isEqualTo(source.query(source.primary, "TABLE t"));
            }
            comeBackOldBesideAServerThatIsAsOld(freshet, source, savedLater);
            freshet.psql("DROP SOURCE forgotten CASCADE").succeeded();
        }
    }

    /** The slot can continue the old log, and the server has its last commit. Only the views know of a later one. */
    private static void comeBackOldBesideAServerThatIsAsOld(TestCluster freshet, Following source, Path saved)
            throws IOException {
        save(freshet, saved);
        source.primary.stop("fast");
        source.primary.saveFiles();
        source.primary.startAgain();
        startCaptureNodes(freshet);
        source.write("INSERT INTO t VALUES (3)");
        assertThat(read(freshet, source)).contains("3");

        putBack(freshet, saved, true);
        source.primary.stop("immediate");
        source.primary.restoreFiles();
        source.primary.startAgain();
        source.write(
                "SELECT pg_logical_emit_message(true, 'test', repeat('x', 100)) FROM generate_series(1, 10000)",
                "INSERT INTO t VALUES (4)");
        startCaptureNodes(freshet);
        assertThat(read(freshet, source)).isEqualTo(source.query(source.primary, "TABLE t"));
    }

    private static void save(TestCluster freshet, Path saved) throws IOException {
        CAPTURE_NODES.forEach(freshet::kill);
        for (String node : CAPTURE_NODES) {
            FileTrees.copy(freshet.dir().resolve(node), saved.resolve(node));
        }
    }

    private static void putBack(TestCluster freshet, Path saved, boolean old) throws IOException {
        CAPTURE_NODES.forEach(freshet::kill);
        for (String node : CAPTURE_NODES) {
            FileTrees.delete(freshet.dir().resolve(node));
            if (old) {
                FileTrees.copy(saved.resolve(node), freshet.dir().resolve(node));
            }
        }
    }

    private static void startCaptureNodes(TestCluster freshet) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            CAPTURE_NODES.forEach(node -> threads.execute(() -> freshet.freshet("start", node)));
        }
    }

    private static List<String> read(TestCluster freshet, Following source) {
        try (Connection client = freshet.connect(1)) {
            return Following.rows(
                    client,
                    "SET statement_timeout = '2min'",
                    "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'",
                    "TABLE v");
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void insertAndCheck(Following source, int id) {
        source.write("INSERT INTO t VALUES (" + id + ")");
        source.assertSame(source.name + "_v", ALL);
    }
}
