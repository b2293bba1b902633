package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.Logins;
import io.freshet.cli.status.Readiness;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A cluster on four machines, which are addresses of the loopback, each with a folder and an agent of its own. */
class MachinesTest {
    @TempDir
    Path root;

    private final Map<Integer, Process> agents = new TreeMap<>();
    private int rows;

    @AfterEach
    void stopAgents() {
        agents.values().forEach(Process::destroy);
        agents.values().forEach(agent -> agent.onExit().join());
    }

    @Test
    void formsGrowsShrinksAndRestartsWhileItServes() throws IOException, SQLException {
        found(5);

        aKilledNodeComesBack();
        theFourthMachineJoinsWithItsOldFile();
        commandsWorkOrRefuseInEveryFolder();
        freshet("drain", "store-1-1", "worker-1", "shop-r1").succeeded();
        assertServes();
        assertThat(freshet("drain", "shop-2").failed()).contains("only all together");

        Map<String, Long> before = pids();
        freshet("restart").succeeded();
        assertThat(pids())
                .containsOnlyKeys(before.keySet())
                .allSatisfy((node, pid) -> assertThat(pid).isNotEqualTo(before.get(node)));
        assertThat(before).doesNotContainKeys("store-1-2", "worker-1", "shop-r1");
        assertServes();

        List<Long> running = List.copyOf(pids().values());
        stopAgents();
        assertThat(running).allMatch(pid -> ProcessHandle.of(pid).isEmpty());
    }

    @Test
    void isRestoredFromItsBackup() throws IOException, SQLException {
        found(4);
        theAgentsStartANewSource();
        Path backup = root.resolve("backup");
        freshet("backup", "--to", backup).succeeded();
        int backedUp = rows;

        aVoterThatCannotStartIsReplacedWhereItIs();
        theStoresBeginAgainThoughNoneCanStart(backup);
        Map<String, Long> before = pids();
        Program.freshet("restore", "--from", backup, "--dir", folder(2)).succeeded();
        assertThat(pids())
                .allSatisfy((node, pid) ->
                        assertThat(pid.equals(before.get(node))).as(node).isEqualTo(!node.startsWith("store-")));
        assertServes();

        stopAgents();
        anInterruptedNewHistoryCannotBeOpened(backup);
        aNewHistoryRunsOnTheMachines(backup);
        rows = backedUp;
        assertServes();
        assertNewSourceHasItsRow();
    }

    private void theAgentsStartANewSource() throws IOException, SQLException {
        execute("CREATE SOURCE later");
        execute("CREATE TABLE later.t (id int PRIMARY KEY)");
        execute("INSERT INTO later.t VALUES (7)");
        execute("CREATE MATERIALIZED VIEW of_later AS TABLE later.t");
        assertNewSourceHasItsRow();
        assertThat(freshet("apply").succeeded()).doesNotContain("Draining");
        assertThat(config(1).nodes())
                .filteredOn(node -> "later".equals(node.source()) && node.role().isVoter())
                .extracting(NodeSpec::host)
                .containsExactlyInAnyOrder("127.0.0.2", "127.0.0.3", "127.0.0.4");
    }

    private void assertNewSourceHasItsRow() throws IOException, SQLException {
        try (Connection connection = connect();
                Statement sql = connection.createStatement();
                ResultSet row = sql.executeQuery("TABLE of_later")) {
            assertThat(row.next() ? row.getInt(1) : -1).isEqualTo(7);
        }
    }

    @Test
    void aMachineThatStaysAwayIsReplacedByASpare() throws IOException, SQLException {
        found(4, 10);
        Path file = folder(1).resolve(ClusterConfig.FILE_NAME);
        // Zones are dealt in turn, so the seventh is in that of the fourth.
        Files.writeString(file, Files.readString(file).replace("[2-4]", "[2-7]"));
        List<String> voters = config(1).nodes().stream()
                .filter(node -> node.host().equals("127.0.0.4") && node.role().isVoter())
                .map(NodeSpec::name)
                .toList();
        stopAgent(4);
        startAgent(7);
        try (Admin admin = new Admin(config(1))) {
            admin.followMembership();
            TestCluster.await(
                    "the voters have moved and caught up",
                    () -> voters.stream()
                                    .allMatch(voter ->
                                            admin.config().node(voter).host().equals("127.0.0.7"))
                            && Readiness.whyNotReady(voters, admin.statuses()).isEmpty());
        }

        startAgent(4);
        TestCluster.await(
                "the old folders are set aside",
                () -> voters.stream().noneMatch(voter -> Files.exists(folder(4).resolve(voter))));
        LocalCluster.open(folder(7)).awaitServing();
        assertServes();
    }

