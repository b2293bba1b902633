package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.status.Logins;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three machines go from this build to the one of {@code scripts/next-release}, under a writer and subscribers. */
class UpgradeTest {
    private static final List<String> MACHINES = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");

    /** A view that groups the items by an expression, with what that gives for an id at each version. */
    private record View(String name, String key, IntUnaryOperator before, IntUnaryOperator after) {}

    private static final List<View> VIEWS = List.of(
            new View("plain", "id % 7", id -> id % 7, id -> id % 7),
            new View("paris", "extract(hour FROM at AT TIME ZONE 'Europe/Paris')", _ -> 1, _ -> 1),
            new View("tokyo", "extract(hour FROM at AT TIME ZONE 'Asia/Tokyo')", _ -> 9, _ -> 4),
            new View(
                    "zoned",
                    "extract(hour FROM at AT TIME ZONE zone)",
                    id -> id % 2 == 0 ? 1 : 9,
                    id -> id % 2 == 0 ? 1 : 4),
            new View("rounded", "round(id % 4 + 0.5)", id -> id % 4 + 1, id -> id % 4 + id % 2));

    @TempDir
    Path root;

    private final List<Process> agents = new ArrayList<>();
    private final Map<View, ResumingSubscriber> subscribers = new HashMap<>();
    private ClusterConfig config;
    private Path next;
    private volatile int written = 4;
    private volatile boolean ended;

    @AfterEach
    void stop() {
        ended = true;
        subscribers.values().forEach(ResumingSubscriber::close);
        agents.forEach(Process::destroy);
        agents.forEach(agent -> agent.onExit().join());
    }

    @Test
    void goesBackHalfwayThenAllTheWayAndOutlastsAKillAtTheRaise() throws IOException, SQLException {
        next = root.resolve("next");
        Program.run(List.of(Program.ROOT.resolve("scripts/next-release").toString(), next.toString()))
                .succeeded();
        found();

        install(next, MACHINES.subList(0, 2));
        assertThat(restart(next).failed()).contains("came back as", "install the same release");
        assertThat(run(Program.ROOT, "versions").succeeded())
                .contains("at version 8", "speaks versions 7 to 8:", "speaks versions 8 to 9:");
        assertThat(run(next, "versions", "--raise").failed()).contains("was not raised");
        install(Program.ROOT, MACHINES.subList(0, 2));
        restart(Program.ROOT).succeeded();
        assertThat(run(Program.ROOT, "versions").succeeded()).doesNotContain("8 to 9");

        install(next, MACHINES);
        run(next, "restart", "--keep-version").succeeded();
        watch(new View("late", VIEWS.getLast().key, VIEWS.getLast().before, VIEWS.getLast().after));
        assertThat(stamped(8)).isEqualTo(config.nodes().size());
        awaitSubscribers();
        subscribers.forEach(
                (view, subscriber) -> assertThat(subscriber.states()).allMatch(rows -> means(rows, view.before)));

        killEveryNodeAtTheRaise();
        assertThat(run(next, "versions", "--raise").succeeded()).contains("at version 9");
        TestCluster.await(
                "every folder is stamped", () -> stamped(9) == config.nodes().size());
        awaitSubscribers();
        subscribers.forEach(UpgradeTest::assertSwitchedOnce);
        assertThat(gatewayLogs()).contains("computing view").doesNotContain("view plain again", "view paris again");

        assertThat(restart(Program.ROOT).failed()).contains("the cluster is at version 9");
        link(Program.ROOT, MACHINES.getFirst());
        TestCluster.await(
                "the agent refuses to go back",
                () -> read(root.resolve(MACHINES.getFirst(), "agent.log")).contains("Not changing"));
        assertThat(agents).allMatch(Process::isAlive);
    }

    private static void assertSwitchedOnce(View view, ResumingSubscriber subscriber) {
        List<Map<List<String>, Long>> states = subscriber.states();
        assertThat(states.getLast()).as(view.name).matches(rows -> means(rows, view.after));
        assertThat(states.stream().dropWhile(rows -> means(rows, view.before)))
                .as(view.name)
                .allMatch(rows -> means(rows, view.after));
    }

