package io.freshet.checker.trial;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Stage;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What one trial works with. Closing it undoes what the trial left. */
final class Scene implements AutoCloseable {
    private static final AtomicInteger SERIALS = new AtomicInteger();
    private static final int SECOND_CLUSTER_PORTS = 500;

    /** A step that may fail as a command does. */
    interface Action {
        void run() throws IOException;
    }

    /** Something to wait for. */
    interface Condition {
        boolean holds() throws IOException;
    }

    final Stage stage;
    final Cluster cluster;
    final Verdict verdict;
    final List<Gateway> gateways;
    private final Deque<Action> undoing;

    Scene(Stage stage) throws IOException {
        this(stage, stage.cluster(), new ConcurrentLinkedDeque<>());
    }

    private Scene(Stage stage, Cluster cluster, Deque<Action> undoing) throws IOException {
        this.undoing = undoing;
        this.stage = stage;
        this.cluster = cluster;
        this.verdict = stage.setting().verdict();
        this.gateways = cluster.gateways();
    }

    /**
     * Starts a second cluster, with these options for {@code up}, for what the standing clients could not live through.
     * It is stopped when the trial ends, with whatever was made in it.
     */
    Scene beside(String... options) throws IOException {
        List<String> all = new ArrayList<>(List.of(options));
        all.addAll(List.of("--workers=2", "--port=" + sparePort()));
        Cluster other = Cluster.up(scratch("cluster"), all);
        afterwards(other::down);
        return new Scene(stage, other, undoing);
    }

    /** The first of the ports that are kept for a second cluster. */
    int sparePort() {
        return gateways.getFirst().sqlPort() + SECOND_CLUSTER_PORTS;
    }

    /** A name that is never used again. */
    static String unique(String word) {
        return "trial_" + word + "_" + SERIALS.incrementAndGet();
    }

    /** A client of the first or the second gateway, as the first user. */
    Session session(int gateway) {
        return session(gateways.get(gateway), Map.of());
    }

    Session session(Gateway gateway, Map<String, String> properties) {
        Map<String, String> all = new HashMap<>(Map.of("preferQueryMode", "simple", "socketTimeout", "10"));
        all.putAll(properties);
        return session(gateway.name(), () -> gateway.connect(Session.PATIENCE.multipliedBy(2), all));
    }

    Session session(String server, Session.Dialer dialer) {
        Session session = new Session(unique("client") + "@" + server, dialer, verdict);
        afterwards(session::close);
        return session;
    }

    /** Makes a table that is dropped afterwards with its views, and gives its name. */
    String table(String source, String word, String columns) {
        String name = source + "." + unique(word);
        session(0).require("CREATE TABLE %s (%s)".formatted(name, columns));
        tidy("DROP TABLE IF EXISTS " + name + " CASCADE");
        return name;
    }

    /** Makes a view, and gives its name. It goes with its tables. */
    String view(String word, String query) {
        String name = unique(word);
        session(0).require("CREATE MATERIALIZED VIEW " + name + " AS " + query);
        return name;
    }

    Path scratch(String word) {
        return stage.setting().scratch().resolve(unique(word));
    }

    List<Node> nodes(Predicate<Node> test) throws IOException {
        return cluster.status().nodes(test);
    }

    List<Node> named(String name) throws IOException {
        return nodes(node -> node.name().equals(name));
    }

    /** Waits until every node is ready, and says whether that came to pass. */
    boolean awaitReady() throws IOException {
        return await(Session.PATIENCE, () -> nodes(node -> !node.ready()).isEmpty());
    }

    void kill(List<Node> nodes) throws IOException {
        stage.strike("kill", nodes);
        cluster.kill(nodes);
    }

    /** Says whether the command succeeded, which it need not if the node refuses its folder. */
    boolean tryTo(Action command) {
        try {
            command.run();
            return true;
        } catch (IOException e) {
            stage.say(String.valueOf(e.getMessage()));
            return false;
        }
    }

    /** Restarts a group's leaders in turn, until this voter has been elected. */
    void promote(Node voter) throws IOException {
        boolean isLeader = await(Session.PATIENCE.multipliedBy(2), () -> {
            List<Node> leaders = nodes(node -> node.leader() && node.group().equals(voter.group()));
            if (leaders.size() == 1 && leaders.getFirst().name().equals(voter.name())) {
                return true;
            }
            kill(leaders);
            cluster.start(leaders);
            await(
                    Duration.ofSeconds(5),
                    () -> nodes(node -> !node.ready() && node.group().equals(voter.group()))
                            .isEmpty());
            return false;
        });
        require(isLeader, voter.name() + " was never elected");
    }

    void whilePaused(List<Node> nodes, Action action) throws IOException {
        stage.strike("pause", nodes);
        cluster.pause(nodes);
        try {
            action.run();
        } finally {
            cluster.resume(nodes);
        }
    }

    void whileIsolated(List<Node> nodes, Action action) throws IOException {
        stage.strike("isolate", nodes);
        cluster.isolate(nodes);
        try {
            action.run();
        } finally {
            cluster.heal();
        }
    }

    void check(Promise promise, boolean holds, String evidence) {
        verdict.check(promise, holds, () -> evidence);
    }

    /** Checks that rows are the expected ones, in any order. */
    void checkRows(Promise promise, String what, List<String> expected, List<String> got) {
        check(
                promise,
                got.stream().sorted().toList().equals(expected.stream().sorted().toList()),
                "%s has %d rows for %d. It lacks %s, and adds %s"
                        .formatted(what, got.size(), expected.size(), only(expected, got), only(got, expected)));
    }

    /** Has a statement sent when the trial ends, unless the cluster ends with it. */
    void tidy(String statement) {
        if (cluster.equals(stage.cluster())) {
            Session session = session(0);
            afterwards(() -> session.retry(statement));
        }
    }

    /** Has something undone when the trial ends, the latest first. */
    void afterwards(Action undo) {
        undoing.push(undo);
    }

    @Override
    public void close() throws IOException {
        while (!undoing.isEmpty()) {
            undoing.pop().run();
        }
    }

    static <T> CompletableFuture<T> aside(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread.ofPlatform().daemon()::start);
    }

    static boolean await(Duration limit, Condition condition) throws IOException {
        Instant end = Instant.now().plus(limit);
        while (!condition.holds()) {
            if (Instant.now().isAfter(end)) {
                return false;
            }
            Pause.millis(Math.min(100, limit.toSeconds()));
        }
        return true;
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Unreached(otherwise);
        }
    }

    private static Answer only(List<String> these, List<String> others) {
        Set<String> known = new HashSet<>(others);
        return Answer.of(these.stream().filter(row -> !known.contains(row)).toList());
    }
}
