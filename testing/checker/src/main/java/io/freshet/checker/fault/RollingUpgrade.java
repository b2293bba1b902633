package io.freshet.checker.fault;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The steps of an upgrade to the next release while the cluster serves. Other faults may come between them. */
enum RollingUpgrade implements Fault {
    /** The next release's restart is killed once half the nodes run it. They stay so. */
    HALFWAY,
    /** This build takes every node over again. */
    GO_BACK,
    /** The next release's restart, which ends by raising the cluster's version. */
    WHOLE,
    KILL_AT_RAISE,
    PAUSE_AT_RAISE,
    KILL_ALL_AT_RAISE;

    @Override
    public Aftermath play(Stage stage) throws IOException {
        Cluster cluster = stage.cluster();
        Path next = stage.setting().nextRelease();
        if (next == null) {
            stage.notDealt("it needs --next-release");
            return Aftermath.of(Limits.NONE);
        }
        Set<String> before = stamps(stage);
        if (this == GO_BACK) {
            cluster.useThisBuild();
        } else {
            cluster.useRelease(next);
        }
        switch (this) {
            case HALFWAY -> restartHalf(stage);
            case GO_BACK, WHOLE -> Membership.rollingRestart(stage);
            case KILL_AT_RAISE, PAUSE_AT_RAISE, KILL_ALL_AT_RAISE -> strikeAtRaise(stage, before);
        }
        Set<String> after = stamps(stage);
        stage.setting()
                .verdict()
                .check(
                        Promise.MEMBERSHIP,
                        before.equals(after) == (this == HALFWAY || this == GO_BACK),
                        () -> "the folders had " + before + ", and now have " + after);
        return Aftermath.of(this == GO_BACK || this == WHOLE ? stage.withoutWorker() : Limits.NONE);
    }

    private static void restartHalf(Stage stage) throws IOException {
        List<Node> nodes = stage.status().nodes();
        Process restart = stage.cluster().begin("restart");
        awaitWhileAlive(
                stage, restart, () -> 2 * stage.status().nodes(Node::runsHere).size() < nodes.size());
        restart.destroyForcibly().onExit().join();
        stage.say("still of this build: "
                + stage.status().nodes(Node::runsHere).stream().map(Node::name).toList());
        stage.cluster().startAll();
    }

    /** The blow falls as the first folder is stamped. Afterwards a voter comes back on its folder from before the raise. */
    private void strikeAtRaise(Stage earlier, Set<String> stamps) throws IOException {
        Cluster cluster = earlier.cluster();
        // A stop is minutes quicker than a restart, and leaves the version as it is.
        earlier.strike("kill", earlier.status().nodes());
        cluster.kill(earlier.status().nodes());
        cluster.startAll();
        Stage stage = new Stage(earlier.setting(), cluster.status(), earlier.clients(), earlier.random());
        List<Node> victims = this == KILL_ALL_AT_RAISE ? stage.status().nodes() : leadersAndOthers(stage);
        Node laggard = stage.anyOf(stage.status().nodes(Node::leader));
        Blow.OLD_COPY.prepare(stage, laggard);
        Process raise = cluster.begin("versions", "--raise");
        awaitWhileAlive(stage, raise, () -> !stamps(stage).equals(stamps));
        stage.strike(Faults.nameOf(this), victims);
        if (this == PAUSE_AT_RAISE) {
            cluster.pause(victims);
        } else {
            cluster.kill(victims);
        }
        stage.say("their folders have " + victims.stream().map(Upgrade::stampOf).toList());
        raise.destroyForcibly().onExit().join();
        Pause.seconds(Blow.SECONDS);
        cluster.resume(victims);
        cluster.startAll();
        cluster.raiseVersion();
        Blow.OLD_COPY.deal(
                stage,
                cluster.status()
                        .nodes(node -> node.name().equals(laggard.name()))
                        .getFirst());
    }

    private static List<Node> leadersAndOthers(Stage stage) {
        return Stream.concat(
                        stage.status().nodes(Node::leader).stream(),
                        Stream.of("worker", "gateway", "replica")
                                .map(role -> stage.anyOf(
                                        stage.status().nodes(node -> node.role().equals(role)))))
                .toList();
    }

    private static void awaitWhileAlive(Stage stage, Process command, BooleanSupplier isDue) throws IOException {
        while (command.isAlive() && !isDue.getAsBoolean()) {
            Pause.millis(2);
        }
        if (!command.isAlive()) {
            stage.notDealt("the command ended first: " + command.errorReader().readAllLines());
        }
    }

    private static Set<String> stamps(Stage stage) {
        return stage.status().nodes().stream().map(Upgrade::stampOf).collect(Collectors.toSet());
    }
}
