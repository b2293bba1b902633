package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.Frontier;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.real.FileTrees;
import io.freshet.servers.ReservedPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The commands on one real cluster. Each test leaves every node running. */
class LifecycleTest {
    private static TestCluster cluster;
    private static int rows;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(List.of("shop"));
        cluster.psql(
                        "CREATE TABLE shop.items (id int PRIMARY KEY)",
                        "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM shop.items")
                .succeeded();
        assertServes();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theUrlAndTheSecretAreForTheOwnerAlone() throws IOException {
        assertThat(cluster.dir().resolve("url")).content().isEqualToIgnoringNewLines(cluster.url());
        for (String file : List.of("url", "cluster.json")) {
            assertThat(Files.getPosixFilePermissions(cluster.dir().resolve(file)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
    }

    @Test
    void statusShowsNodesSourcesAndViews() {
        JsonNode status = cluster.status();

        assertThat(status.get("nodes"))
                .allMatch(node -> node.get("up").asBoolean() && node.get("pid").isNumber());
        assertThat(cluster.status("gateway-1").get("sql_port").asInt())
                .isEqualTo(cluster.gateway(1).port());
        assertThat(status.at("/sources/0/head").asInt()).isGreaterThanOrEqualTo(rows);
        assertThat(status.at("/sources/0/replicas/1/node").asText()).isEqualTo("shop-r2");
        assertThat(status.at("/views/0/name").asText()).isEqualTo("total");
        assertThat(status.at("/views/0/workers/0").asText()).startsWith("worker-");
        assertThat(cluster.freshet("status").succeeded()).containsPattern("shop-\\d +source +leader");
    }

    @Test
    void statusAnswersWhileNodesAreDeadOrPaused() {
        cluster.pause("gateway-1");
        cluster.kill("shop-r1");
        JsonNode paused = cluster.status("gateway-1");
        JsonNode dead = cluster.status("shop-r1");
        cluster.resume("gateway-1");
        cluster.restart("shop-r1");

        assertThat(paused.get("up").asBoolean()).isFalse();
        assertThat(paused.get("pid").isNumber()).isTrue();
        assertThat(dead.get("up").asBoolean()).isFalse();
        assertThat(dead.get("pid").isNull()).isTrue();
    }

    @Test
    void downAndUpBringBackEveryRowViewAndFrontier() {
        Frontier before = frontier();
        List<ProcessHandle> processes = cluster.status()
                .get("nodes")
                .valueStream()
                .map(node -> ProcessHandle.of(node.get("pid").asLong()).orElseThrow())
                .toList();
        List<ProcessHandle> keepers =
                processes.stream().map(node -> node.parent().orElseThrow()).toList();
        assertThat(keepers).allMatch(keeper -> argumentsOf(keeper).contains("freshet-keeper"));

        cluster.freshet("down").succeeded();
        assertThat(processes).allMatch(LifecycleTest::hasEnded);
        assertThat(keepers).allMatch(LifecycleTest::hasEnded);
        cluster.freshet("up", "--allow-faults").succeeded();

        assertThat(frontier().covers(before)).isTrue();
        assertServes();
    }

    @Test
    void aNodeThatEndsByItselfComesBackAndOneThatIsKilledDoesNot() {
        ProcessHandle aborted = processOf("worker-1");
        ProcessHandle keeper = aborted.parent().orElseThrow();

        abortAndAwaitReturn(aborted);

        processOf("worker-1").destroyForcibly();
        TestCluster.await("its keeper ends", () -> hasEnded(keeper));
        assertThat(cluster.status("worker-1").get("pid").isNull()).isTrue();
        cluster.restart("worker-1");
    }

    @Test
    void upKeepsTheNodesThatAnInterruptedUpLeftRunning() throws IOException {
        ProcessHandle aborted = processOf("worker-1");
        Files.delete(cluster.dir().resolve("run/worker-1.keeper"));
        cluster.freshet("up", "--allow-faults").succeeded();

        abortAndAwaitReturn(aborted);
    }

    private static void abortAndAwaitReturn(ProcessHandle worker) {
        Program.run(List.of("sh", "-c", "kill -s ABRT " + worker.pid())).succeeded();
        TestCluster.await("worker-1 is back", () -> {
            JsonNode node = cluster.status("worker-1");
            return node.get("up").asBoolean() && node.get("pid").asLong(worker.pid()) != worker.pid();
        });
        assertServes();
    }

    @Test
    void theMemoryThatUpWasGivenHoldsForALaterStart() {
        List<String> unplanned = heapOf("shop-r1");
        cluster.freshet("down").succeeded();
        runWithMemory("5555", "up", "--allow-faults");
        List<String> planned = heapOf("shop-r1");

        cluster.kill("shop-r1");
        runWithMemory("", "start", "shop-r1");

        assertThat(heapOf("shop-r1")).isEqualTo(planned).isNotEqualTo(unplanned);
    }

    @Test
    void aLeaderComesBackOnAnEmptyFolder() throws IOException {
        String leader = cluster.leaderOf("shop");
        cluster.kill(leader);
        FileTrees.delete(cluster.dir().resolve(leader));

        cluster.restart(leader);

        assertServes();
    }

    @Test
    void aVoterThatIsOnlyPausedKeepsItsFolder() {
        cluster.pause("shop-3");
        try {
            assertThat(cluster.freshet("replace", "shop-3").failed()).contains("still has a process");
            assertThat(cluster.dir().resolve("shop-3")).isNotEmptyDirectory();
        } finally {
            cluster.resume("shop-3");
        }
        TestCluster.await(
                "shop-3 is ready", () -> cluster.status("shop-3").get("ready").asBoolean());
    }

    @Test
    void aLostVoterIsDoneWithoutAndThenReplacedAtAnotherAddress() throws IOException {
        assertThat(cluster.freshet("replace", "shop-3").failed()).contains("shop-3 is running");
        cluster.kill("shop-3");
        cluster.kill("shop-2");
        assertThat(cluster.freshet("replace", "shop-3").failed()).contains("shop-2 is not answering");
        cluster.freshet("start", "shop-2").succeeded();
        TestCluster.await(
                "shop-2 waits for shop-3",
                () -> cluster.status("shop-2").get("detail").asText().equals("waiting to hear from shop-3"));

        cluster.freshet("go-on", "--without", "shop-3").succeeded();
        assertServes();

        cluster.freshet("replace", "shop-3", "--port", ReservedPorts.next()).succeeded();
        TestCluster.await(
                "shop-3 is ready", () -> cluster.status("shop-3").get("ready").asBoolean());
        cluster.kill("shop-1");
        TestCluster.await(
                "a write needs the new shop-3, and succeeds",
                () -> cluster.psql("UPDATE shop.items SET id = id WHERE id = 1").status() == 0);
        assertServes();
        cluster.restart("shop-1");
    }

    @Test
    void aViewWaitsForLaggingReplicasAndSaysSo() {
        cluster.freshet("fault", "lag", "shop-r1", "600").succeeded();
        cluster.freshet("fault", "lag", "shop-r2", "600").succeeded();
        cluster.psql("INSERT INTO shop.items VALUES (" + ++rows + ")").succeeded();

        TestCluster.await(
                "the view names a replica",
                () -> cluster.status().at("/views/0/waiting_for").asText().contains("shop-r"));
        assertThat(cluster.psql("SELECT n FROM total").succeeded()).isEqualTo(String.valueOf(rows - 1));

        cluster.freshet("fault", "lag", "shop-r1", "0").succeeded();
        cluster.freshet("fault", "lag", "shop-r2", "0").succeeded();
        assertServes();
    }

    @Test
    void anIsolatedLeaderIsReplaced() {
        String leader = cluster.leaderOf("shop");

        cluster.freshet("fault", "isolate", leader).succeeded();
        TestCluster.await(
                "another voter leads",
                () -> cluster.status()
                        .get("nodes")
                        .valueStream()
                        .filter(node -> node.get("role").asText().equals("source")
                                && node.get("leader").asBoolean())
                        .anyMatch(node -> !node.get("name").asText().equals(leader)));
        cluster.freshet("fault", "heal").succeeded();

        assertServes();
    }

    @Test
    void mistakesGetOneClearLine() {
        assertThat(cluster.freshet("start", "worker-1").failed()).contains("worker-1 is running already");
        assertThat(cluster.freshet("start", "worker-9").failed()).contains("no node named worker-9");
        assertThat(cluster.freshet("fault", "lag", "worker-1", "1").failed()).contains("worker-1", "replica");
        assertThat(cluster.freshet("fault", "isolate", "nobody").failed()).contains("no node named nobody");
        assertThat(cluster.freshet("up", "--sources", "other").failed()).contains("made with --sources shop");
    }

    private static ProcessHandle processOf(String node) {
        return ProcessHandle.of(cluster.status(node).get("pid").asLong()).orElseThrow();
    }

    private static boolean hasEnded(ProcessHandle process) {
        return process.info().arguments().isEmpty();
    }

    /** The JDK gives no more than the first 4 kB of them. */
    private static List<String> argumentsOf(ProcessHandle process) {
        try {
            return List.of(Files.readString(Path.of("/proc/" + process.pid(), "cmdline"))
                    .split("\0"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> heapOf(String node) {
        return argumentsOf(processOf(node)).stream()
                .filter(option -> option.startsWith("-Xmx"))
                .toList();
    }

    private static void runWithMemory(String megabytes, String... arguments) {
        List<String> command = new ArrayList<>(List.of("env", "FRESHET_MEMORY_MB=" + megabytes, Program.FRESHET));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--dir", cluster.dir().toString()));
        Program.run(command).succeeded();
    }

    private static Frontier frontier() {
        return Frontier.parse(cluster.psql("SELECT n FROM total", "SHOW freshet.frontier")
                .succeeded()
                .lines()
                .toList()
                .getLast());
    }

    private static void assertServes() {
        String commit = cluster.psql("INSERT INTO shop.items VALUES (" + ++rows + ")", "SHOW freshet.last_commit")
                .succeeded();
        assertThat(cluster.psql("SET freshet.min_frontier = '" + commit + "'", "SELECT n FROM total")
                        .succeeded())
                .isEqualTo(String.valueOf(rows));
    }
}
