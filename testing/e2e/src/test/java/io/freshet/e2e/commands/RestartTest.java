package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.machines.Steering;
import io.freshet.cli.status.Admin;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartTest {
    private static final int CLIENTS = 40;

    private final AtomicInteger acknowledged = new AtomicInteger();
    private final AtomicInteger dismissed = new AtomicInteger();
    private final AtomicInteger inDoubt = new AtomicInteger();
    private volatile boolean restarting = true;

    @Test
    void writersThatGoToTheNextGatewayAreToldWhatWasRunAndEndUpSpread()
            throws InterruptedException, ExecutionException {
        try (TestCluster cluster = TestCluster.start(List.of("a"));
                ExecutorService threads = Executors.newCachedThreadPool()) {
            cluster.psql(
                            "CREATE TABLE a.t (id int PRIMARY KEY, n int)",
                            "INSERT INTO a.t VALUES (1, 0)",
                            "CREATE MATERIALIZED VIEW v AS SELECT n FROM a.t")
                    .succeeded();
            List<Future<Integer>> clients = IntStream.range(0, CLIENTS)
                    .mapToObj(_ -> threads.submit(() -> write(cluster)))
                    .toList();
            try {
                cluster.freshet("restart").succeeded();
            } finally {
                restarting = false;
            }

            int onFirst = 0;
            for (Future<Integer> client : clients) {
                onFirst += client.get() == 1 ? 1 : 0;
            }
            assertThat(onFirst).isBetween(CLIENTS / 4, CLIENTS * 3 / 4);
            assertThat(dismissed.get()).isGreaterThan(inDoubt.get());
            assertThat(Integer.parseInt(cluster.psql("SELECT n FROM a.t").succeeded()))
                    .isBetween(acknowledged.get(), acknowledged.get() + inDoubt.get());
        }
    }

    @Test
    void commandsWithACopyOfTheFileLeaveEveryNodeOnItsFolder(@TempDir Path copy) throws IOException {
        try (TestCluster cluster = TestCluster.start(List.of())) {
            cluster.config().save(copy.resolve(ClusterConfig.FILE_NAME));
            JsonNode before = cluster.status("worker-1").get("pid");
            Program.freshet("restart", "--dir", copy).succeeded();
            cluster.kill("store-1-1");
            assertThat(Program.freshet("start", "store-1-1", "--dir", copy).failed())
                    .contains("other folders");
            assertThat(Program.freshet("replace", "store-1-1", "--dir", copy).succeeded())
                    .contains("not here");

            assertThat(cluster.config().nodes()).noneMatch(node -> Files.exists(copy.resolve(node.name())));
            assertThat(cluster.status("worker-1").get("pid")).isNotNull().isNotEqualTo(before);
        } finally {
            LocalCluster.open(copy).down();
        }
    }

    @Test
    void aDrainIsRunAgainAndABackupOutlastsANewShard(@TempDir Path scratch) throws IOException {
        Path backup = scratch.resolve("backup");
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.psql(
                            "CREATE TABLE a.t (id int PRIMARY KEY)",
                            "INSERT INTO a.t VALUES (1)",
                            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM a.t")
                    .succeeded();
            cluster.freshet("backup", "--to", backup).succeeded();
            Path earlier = Files.createDirectory(scratch.resolve("earlier"));
            cluster.config().save(earlier.resolve(ClusterConfig.FILE_NAME));
            String laterVoter =
                    "store-%d-1".formatted(cluster.config().shardMap().shards().size() + 1);
            cluster.freshet(
                            "apply",
                            "--shards",
                            cluster.config().shardMap().shards().size() + 1)
                    .succeeded();
            assertThat(Program.freshet("go-on", "--without", laterVoter, "--dir", earlier)
                            .failed())
                    .contains(laterVoter + " is running");
            cluster.freshet("restore", "--from", backup).succeeded();
            assertThat(cluster.psql("SELECT * FROM v").succeeded()).isEqualTo("1");

            Path stale = Files.createDirectory(scratch.resolve("stale"));
            cluster.config().save(stale.resolve(ClusterConfig.FILE_NAME));
            cluster.freshet("drain", "gateway-2").succeeded();
            Program.freshet("drain", "gateway-2", "--dir", stale).succeeded();
            assertThat(cluster.freshet("drain", "a-r9").failed()).contains("a-r9");
        }
    }

    /** The source is idle, so the replica that is cut off is as far as the other. */
    @Test
    void aReplicaThatIsCutOffStandsInForNone() throws IOException {
        try (TestCluster cluster = TestCluster.start(List.of("a"))) {
            cluster.freshet("fault", "isolate", "a-r2").succeeded();
            try (Admin admin = new Admin(cluster.config());
                    Steering steering = new Steering(LocalCluster.open(cluster.dir()), _ -> {})) {
                TestCluster.await("others have been heard, and it never was or is overdue", () -> {
                    long asked = System.nanoTime();
                    Map<String, Heard> roll = admin.roll(Duration.ofSeconds(1));
                    Heard last = roll.get("a-r2");
                    return last == null ? !roll.isEmpty() : last.isOverdue(asked);
                });

                // The first of each group goes before the second of any.
                assertThatThrownBy(() -> steering.restartAll(null, node -> {
                            boolean isLaterVoter =
                                    node.role().isVoter() && !node.name().endsWith("-1");
                            if (isLaterVoter || node.role() == Role.REPLICA) {
                                throw new CancellationException(isLaterVoter ? "passed over" : node.name());
                            }
                        }))
                        .hasMessage("passed over");
            }
        }
    }

    /** Returns the gateway that it ends up on. */
    private int write(TestCluster cluster) throws InterruptedException {
        for (int gateway = 1; ; gateway = 3 - gateway) {
            boolean connected = false;
            try (Connection connection = cluster.connect(gateway);
                    Statement sql = connection.createStatement()) {
                connected = true;
                do {
                    sql.execute("UPDATE a.t SET n = n + 1 WHERE id = 1");
                    acknowledged.incrementAndGet();
                    Thread.sleep(Duration.ofMillis(50));
                } while (restarting);
                return gateway;
            } catch (SQLException e) {
                if (connected) {
                    ("57P01".equals(e.getSQLState()) ? dismissed : inDoubt).incrementAndGet();
                }
                Thread.sleep(Duration.ofMillis(50));
            }
        }
    }
}
