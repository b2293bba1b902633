package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.GatewayReach;
import io.freshet.cli.status.Admin;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** The only replica that has a source's latest commits stays until another has them. */
class StandInsTest {
    /** Twice as long as a replica takes to leave. */
    private static final int WATCHED_SECONDS = 10;

    @Test
    void drainWaitsForAReplicaThatIsCutOff() {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.freshet("fault", "isolate", "a-r2").succeeded();
            commitARow(cluster);
            assertLeavesOnlyAfter(
                    cluster, "a-r1", () -> cluster.freshet("fault", "heal").succeeded(), "drain", "a-r1");
        }
    }

    @Test
    void applyWaitsForAReplicaThatIsDown() {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.kill("a-r1");
            commitARow(cluster);
            assertLeavesOnlyAfter(
                    cluster, "a-r2", () -> cluster.freshet("start", "a-r1").succeeded(), "apply", "--replicas", 1);
        }
    }

    @Test
    void drainOfASilentReplicaWaitsForOneThatIsCutOff() {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.freshet("fault", "isolate", "a-r2").succeeded();
            commitARow(cluster);
            cluster.kill("a-r1");
            assertLeavesOnlyAfter(
                    cluster, "a-r1", () -> cluster.freshet("fault", "heal").succeeded(), "drain", "a-r1");
        }
    }

    @Test
    void aGatewayThatIsCutOffIsStoppedBeforeItDrains() throws IOException {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.freshet("fault", "isolate", "gateway-2").succeeded();
            LocalCluster local = LocalCluster.open(cluster.dir());
            try (Admin admin = new Admin(local.config())) {
                GatewayReach.require(List.of("gateway-1", "gateway-2"), local, admin);
            }

            assertThat(local.processes().find("gateway-1")).isPresent();
            assertThat(local.processes().find("gateway-2")).isEmpty();
        }
    }

    /** As when {@code freshet node} runs it, which writes no pid. */
    @Test
    void aGatewayThatIsCutOffAndHasNoKnownProcessIsNotTakenForStopped() throws IOException {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.freshet("fault", "isolate", "gateway-2").succeeded();
            Path pid = cluster.dir().resolve("run/gateway-2.pid");
            Path hidden = Files.move(pid, cluster.dir().resolve("hidden"));
            LocalCluster local = LocalCluster.open(cluster.dir());
            try (Admin admin = new Admin(local.config())) {
                assertThatThrownBy(() -> GatewayReach.require(List.of("gateway-2"), local, admin))
                        .hasMessageEndingWith("--stopped");
            } finally {
                Files.move(hidden, pid);
            }
        }
    }

    private static void commitARow(TestCluster cluster) {
        assertThat(cluster.psql(
                                "CREATE TABLE a.t (id int PRIMARY KEY)",
                                "INSERT INTO a.t VALUES (1)",
                                "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t",
                                "TABLE v")
                        .succeeded())
                .isEqualTo("1");
    }

    private static void assertLeavesOnlyAfter(TestCluster cluster, String leaving, Runnable mend, Object... command) {
        CompletableFuture<Program.Result> shrinking = CompletableFuture.supplyAsync(() -> cluster.freshet(command));
        assertThatExceptionOfType(TimeoutException.class)
                .isThrownBy(() -> shrinking.get(WATCHED_SECONDS, TimeUnit.SECONDS));
        assertThat(cluster.status(leaving).path("draining").asBoolean()).isFalse();

        mend.run();
        assertThat(shrinking.join().succeeded()).contains("Draining: " + leaving);
        assertThat(cluster.psql("SELECT count(*) FROM freshet.changes('a', 0, 1)")
                        .succeeded())
                .isEqualTo("1");
    }
}
