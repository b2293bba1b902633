package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.ClusterStatus;
import io.freshet.cli.status.Deadline;
import io.freshet.cli.status.ViewStatus;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The commands that an operator runs when something has gone wrong already. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepairTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("shop"));
        cluster.psql(
                        "CREATE TABLE shop.items (id int PRIMARY KEY)",
                        "INSERT INTO shop.items VALUES (1)",
                        "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM shop.items",
                        "TABLE total")
                .succeeded();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    @Order(1)
    void statusListsTheViewsEvenIfItsOwnStartUsedUpItsTime() throws IOException {
        try (Admin admin = new Admin(cluster.config())) {
            ClusterStatus status =
                    ClusterStatus.of(LocalCluster.open(cluster.dir()), admin, Deadline.after(Duration.ZERO));

            assertThat(status.views()).map(ViewStatus::name).containsExactly("total");
        }
    }

    @Test
    @Order(1)
    void aStatusThatSeldomRunsCallsNoLiveNodeDown() throws IOException {
        // Once it has a socket, it is stopped for longer than any wait of its own after each 50 ms, ten times.
        String starved = """
                "$0" status --json --dir "$1" &
                while kill -0 $! && ! ls -l /proc/$!/fd | grep -q socket; do sleep 0.01; done
                for _ in {1..10}; do sleep 0.05; kill -STOP $! && sleep 1.1 && kill -CONT $!; done
                wait $!
                """;

        String status = Program.run(List.of(
                        "bash", "-c", starved, Program.FRESHET, cluster.dir().toString()))
                .succeeded();

        assertThat(new ObjectMapper().readTree(status).get("nodes"))
                .isNotEmpty()
                .allMatch(node -> node.get("up").asBoolean());
    }

    @Test
    @Order(2)
    void replaceKeepsTheOnlyCopyOfACommit(@TempDir Path scratch) throws IOException {
        Path folder = cluster.dir().resolve("shop-1");
        cluster.kill("shop-1");
        FileTrees.copy(folder, scratch.resolve("old"));
        cluster.restart("shop-1");
        cluster.kill("shop-3");
        write("INSERT INTO shop.items VALUES (2) ON CONFLICT DO NOTHING");
        cluster.kill("shop-1");
        cluster.kill("shop-2");
        FileTrees.delete(folder);
        FileTrees.copy(scratch.resolve("old"), folder);
        cluster.freshet("start", "shop-1").succeeded();
        cluster.freshet("start", "shop-3").succeeded();

        assertThat(cluster.freshet("replace", "shop-2").failed()).contains("only copy", "go-on");
        Path newMachine = Files.createDirectories(scratch.resolve("new/shop-2")).getParent();
        cluster.config().save(newMachine.resolve(ClusterConfig.FILE_NAME));
        assertThat(Program.freshet("replace", "shop-2", "--host", "127.0.0.2", "--dir", newMachine)
                        .failed())
                .contains("only copy");
        cluster.kill("shop-1");
        FileTrees.delete(folder);
        cluster.freshet("start", "shop-1").succeeded();
        assertThat(cluster.freshet("go-on", "--without", "shop-2").failed()).contains("shop-1 has an empty");

        cluster.restart("shop-2");
        write("INSERT INTO shop.items VALUES (3) ON CONFLICT DO NOTHING");
        assertThat(cluster.psql("SELECT * FROM shop.items ORDER BY id").succeeded())
                .isEqualTo("1\n2\n3");
    }

    @Test
    @Order(3)
    void upLearnsOfADrainThatOutlivedItsCommand() throws IOException {
        try (Admin admin = new Admin(cluster.config())) {
            admin.controller()
                    .changeMembership(Membership.Change.draining(List.of("worker-2")))
                    .join();
            admin.followMembership();
            TestCluster.await(
                    "worker-2 has left", () -> admin.config().find("worker-2").isEmpty());
        }
        assertThat(cluster.freshet("status").succeeded()).doesNotContain("worker-2");
        cluster.freshet("down").succeeded();

        cluster.freshet("up").succeeded();

        assertThat(ClusterConfig.load(cluster.dir().resolve(ClusterConfig.FILE_NAME))
                        .find("worker-2"))
                .isEmpty();
        assertThat(cluster.dir()).isDirectoryContaining("glob:**/worker-2.left-*");
        cluster.freshet("drain", "worker-2").succeeded();
    }

    @Test
    @Order(4)
    void aNewHistoryIsWholeOrDoesNotServe(@TempDir Path scratch) throws IOException {
        Path earlier = scratch.resolve("earlier");
        Path backup = scratch.resolve("backup");
        Path dir = scratch.resolve("restored");
        write("INSERT INTO shop.items VALUES (4) ON CONFLICT DO NOTHING");
        cluster.freshet("backup", "--to", earlier).succeeded();
        write("DELETE FROM shop.items WHERE id <> 4");
        write("INSERT INTO shop.items VALUES (5) ON CONFLICT DO NOTHING");
        // Their texts name each other in a circle.
        cluster.psql(
                        "CREATE MATERIALIZED VIEW upper AS TABLE total",
                        "CREATE VIEW plain AS TABLE upper",
                        "CREATE OR REPLACE MATERIALIZED VIEW total AS WITH unused AS (TABLE plain) SELECT count(*) FROM shop.items")
                .succeeded();
        cluster.freshet("backup", "--to", backup).succeeded();
        cluster.freshet("down").succeeded();

        Files.copy(
                backup.resolve("shop.rows.gz"), earlier.resolve("shop.rows.gz"), StandardCopyOption.REPLACE_EXISTING);
        assertThat(Program.freshet("restore", "--new-history", "--from", earlier, "--dir", dir)
                        .failed())
                .contains("another backup");

        try {
            Process killed = new ProcessBuilder(
                            Program.FRESHET, "restore", "--new-history", "--from=" + backup, "--dir=" + dir)
                    .start();
            TestCluster.await("nodes are starting", () -> Files.exists(dir.resolve("run/shop-1.pid")));
            killed.destroyForcibly().onExit().join();
            assertThat(Program.freshet("up", "--dir", dir).failed()).contains("has not finished");
            assertThat(Program.freshet("apply", "--gateways", 3, "--dir", dir).failed())
                    .contains("has not finished");
            assertThat(Program.freshet("backup", "--to", backup + "-again", "--dir", dir)
                            .failed())
                    .contains("has not finished");

            Program.freshet("restore", "--new-history", "--from", backup, "--dir", dir)
                    .succeeded();
            assertThat(cluster.psql("TABLE total").succeeded()).isEqualTo("2");
            assertThat(cluster.psql("TABLE plain").succeeded()).isEqualTo("2");
        } finally {
            Program.freshet("down", "--dir", dir);
        }
    }

    private static void write(String statement) {
        TestCluster.await(statement, () -> cluster.psql(statement).status() == 0);
    }
}
