package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A slot is never in its server's way. A server that is shutting down waits only for a stream that it already has, and takes no login
 * from a new leader. So these tests have a cluster that keeps its leaders, however busy the machine is. With a quorum, a shutdown need
 * not be confirmed if it met an election.
 */
class PostgresSlotsTest {
    private static final String COUNT = "SELECT count(*) FROM $.t";
    private static final String TABLE = "CREATE TABLE t (id serial PRIMARY KEY)";
    private static final String UNCONFIRMED = """
            SELECT count(*) FROM pg_replication_slots, pg_logical_slot_peek_binary_changes(slot_name, NULL, NULL,
                'proto_version', '1', 'publication_names', 'freshet') WHERE database = current_database()""";

    @AutoClose
    private static final TestCluster FRESHET = TestCluster.withoutElections();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itConfirmsAllBeforeItsPrimaryShutsDownAndGoesOnceItsSourceIsStopped(boolean withQuorum) {
        TestCluster cluster = withQuorum ? Following.freshet() : FRESHET;
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("tidy", servers, TABLE).by(cluster)) {
            PostgresServer server = servers.primary();
            servers.standby().stop("fast");
            run(cluster, servers.createSourceOnPrimary("tidy"));
            source.createView("tidy_v", COUNT);
            for (int round = 0; round < 3; round++) {
                long changes = source.changesOfLeader();
                source.assertSame("tidy_v", COUNT);
                source.write("INSERT INTO t SELECT FROM generate_series(1, 100000)");
                server.stop("fast");
                boolean metAnElection = withQuorum && source.changesOfLeader() > changes;
                if (round == 0) {
                    server.saveFiles();
                }
                servers.cut();
                server.startAgain();
                if (!metAnElection) {
                    assertThat(source.query(server, UNCONFIRMED)).containsExactly("0");
                }
                servers.heal();
            }
            source.assertSame("tidy_v", COUNT);
            assertThat(source.snapshots()).isOne();

            server.stop("immediate");
            server.restoreFiles();
            server.startAgain();
            source.awaitStatus("state", "stopped");
            server.await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = 'tidy')");
            source.write("INSERT INTO t SELECT FROM generate_series(1, 250000)");
            assertThat(source.status("state")).isEqualTo("stopped");
            run(cluster, "ALTER SOURCE tidy RESYNC");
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
            String sender = source.query(server, "SELECT active_pid FROM pg_replication_slots WHERE active")
                    .getFirst();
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
}
