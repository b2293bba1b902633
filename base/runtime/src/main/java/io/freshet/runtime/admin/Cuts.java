package io.freshet.runtime.admin;

import java.util.List;
import java.util.stream.Stream;

/**
 * The injected partitions that a node knows of. Two nodes' knowledge can be merged in any order with the same result,
 * so it can spread to a node that was paused or dead when the command ran.
 *
 * @param healedAt when the cluster was last healed, on the commanding machine's clock
 */
public record Cuts(long healedAt, List<Island> islands) {
    /** No partition. */
    public static final Cuts NONE = new Cuts(0, List.of());

    /** Nodes that reach each other and no other node, since a time. */
    public record Island(long since, List<String> nodes) {}

    /** Whether the two nodes cannot reach each other. */
    public boolean separate(String one, String other) {
        return islands.stream()
                .anyMatch(
                        island -> island.nodes().contains(one) != island.nodes().contains(other));
    }

    Cuts merge(Cuts other) {
        long healed = Math.max(healedAt, other.healedAt);
        return new Cuts(
                healed,
                Stream.concat(islands.stream(), other.islands.stream())
                        .filter(island -> island.since() > healed)
                        .distinct()
                        .toList());
    }
}
