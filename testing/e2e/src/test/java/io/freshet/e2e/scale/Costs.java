package io.freshet.e2e.scale;

import io.freshet.e2e.scale.BigCluster.Activity;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Usage;
import java.util.Map;

/**
 * Turns what a simulated node did into what a real one would do at full load. The simulation has every step, heartbeat
 * and link, but few rows and no clients, so those are added from measurements. journal/scaling-out.md has their source.
 */
final class Costs {
    /** A message or a timer costs what a busy gateway spends for each message, with all of its other work. */
    private static final Usage.Prices PRICES = new Usage.Prices(22_000, 22_000, 0, 0);
    /** One of a crowd of workers wakes for nearly every message, with cold caches and code that isn't optimised. */
    private static final Usage.Prices WORKER_PRICES = new Usage.Prices(22_000, 120_000, 0, 0);

    private static final double COMMITS_A_SECOND = 40_000;
    /** What each stream costs a replica, which goes through all of its source's changes for it. */
    private static final double CORES_A_STREAM = 0.0008;
    /** The bytes that workers send and receive, for each microsecond of their dataflows' work. */
    private static final double WORKER_BYTES_A_MICRO = 56;
    /** Each node's heartbeat for the console, which goes to one of three voters, and is outside the simulation. */
    private static final Figures ROLL_CALL = new Figures(2.0 / 3, 600, 0, 0.000066);

    private static final int MOST_ROLL_CALLS = 1000;

    /** The busiest real node of each kind under one copy of Lumen, which has as many of them as each copy here. */
    private static final Figures SOURCE = new Figures(6200, 15.0e6, 0, 0.35);

    private static final Figures REPLICA = new Figures(0, 12.7e6, 0, 0.09);
    private static final Figures STORE = new Figures(3500, 8.6e6, 0, 0.19);
    private static final Figures GATEWAY = new Figures(60_400, 12.9e6, 8100, 1.32);

    /** Messages and bytes are those sent and received in a second. */
    record Figures(double messages, double bytes, double links, double cores) {
        Figures plus(Figures other, double times) {
            return new Figures(
                    messages + times * other.messages,
                    bytes + times * other.bytes,
                    links + times * other.links,
                    cores + times * other.cores);
        }

        Figures max(Figures other) {
            return new Figures(
                    Math.max(messages, other.messages),
                    Math.max(bytes, other.bytes),
                    Math.max(links, other.links),
                    Math.max(cores, other.cores));
        }
    }

    private final ClusterConfig config;
    private final Map<String, Double> microsACommit;

    Costs(ClusterConfig config, Map<String, Double> microsACommitByWorker) {
        this.config = config;
        this.microsACommit = microsACommitByWorker;
    }

    Figures of(Activity activity) {
        NodeSpec node = activity.node();
        Usage.Counts counts = activity.counts();
        Figures simulated = new Figures(
                (counts.sent() + counts.received()) / activity.seconds(),
                (counts.sentBytes() + counts.receivedBytes()) / activity.seconds(),
                activity.links(),
                (activity.codeNanos() + counts.cpuNanos(node.role() == Role.WORKER ? WORKER_PRICES : PRICES))
                        / 1e9
                        / activity.seconds());
        return switch (node.role()) {
            case CONTROLLER ->
                simulated
                        .plus(ROLL_CALL, Math.min(config.nodes().size(), MOST_ROLL_CALLS))
                        .plus(new Figures(0, 0, 1.0 / 3, 0), config.nodes().size());
            case SOURCE -> simulated.plus(SOURCE, 1);
            case REPLICA -> simulated.plus(REPLICA, 1).plus(new Figures(0, 0, 0, CORES_A_STREAM), activity.links());
            case STORE -> simulated.plus(STORE, 1);
            case GATEWAY -> simulated.plus(GATEWAY, 1);
            case WORKER ->
                simulated.plus(
                        new Figures(0, WORKER_BYTES_A_MICRO, 0, 1e-6),
                        COMMITS_A_SECOND * microsACommit.getOrDefault(node.name(), 0.0));
            case CAPTURE, TOOL -> simulated;
        };
    }
}
