package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import org.junit.jupiter.api.Test;

/** A slot is never in its server's way. */
class PostgresSlotsTest {
    private static final String COUNT = "SELECT count(*) FROM $.t";

    @Test
    void itConfirmsAllBeforeItsPrimaryShutsDownAndGoesOnceItsSourceIsStopped() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("tidy", servers, "CREATE TABLE t (id serial PRIMARY KEY)")) {
            PostgresServer server = servers.primary();
            servers.standby().stop("fast");
            run(servers.createSourceOnPrimary("tidy"));
            source.createView("tidy_v", COUNT);
            for (int round = 0; round < 3; round++) {
                source.assertSame("tidy_v", COUNT);
                source.write("INSERT INTO t SELECT FROM generate_series(1, 100000)");
                server.stop("fast");
                if (round == 0) {
                    server.saveFiles();
                }
                servers.cut();
                server.startAgain();
                assertThat(source.query(server, """
                        SELECT count(*) FROM pg_replication_slots, pg_logical_slot_peek_binary_changes(slot_name, NULL, NULL,
                            'proto_version', '1', 'publication_names', 'freshet') WHERE database = 'tidy'""")).containsExactly("0");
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
            run("ALTER SOURCE tidy RESYNC");
            source.assertSame("tidy_v", COUNT);
        }
    }
}
