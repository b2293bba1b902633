package io.freshet.runtime.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the cluster file that a person writes: the machines, and how many nodes of each kind they should run.
 * Nodes never read it. {@code freshet apply} turns it into the list of nodes.
 *
 * @param replicas how many replicas each source has
 * @param shards how many shards the view store has
 * @param port the first of the ports that are used on each machine
 * @param voters how many each replicated group has; null for as many as the cluster has, or three in a new one
 */
public record Blueprint(
        List<Pool> machines,
        List<String> sources,
        int replicas,
        int shards,
        int workers,
        int gateways,
        int port,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer voters) {
    /**
     * Machines that are alike.
     *
     * @param hosts names or addresses, separated by commas, in which {@code [1-40]} stands for each number in turn
     * @param zones dealt out to the machines in turn
     * @param roles the kinds of node that they may run; none means any
     */
    public record Pool(
            String hosts,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> zones,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Role> roles) {
        public Pool {
            if (hosts == null) {
                throw new IllegalArgumentException("each entry of machines needs hosts");
            }
            zones = zones == null ? List.of() : List.copyOf(zones);
            roles = roles == null ? List.of() : List.copyOf(roles);
        }
    }

    /** Checks what a hand-written cluster file can get wrong. */
    public Blueprint {
        if (machines == null || machines.isEmpty() || sources == null) {
            throw new IllegalArgumentException("a layout needs machines and sources");
        }
        if (replicas < 1 || shards < 1 || workers < 1 || gateways < 1 || port < 1) {
            throw new IllegalArgumentException(
                    "a layout's replicas, shards, workers, gateways and port must each be at least 1");
        }
        if (voters != null) {
            checkVoters(voters);
        }
        machines = List.copyOf(machines);
        sources = sources.stream().sorted().toList();
    }

    public Blueprint on(List<Pool> others) {
        return new Blueprint(others, sources, replicas, shards, workers, gateways, port, voters);
    }

    public Blueprint withCounts(int replicas, int shards, int workers, int gateways) {
        return new Blueprint(machines, sources, replicas, shards, workers, gateways, port, voters);
    }

    public Blueprint(
            List<Pool> machines, List<String> sources, int replicas, int shards, int workers, int gateways, int port) {
        this(machines, sources, replicas, shards, workers, gateways, port, null);
    }

    public Blueprint withVoters(int count) {
        return new Blueprint(machines, sources, replicas, shards, workers, gateways, port, count);
    }

    /** Throws an {@link IllegalArgumentException} if a group can't have so many. */
    public static void checkVoters(int voters) {
        if (voters != ClusterConfig.USUAL_VOTERS && voters != ClusterConfig.MOST_VOTERS) {
            throw new IllegalArgumentException("a group has 3 or 5 voters, and not " + voters);
        }
    }
}
