package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Errand;
import io.freshet.checker.cluster.LocalCluster;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.judge.Promise;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a fault plays with.
 *
 * @param status the cluster just before the fault
 * @param scratch a folder for old copies of disks
 * @param hasLumen whether Lumen's tables and views exist
 */
public record Stage(
        LocalCluster cluster, Status status, Context context, SplittableRandom random, Path scratch, boolean hasLumen) {
    private static final Duration ERRAND_LIMIT = Duration.ofMinutes(3);

    void say(String event) {
        context.verdict().announce("  " + event);
    }

    /** Announces a blow, just before it falls. */
    void strike(String what, List<Node> nodes) {
        nodes.forEach(node -> context.gateways().strike(node.name()));
        say(what + " " + nodes.stream().map(Node::name).toList());
    }

    <T> T anyOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    void finish(Errand errand) {
        errand.stop();
        context.verdict()
                .check(
                        Promise.RECOVERS,
                        errand.await(ERRAND_LIMIT),
                        () -> errand.getClass().getSimpleName() + " has not finished in " + ERRAND_LIMIT);
    }
}