    /** The one writer adds the ids in order, so the count of the rows tells which a real moment has. */
    private static boolean means(Map<List<String>, Long> rows, IntUnaryOperator key) {
        return rows.equals(IntStream.rangeClosed(1, itemsIn(rows))
                .boxed()
                .collect(Collectors.groupingBy(key::applyAsInt, Collectors.summarizingInt(id -> id)))
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        group -> List.of(
                                "" + group.getKey(),
                                "" + group.getValue().getCount(),
                                "" + group.getValue().getSum()),
                        _ -> 1L)));
    }

    private static int itemsIn(Map<List<String>, Long> rows) {
        return rows.keySet().stream()
                .mapToInt(row -> Integer.parseInt(row.get(1)))
                .sum();
    }

    /** Returns when each has seen an item that was not yet written. */
    private void awaitSubscribers() {
        int wanted = written + 2;
        subscribers.forEach((view, subscriber) -> TestCluster.await(
                view.name + " reaches " + wanted,
                () -> subscriber.states().stream().anyMatch(rows -> itemsIn(rows) >= wanted)));
    }

    private void killEveryNodeAtTheRaise() throws IOException {
        List<ProcessHandle> nodes = new ArrayList<>();
        for (NodeSpec node : config.nodes()) {
            nodes.add(LocalCluster.open(root.resolve(node.host()))
                    .processes()
                    .find(node.name())
                    .orElseThrow());
        }
        CompletableFuture<Program.Result> raise = CompletableFuture.supplyAsync(() -> run(next, "versions", "--raise"));
        while (stamped(9) == 0 && !raise.isDone()) {
            LockSupport.parkNanos(100_000);
        }
        nodes.forEach(ProcessHandle::destroyForcibly);
        raise.join();
        // This JVM is of the earlier build, and would be stopped if it opened a link.
        TestCluster.await(
                "every node is ready",
                () -> !run(next, "status").succeeded().matches("(?s).*(stopped|silent|not ready).*"));
    }

    private long stamped(int version) {
        return config.nodes().stream()
                .filter(node -> Files.exists(root.resolve(node.host(), node.name(), "format-" + version)))
                .count();
    }

    private String gatewayLogs() {
        return config.active(Role.GATEWAY).stream()
                .map(node -> read(root.resolve(node.host(), "logs", node.name() + ".log")))
                .collect(Collectors.joining());
    }

    private void found() throws IOException, SQLException {
        int port = TestCluster.onFreePorts(new Layout(List.of("s"), 3, 9, 2, Layout.DEFAULT_PORT))
                .port();
        run(
                        Program.ROOT,
                        "init",
                        "--machines=127.0.0.[2-4]",
                        "--sources=shop",
                        "--workers=4",
                        "--shards=1",
                        "--port=" + port,
                        "--set=placement.min_ranges=2",
                        "--set=java_options=-Xmx300m -XX:TieredStopAtLevel=1")
                .succeeded();
        config = ClusterConfig.load(root.resolve("operator", ClusterConfig.FILE_NAME));
        for (String machine : MACHINES) {
            Path folder = Files.createDirectory(root.resolve(machine));
            config.save(folder.resolve(ClusterConfig.FILE_NAME));
            link(Program.ROOT, machine);
            agents.add(new ProcessBuilder(
                            folder.resolve("installed/freshet").toString(),
                            "agent",
                            "--dir=" + folder,
                            "--machine=" + machine)
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("agent.log").toFile())
                    .start());
        }
        LocalCluster.open(root.resolve("operator")).awaitServing();
        execute(
                "CREATE TABLE shop.items (id int PRIMARY KEY, zone text, at timestamptz DEFAULT '2030-01-01 00:00+00')");
        execute(insertion(1, written));
        for (View view : VIEWS) {
            watch(view);
        }
        Thread.ofPlatform().daemon().start(this::write);
        awaitSubscribers();
    }

    private void watch(View view) throws SQLException {
        execute("CREATE MATERIALIZED VIEW %s AS SELECT (%s)::int AS key, count(*), sum(id) FROM shop.items GROUP BY 1"
                .formatted(view.name, view.key));
        subscribers.put(view, new ResumingSubscriber(view.name, gateways()));
    }

    private void write() {
        for (int turn = 0; !ended; turn++) {
            try (Connection connection =
                            gateways().get(turn % gateways().size()).connect();
                    Statement sql = connection.createStatement()) {
                for (int id = written + 1; !ended; id++) {
                    sql.execute(insertion(id, id));
                    written = id;
                    pause();
                }
            } catch (SQLException _) {
                pause();
            }
        }
    }

    private static void pause() {
        LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }

    private static String insertion(int first, int last) {
        return """
                INSERT INTO shop.items (id, zone) SELECT id, CASE id %% 2 WHEN 0 THEN 'Europe/Paris' ELSE 'Asia/Tokyo' END
                FROM generate_series(%d, %d) id ON CONFLICT DO NOTHING""".formatted(first, last);
    }

    private void execute(String statement) throws SQLException {
        try (Connection connection = gateways().getFirst().connect();
                Statement sql = connection.createStatement()) {
            sql.execute(statement);
        }
    }

    private List<Endpoint> gateways() {
        return List.copyOf(Logins.gateways(config).values());
    }

    private void install(Path release, List<String> machines) throws IOException {
        for (String machine : machines) {
            link(release, machine);
        }
    }

    private void link(Path release, String machine) throws IOException {
        Path draft = Files.createSymbolicLink(root.resolve("link"), release);
        Files.move(draft, root.resolve(machine, "installed"), StandardCopyOption.ATOMIC_MOVE);
    }

    private static String read(Path log) {
        try {
            return Files.readString(log);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Program.Result restart(Path release) {
        return run(release, "restart", "--machines-at-once=3");
    }

    private Program.Result run(Path release, String... arguments) {
        return Program.run(Stream.of(
                        Stream.of(release.resolve("freshet").toString()),
                        Stream.of(arguments),
                        Stream.of("--dir=" + root.resolve("operator")))
                .flatMap(words -> words)
                .toList());
    }
}