    private void stopAgent(int machine) {
        agents.get(machine).destroy();
        agents.get(machine).onExit().join();
    }

    private void theStoresBeginAgainThoughNoneCanStart(Path backup) throws IOException, SQLException {
        ruin(config(1).active(Role.STORE));
        freshet("restore", "--from", backup).succeeded();
        assertServes();
    }

    private void aVoterThatCannotStartIsReplacedWhereItIs() throws IOException {
        NodeSpec voter = config(1).node("shop-1");
        ruin(List.of(voter));
        TestCluster.await(
                "it is caught down, and replaced",
                () -> Program.freshet("replace", voter.name(), "--dir", folderOf(voter))
                                .status()
                        == 0);
        LocalCluster.open(folder(1)).awaitServing();
    }

    /** Kills voters, and makes every later start on their folders fail. */
    private void ruin(List<NodeSpec> voters) throws IOException {
        Map<String, Long> pids = pids();
        for (NodeSpec voter : voters) {
            Files.createFile(folderOf(voter).resolve(voter.name()).resolve("raft/origin/0"));
            ProcessHandle.of(pids.get(voter.name())).orElseThrow().destroyForcibly();
        }
    }

    private Path folderOf(NodeSpec node) {
        return folder(Integer.parseInt(node.host().substring("127.0.0.".length())));
    }

    private void anInterruptedNewHistoryCannotBeOpened(Path backup) throws IOException {
        FileTrees.delete(folder(1));
        Process restore = new ProcessBuilder(
                        Program.FRESHET,
                        "restore",
                        "--from",
                        backup.toString(),
                        "--dir",
                        folder(1).toString(),
                        "--new-history",
                        "--machines",
                        "127.0.0.[2-4]")
                .start();
        try {
            awaitClusterFile();
        } finally {
            restore.destroyForcibly().onExit().join();
        }
        startAgentsAfresh();
        LocalCluster.open(folder(1)).awaitServing();
        for (int machine : List.of(1, 2)) {
            assertThat(Program.freshet("apply", "--dir", folder(machine)).failed())
                    .contains("has not finished");
            assertThat(Program.freshet("backup", "--dir", folder(machine), "--to", backup.resolveSibling("of-a-part"))
                            .failed())
                    .contains("has not finished");
        }
        stopAgents();
    }

    private void awaitClusterFile() {
        TestCluster.await(
                "the new file is written", () -> Files.exists(folder(1).resolve(ClusterConfig.FILE_NAME)));
    }

    private void startAgentsAfresh() throws IOException {
        for (int machine = 2; machine <= 4; machine++) {
            FileTrees.delete(folder(machine));
            startAgent(machine);
        }
    }

    private void aNewHistoryRunsOnTheMachines(Path backup) throws IOException {
        FileTrees.delete(folder(1));
        CompletableFuture<Program.Result> restore = CompletableFuture.supplyAsync(
                () -> freshet("restore", "--from", backup, "--new-history", "--machines", "127.0.0.[2-4]"));
        awaitClusterFile();
        startAgent(2);
        assertThat(agents.get(2).onExit().join().exitValue()).isNotZero();
        assertThat(folder(2).resolve("agent.log")).content().contains("needs empty folders");
        startAgentsAfresh();
        restore.join().succeeded();
        assertThat(config(1).nodes()).extracting(NodeSpec::host).containsOnly("127.0.0.2", "127.0.0.3", "127.0.0.4");
    }

    /** The cluster is on machines 2 to 4, and any further one only has an agent. */
    private void found(int lastMachine) throws IOException, SQLException {
        found(lastMachine, 900);
    }

    private void found(int lastMachine, int replaceAfterSeconds) throws IOException, SQLException {
        int port = TestCluster.onFreePorts(new Layout(List.of("s"), 3, 9, 2, Layout.DEFAULT_PORT))
                .port();
        freshet(
                        "init",
                        "--machines",
                        "127.0.0.[2-4]",
                        "--zones",
                        "a,b,c",
                        "--sources",
                        "shop",
                        "--workers",
                        2,
                        "--shards",
                        1,
                        "--replicas",
                        2,
                        "--port",
                        port,
                        "--set",
                        "store.move_overlap_ms=500",
                        "--set",
                        "replace_after_seconds=" + replaceAfterSeconds,
                        "--set",
                        "java_options=-Xmx300m -XX:TieredStopAtLevel=1")
                .succeeded();
        for (int machine = 2; machine <= lastMachine; machine++) {
            startAgent(machine);
        }
        LocalCluster.open(folder(1)).awaitServing();
        execute("CREATE TABLE shop.items (id int PRIMARY KEY)");
        for (int view = 0; view < 8; view++) {
            execute("CREATE MATERIALIZED VIEW total" + view + " AS SELECT count(*) FROM shop.items");
        }
        assertServes();
    }

