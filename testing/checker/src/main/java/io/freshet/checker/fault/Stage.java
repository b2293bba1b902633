package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Errand;
import io.freshet.checker.client.Features;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.sink.Sinks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a fault plays with.
 *
 * @param status the cluster just before the fault
 * @param clients null on a machine that only holds nodes
 */
public record Stage(
        Setting setting, Status status, @Nullable Context clients, SplittableRandom random) {
    private static final Duration ERRAND_LIMIT = Duration.ofMinutes(3);

    /**
     * What is the same for all faults.
     *
     * @param scratch a folder for old copies of disks
     * @param hasLumen whether Lumen's tables and views exist
     * @param isByClock whether other machines play along, which can't see how far a client has got
     * @param nextRelease the folder of the release to upgrade to
     */
    public record Setting(
            Cluster cluster,
            Sinks sinks,
            Features features,
            Verdict verdict,
            Path scratch,
            boolean hasLumen,
            boolean isByClock,
            @Nullable Path nextRelease) {}

    public Cluster cluster() {
        return setting.cluster();
    }

    public void say(String event) {
        setting.verdict().announce("  " + event);
    }

    /** Announces a blow, just before it falls. */
    public void strike(String what, List<Node> nodes) {
        if (clients != null) {
            nodes.forEach(node -> clients.gateways().strike(node.name()));
        }
        say(what + " " + nodes.stream().map(Node::name).toList());
    }

    /** Says that this fault has not happened as it is meant to, so that it can't pass. */
    public void notDealt(String why) {
        say("NOT DEALT: " + why);
        setting.verdict().tally().miss();
    }

    /**
     * Lets time pass while some nodes should be dead or paused, and asks for the status meanwhile. That must come in
     * time, and shows a blow that another machine left out, which must not pass for one that nobody noticed.
     */
    void stayDown(List<Node> nodes, int seconds) throws IOException {
        Instant end = Instant.now().plusSeconds(seconds);
        if (clients != null) {
            Pause.millis(seconds > 10 ? 5000 : 500);
            if (silentAmong(nodes).size() < nodes.size()) {
                notDealt("not all of " + nodes.stream().map(Node::name).toList() + " are silent");
            }
        }
        Pause.until(end);
    }

    /** Those of the nodes that don't answer now. */
    List<Node> silentAmong(List<Node> nodes) throws IOException {
        long askedAt = System.nanoTime();
        List<String> up =
                cluster().status().nodes(Node::up).stream().map(Node::name).toList();
        if (clients != null) {
            clients.meter().add(new Wait(Wait.Kind.STATUS, List.of()), System.nanoTime() - askedAt);
        }
        return nodes.stream().filter(node -> !up.contains(node.name())).toList();
    }

    /** The limits while a worker is away. With no standby, its views stall until they are rebuilt. */
    Limits withoutWorker() throws IOException {
        return cluster().hasStandbys() ? Limits.ONE_NODE : Limits.VIEWS_STALL;
    }

    /** Starts an errand, if the clients are on this machine. */
    <E extends Errand> Optional<E> begin(Function<Context, E> newErrand) {
        Optional<E> errand = Optional.ofNullable(clients).map(newErrand);
        errand.ifPresent(Errand::start);
        return errand;
    }

    public <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void finish(Errand errand) {
        errand.stop();
        if (setting.verdict()
                .check(
                        Promise.RECOVERS,
                        errand.await(ERRAND_LIMIT),
                        () -> errand.getClass().getSimpleName() + " has not finished in " + ERRAND_LIMIT)) {
            errand.review();
        }
    }
}
