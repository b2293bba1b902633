package io.freshet.runtime.admin;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The injected partitions and ailments that a node knows of. Two nodes' knowledge can be merged in any order with the same result,
 * so it can spread to a node that was paused or dead when the command ran.
 *
 * @param healedAt when the cluster was last healed, on the commanding machine's clock
 */
public record Faults(long healedAt, List<Island> islands, List<Sickness> sicknesses) {
    public static final Faults NONE = new Faults(0, List.of(), List.of());

    /** Nodes that reach each other and no other node, since a time. */
    public record Island(long since, List<String> nodes) {}

    /** Nodes that have so much of an ailment, since a time. */
    public record Sickness(long since, List<String> nodes, Ailment ailment, int amount) {}

    /** Whether the two nodes cannot reach each other. */
    public boolean separate(String one, String other) {
        return islands.stream()
                .anyMatch(
                        island -> island.nodes().contains(one) != island.nodes().contains(other));
    }

    /** How much of the ailment the node was last given, or 0 if it doesn't have it. */
    public int amount(String node, Ailment ailment) {
        return sicknesses.stream()
                .filter(sickness ->
                        sickness.ailment() == ailment && sickness.nodes().contains(node))
                .max(Comparator.comparingLong(Sickness::since))
                .map(Sickness::amount)
                .orElse(0);
    }

    /** The islands and the sicknesses. */
    List<Record> all() {
        return Stream.<Record>concat(islands.stream(), sicknesses.stream()).toList();
    }

    Faults merge(Faults other) {
        long healed = Math.max(healedAt, other.healedAt);
        return new Faults(
                healed,
                Stream.concat(islands.stream(), other.islands.stream())
                        .filter(island -> island.since() > healed)
                        .distinct()
                        .toList(),
                Stream.concat(sicknesses.stream(), other.sicknesses.stream())
                        .filter(sickness -> sickness.since() > healed)
                        .distinct()
                        .toList());
    }
}
