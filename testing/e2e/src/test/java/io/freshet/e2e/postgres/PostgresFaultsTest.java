package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers and capture nodes fail while money moves between accounts. The view must end right, and never show a gap. */
class PostgresFaultsTest {
    private static final String[] ACCOUNTS = {
        "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint)",
        "INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 100) i"
    };
    private static final String BALANCES = "SELECT * FROM $.accounts";
    private static final String TRANSFER =
            "UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END WHERE id IN (1, %d)";

    private final SplittableRandom random = new SplittableRandom(1);

    private Following start(String name, PostgresCluster servers) {
        Following source = Following.start(name, servers, ACCOUNTS);
        source.createView(name + "_v", BALANCES);
        transferAndCheck(source);
        return source;
    }

    private void transfer(Following source) {
        source.write(random.ints(10, 2, 101).mapToObj(TRANSFER::formatted).toArray(String[]::new));
    }

    private void transferAndCheck(Following source) {
        transfer(source);
        source.assertSame(source.name + "_v", BALANCES);
    }

    @Test
    void restartsASwitchOfStandbyAndAPromotionNeedNoNewSnapshot() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = start("moving", servers)) {
            PostgresServer first = servers.standby();
            first.stop("immediate");
            transfer(source);
            Following.awaitStall("moving_v", "does not answer");
            first.startAgain();
            transferAndCheck(source);

            servers.primary().stop("fast");
            servers.primary().startAgain();
            transferAndCheck(source);

            PostgresServer second = servers.addStandby("second");
            run("ALTER SOURCE moving SET (primary '%s', standby '%s', standby '%s')"
                    .formatted(
                            servers.url(servers.primary(), "moving"),
                            servers.url(first, "moving"),
                            servers.url(second, "moving")));
            TestCluster.await(
                    "a spare slot",
                    () -> !source.query(
                                    second, "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL")
                            .isEmpty());
            transferAndCheck(source);
            first.stop("fast");
            transferAndCheck(source);
            assertThat(source.status("decoding_server"))
                    .endsWith(":" + servers.relay(second).port());

            // The old primary goes on answering, and must not be believed.
            second.promote();
            source.write("UPDATE accounts SET balance = 1000000");
            source.primary = second;
            transferAndCheck(source);
            assertThat(source.status("primary_server"))
                    .endsWith(":" + servers.relay(second).port());
            assertThat(source.snapshots()).isOne();
        }
    }

    @Test
    void aFailoverThatErasesShownCommitsStopsTheViewsUntilAnOperatorAcceptsIt() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = start("erased", servers)) {
            PostgresServer behind = servers.addStandby("behind");
            run("ALTER SOURCE erased SET (primary '%s', standby '%s', standby '%s')"
                    .formatted(
                            servers.url(servers.primary(), "erased"),
                            servers.url(servers.standby(), "erased"),
                            servers.url(behind, "erased")));
            behind.set("primary_conninfo", "");
            TestCluster.await(
                    "no streaming",
                    () -> source.query(behind, "SELECT 1 FROM pg_stat_wal_receiver")
                            .isEmpty());
            transferAndCheck(source);
            List<String> shown = run("SELECT * FROM erased_v");

            servers.primary().stop("immediate");
            behind.promote();
            source.primary = behind;
            transfer(source);
            Following.awaitStall("erased_v", "erased commits that views have shown");
            assertThat(source.status("state")).isEqualTo("stopped");
            assertThat(run("SELECT * FROM erased_v")).isEqualTo(shown);

            source.write("SELECT pg_switch_wal()");
            run("ALTER SOURCE erased RESYNC");
            transferAndCheck(source);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreFromAColdCopyStopsTheSourceUntilAnOperatorAcceptsIt(boolean seenWhileBehind) {
        String name = "cold_" + seenWhileBehind;
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(name, servers, ACCOUNTS)) {
            PostgresServer server = servers.primary();
            servers.standby().stop("immediate");
            run(servers.createSourceOnPrimary(name));
            source.createView(name + "_v", BALANCES);
            transferAndCheck(source);
            server.stop("fast");
            server.saveFiles();
            server.startAgain();
            transferAndCheck(source);
            source.write("SELECT pg_switch_wal()");
            transferAndCheck(source);
            List<String> shown = run("TABLE " + name + "_v");

            servers.cut();
            server.stop("immediate");
            server.restoreFiles();
            server.startAgain();
            if (seenWhileBehind) {
                servers.heal();
                source.awaitStatus("waiting_for", "erased commits");
                // Without its slot there is nothing more to be learnt from the server.
                source.write(
                        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database IS NOT NULL");
            }
            for (int i = 0; i < 2; i++) {
                source.write(
                        "SELECT pg_logical_emit_message(true, 'test', 'no published change')",
                        "SELECT pg_switch_wal()");
            }
            transfer(source);
            servers.heal();
            String leader = source.leader();
            source.awaitStatus("waiting_for", "erased commits");
            Following.freshet().kill(leader);
            Following.freshet().restart(leader);
            source.awaitStatus("waiting_for", "erased commits");
            assertThat(source.status("state")).isEqualTo("stopped");
            assertThat(run("TABLE " + name + "_v")).isEqualTo(shown);

            run("ALTER SOURCE " + name + " RESYNC");
            transferAndCheck(source);
        }
    }

    @Test
    void aLostSlotMeansANewSnapshotWhoseDifferenceIsOneStep() {
        PostgresCluster servers = Following.shared(1);
        try (Following source = start("lost", servers)) {
            String before = source.status("head");
            servers.cut();
            source.write(
                    "DELETE FROM accounts WHERE id = 100",
                    "INSERT INTO accounts VALUES (101, 0)",
                    "UPDATE accounts SET balance = -5 WHERE id = 99");
            servers.standby()
                    .execute(
                            "lost",
                            "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots WHERE database = 'lost'",
                            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = 'lost'");
            servers.heal();
            source.assertSame("lost_v", BALANCES);
            assertThat(source.snapshots()).isEqualTo(2);
            assertThat(run("SELECT count(*) FROM freshet.changes('lost', " + before + ", " + Long.MAX_VALUE + ")"))
                    .containsExactly("3");
        }
    }

    @Test
    void aLeaderThatDiesHalfwayThroughTheSnapshotOrLaterLosesAndDoublesNothing() throws SQLException {
        PostgresCluster servers = Following.shared(2);
        String totals = "SELECT count(*), sum(balance), sum(balance * id) AS weighted FROM $.accounts";
        try (Following source = Following.prepare(
                        "crash",
                        servers,
                        ACCOUNTS[0],
                        "INSERT INTO accounts SELECT i, 0 FROM generate_series(1, 500000) i");
                Connection connection = source.connect(source.primary)) {
            try (Writer writer = new Writer(step -> Following.rows(
                    connection, TRANSFER.formatted(2 + step * 7919 % 499_999), "SELECT pg_sleep(0.002)"))) {
                servers.relay(servers.standby()).setDelay(Duration.ofMillis(40));
                run(servers.createSource("crash"));
                source.createView("crash_v", totals);
                source.awaitStatus("snapshot_rows > 0", "t");
                servers.relay(servers.standby()).setDelay(Duration.ofSeconds(1));
                Following.awaitStall("crash_v", "the first snapshot is");
                String leader = source.leader();
                Following.freshet().kill(leader);
                servers.relay(servers.standby()).setDelay(Duration.ZERO);
                assertThat(source.read("SELECT * FROM crash_v").getFirst()).startsWith("500000|0|");
                assertThat(source.snapshots()).isOne();
                Following.freshet().restart(leader);

                for (String node : List.of(source.leader(), Following.lastElected("controller-./main"))) {
                    Following.freshet().kill(node);
                    writer.await(50);
                    assertThat(source.read("SELECT * FROM crash_v").getFirst()).startsWith("500000|0|");
                    Following.freshet().restart(node);
                }
            }
            source.assertSame("crash_v", totals);
            assertThat(source.snapshots()).isOne();
        }
    }
}