    private void aKilledNodeComesBack() throws IOException {
        long killed = pids().get("worker-1");
        ProcessHandle.of(killed).orElseThrow().destroyForcibly();
        TestCluster.await("worker-1 is back", () -> pids().getOrDefault("worker-1", killed) != killed);
    }

    private void theFourthMachineJoinsWithItsOldFile() throws IOException, SQLException {
        Path file = folder(1).resolve(ClusterConfig.FILE_NAME);
        Files.writeString(file, Files.readString(file).replace("[2-4]", "[2-5]"));
        freshet("apply", "--workers", 3, "--shards", 2, "--replicas", 3).succeeded();

        assertThat(config(5).nodes())
                .isEqualTo(config(1).nodes())
                .anyMatch(node -> node.host().equals("127.0.0.5"));
        assertThat(config(1).shardMap().to()).containsExactly(1, 2);
        assertServes();
    }

    private void commandsWorkOrRefuseInEveryFolder() throws IOException {
        Map<String, Long> before = pids();
        Program.freshet("apply", "--gateways", 2, "--dir", folder(2)).succeeded();
        for (int machine : List.of(1, 2)) {
            Path backup = root.resolve("backup" + machine);
            assertThat(Program.freshet("backup", "--to", backup, "--dir", folder(machine))
                            .succeeded())
                    .contains(rows + " rows", "8 views");
            assertThat(Program.freshet("down", "--dir", folder(machine)).failed())
                    .contains("agent");
        }
        assertThat(pids()).isEqualTo(before);
    }

    private void assertServes() throws IOException, SQLException {
        try (Connection connection = connect();
                Statement sql = connection.createStatement()) {
            sql.execute("INSERT INTO shop.items VALUES (" + ++rows + ")");
            sql.execute("SET freshet.min_frontier = '"
                    + connection.unwrap(PGConnection.class).getParameterStatus("freshet.last_commit") + "'");
            sql.execute("SET statement_timeout = '60s'");
            for (int view = 0; view < 8; view++) {
                try (ResultSet total = sql.executeQuery("SELECT * FROM total" + view)) {
                    assertThat(total.next() ? total.getInt(1) : -1).isEqualTo(rows);
                }
            }
        }
    }

    private void execute(String statement) throws IOException, SQLException {
        try (Connection connection = connect();
                Statement sql = connection.createStatement()) {
            sql.execute(statement);
        }
    }

    private Connection connect() throws IOException, SQLException {
        return Logins.gateways(config(1)).firstEntry().getValue().connect();
    }

    private Map<String, Long> pids() {
        Map<String, Long> pids = new TreeMap<>();
        try (Admin admin = new Admin(config(1))) {
            List<String> all =
                    admin.config().nodes().stream().map(NodeSpec::name).toList();
            admin.client().status(all, Duration.ofSeconds(20)).forEach((node, report) -> pids.put(node, report.pid()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return pids;
    }

    private void startAgent(int machine) throws IOException {
        Files.createDirectories(folder(machine));
        config(1).save(folder(machine).resolve(ClusterConfig.FILE_NAME));
        agents.put(
                machine,
                new ProcessBuilder(
                                Program.FRESHET,
                                "agent",
                                "--dir",
                                folder(machine).toString(),
                                "--machine",
                                "127.0.0." + machine)
                        .redirectErrorStream(true)
                        .redirectOutput(folder(machine).resolve("agent.log").toFile())
                        .start());
    }

    /** The first is the operator's, and runs no node. */
    private Path folder(int machine) {
        return root.resolve("machine" + machine);
    }

    private ClusterConfig config(int machine) throws IOException {
        return ClusterConfig.load(folder(machine).resolve(ClusterConfig.FILE_NAME));
    }

    private Program.Result freshet(Object... arguments) {
        return Program.freshet(Stream.concat(Stream.of(arguments), Stream.of("--dir", folder(1)))
                .toArray());
    }
}
