package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A slot is never in its server's way. A server that is shutting down waits only for a stream that it already has, so one must be open
 * when the shutdown begins. These voters wait long for a silent leader, so that elections come when the tests force them.
 */
class PostgresSlotsTest {
    private static final String COUNT = "SELECT count(*) FROM $.t";
    private static final String TABLE = "CREATE TABLE t (id serial PRIMARY KEY)";
    private static final String MANY_ROWS = "INSERT INTO t SELECT FROM generate_series(1, 100000)";
    private static final String SENDER = "SELECT active_pid FROM pg_replication_slots WHERE active";
    private static final String UNCONFIRMED = """
            SELECT count(*) FROM pg_replication_slots, pg_logical_slot_peek_binary_changes(slot_name, NULL, NULL,
                'proto_version', '1', 'publication_names', 'freshet') WHERE database = current_database()""";

    @AutoClose
    private static final TestCluster FRESHET = TestCluster.start(List.of(), "--set=consensus.failure_timeout_ms=3000");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itConfirmsAllBeforeItsPrimaryShutsDownAndGoesOnceItsSourceIsStopped(boolean withElection) {
        String name = withElection ? "elected" : "tidy";
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(name, servers, TABLE).by(FRESHET)) {
            PostgresServer server = servers.primary();
            servers.standby().stop("fast");
            run(FRESHET, servers.createSourceOnPrimary(name));
            source.createView("tidy_v", COUNT);
            for (int round = 0; round < 3; round++) {
                source.assertSame("tidy_v", COUNT);
                if (withElection) {
                    shutDownThroughAnElection(source);
                } else {
                    source.write(MANY_ROWS);
                    server.stop("fast");
                }
                if (round == 0) {
                    server.saveFiles();
                }
                servers.cut();
                server.startAgain();
                assertThat(source.query(server, UNCONFIRMED)).containsExactly("0");
                servers.heal();
            }
            source.assertSame("tidy_v", COUNT);
            assertThat(source.snapshots()).isOne();

            server.stop("immediate");
            server.restoreFiles();
            server.startAgain();
            source.awaitStatus("state", "stopped");
            server.await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = '" + name + "')");
            source.write("INSERT INTO t SELECT FROM generate_series(1, 250000)");
            assertThat(source.status("state")).isEqualTo("stopped");
            run(FRESHET, "ALTER SOURCE " + name + " RESYNC");
            source.assertSame("tidy_v", COUNT);
        }
    }

    @Test
    void itOutlastsASenderThatIsSilentDuringTheShutdown() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("patient", servers, TABLE).by(FRESHET)) {
            PostgresServer server = servers.primary();
            servers.standby().stop("fast");
            run(FRESHET, servers.createSourceOnPrimary("patient"));
            source.createView("patient_v", COUNT);
            source.assertSame("patient_v", COUNT);
            String sender = source.query(server, SENDER).getFirst();
            Program.run(List.of("sh", "-c", "kill -STOP " + sender)).succeeded();
            source.write("INSERT INTO t DEFAULT VALUES");
            CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> server.stop("fast"));
            Program.run(List.of("sh", "-c", "sleep 6; kill -CONT " + sender)).succeeded();
            stopped.join();
            servers.cut();
            server.startAgain();
            assertThat(source.query(server, UNCONFIRMED)).containsExactly("0");
            servers.heal();
        }
    }

    @Test
    void aServerThatIsSilentWhileItHasTheStreamKeepsIt() throws InterruptedException {
        String sender = "SELECT active_pid FROM pg_replication_slots WHERE database = 'silent'";
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("silent", servers, TABLE).by(FRESHET)) {
            run(FRESHET, servers.createSource("silent"));
            source.read("TABLE silent.t");
            String pid = source.query(source.servers.standby(), sender).getFirst();
            Program.run(List.of("bash", "-c", "kill -STOP " + pid)).succeeded();
            try {
                source.write("INSERT INTO t DEFAULT VALUES");
                Thread.sleep(Duration.ofSeconds(17));
            } finally {
                Program.run(List.of("bash", "-c", "kill -CONT " + pid)).succeeded();
            }
            assertThat(source.read("TABLE silent.t")).containsExactly("1");
            assertThat(source.query(source.servers.standby(), sender)).containsExactly(pid);
        }
    }

    @Test
    void aStatusThatIsReadDuringAnElectionIsTheNextLeaders() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("asked", servers, TABLE).by(FRESHET)) {
            run(FRESHET, servers.createSource("asked"));
            source.awaitStatus("state", "streaming");
            String leader = source.leader();
            FRESHET.kill(leader);
            try {
                while (source.leader().equals(leader)
                        || !source.status("reachable").equals("t")) {
                    assertThat(source.status("state")).isEqualTo("streaming");
                }
            } finally {
                FRESHET.restart(leader);
            }
        }
    }

    /** The sender is frozen until the election is over, so the leader is deposed with commits yet to come. */
    private static void shutDownThroughAnElection(Following source) {
        String leader = source.leader();
        String sender = source.query(source.primary, SENDER).getFirst();
        source.write(MANY_ROWS);
        Program.run(List.of("sh", "-c", "kill -STOP " + sender)).succeeded();
        CompletableFuture<Void> stopped;
        try {
            source.write("INSERT INTO t DEFAULT VALUES");
            stopped = CompletableFuture.runAsync(() -> source.primary.stop("fast"));
            TestCluster.await("the server refuses logins", () -> !takesLogins(source.primary));
            FRESHET.pause(leader);
            TestCluster.await("another node leads", () -> !source.leader().equals(leader));
        } finally {
            FRESHET.resume(leader);
            Program.run(List.of("sh", "-c", "kill -CONT " + sender)).succeeded();
        }
        stopped.join();
    }

    private static boolean takesLogins(PostgresServer server) {
        try (Connection _ = server.connect()) {
            return true;
        } catch (SQLException e) {
            return false;
        }
    }
}
