package io.freshet.cli.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Divides a machine's memory among the heaps of its nodes. Each role's need comes first, and is what it takes at 40,000
 * commits a second on 10 million rows. Sources and replicas need little, since their tables do well on disk. What is left
 * goes by shares, and lets them keep their tables in memory. {@code journal/memory-plan.md} has the measurements.
 */
final class MemoryPlan {
    private static final long MIN_HEAP_MB = 128;

    /** What a controller fills of that, or a capture node with little to follow. */
    private static final long QUIET_HEAP_MB = 32;

    /** A worker gives up nothing below this, since some of its state can't spill. */
    private static final long LEAST_CUT_WORKER_MB = 384;

    /** Above this, references take twice the room. */
    private static final long MAX_HEAP_MB = 31_000;

    /** What a JVM takes outside its heap, for code, threads and buffers. */
    private static final long JVM_MB = 100;

    /** The same with only the first compiler. */
    private static final long SMALL_JVM_MB = 64;

    /** The collector's tables, and the filters and indexes of what is on disk, are outside the heap too. */
    private static final double HEAP_WITH_TABLES = 1.125;

    private static final int WORKERS_FOR_A_FAIR_SHARE = 12;

    /** A few nodes may all fill their heaps at once, where two dozen never do. */
    private static final double HEAPS_PART_OF_MEMORY = 0.8;

    private record Claim(double needMb, double share) {}

    private MemoryPlan() {}

    /**
     * The planned heaps add up to the machine's memory, less what the nodes take beside them. Each heap grows only as far as its node
     * needs. What the smallest get beyond their parts is taken from the workers, whose memory is mostly a cache of their files.
     */
    static long heapMb(NodeSpec node, ClusterConfig config, Machine machine) {
        List<NodeSpec> neighbours = neighbours(node, config);
        double memoryMb = (machine.memoryMb() - (machine.isSmall() ? SMALL_JVM_MB : JVM_MB) * neighbours.size())
                / HEAP_WITH_TABLES;
        if (!config.runsInOneFolder()) {
            memoryMb = Math.min(memoryMb, machine.memoryMb() * HEAPS_PART_OF_MEMORY);
        }
        Map<Role, Long> counts =
                neighbours.stream().collect(groupingBy(NodeSpec::role, () -> new EnumMap<>(Role.class), counting()));
        ToDoubleFunction<Role> part = parts(counts, config, memoryMb);
        double heapMb = part.applyAsDouble(node.role());
        if (node.role() == Role.WORKER) {
            double othersMb =
                    sum(counts, role -> role == Role.WORKER ? 0 : usedMb(role, part.applyAsDouble(role), config));
            double leftMb = (memoryMb - othersMb) / counts.getOrDefault(Role.WORKER, 1L);
            heapMb = Math.min(heapMb, Math.max(leftMb, LEAST_CUT_WORKER_MB));
        }
        return Math.clamp((long) heapMb, MIN_HEAP_MB, MAX_HEAP_MB);
    }

    private static ToDoubleFunction<Role> parts(Map<Role, Long> counts, ClusterConfig config, double memoryMb) {
        double needs = sum(counts, role -> claimOf(role, config).needMb);
        double shares = sum(counts, role -> claimOf(role, config).share);
        return role -> {
            Claim own = claimOf(role, config);
            return own.needMb * Math.min(1, memoryMb / needs) + Math.max(0, memoryMb - needs) * own.share / shares;
        };
    }

    /** How much of its heap a node with this part is expected to fill. */
    private static double usedMb(Role role, double partMb, ClusterConfig config) {
        boolean isQuiet = role == Role.CONTROLLER
                || (role == Role.CAPTURE && !config.sources().isEmpty());
        double leastMb = isQuiet ? QUIET_HEAP_MB : MIN_HEAP_MB;
        return Math.max(partMb, leastMb);
    }

    private static double sum(Map<Role, Long> counts, ToDoubleFunction<Role> ofEach) {
        return counts.entrySet().stream()
                .mapToDouble(count -> count.getValue() * ofEach.applyAsDouble(count.getKey()))
                .sum();
    }

    /** The nodes on its machine, itself included. */
    static List<NodeSpec> neighbours(NodeSpec node, ClusterConfig config) {
        return config.nodes().stream()
                .filter(other -> other.machine().equals(node.machine()))
                .toList();
    }

    private static Claim claimOf(Role role, ClusterConfig config) {
        return switch (role) {
            case SOURCE, REPLICA -> new Claim(200, 3);
            case STORE -> new Claim(450, 3);
            case GATEWAY -> new Claim(1200, 5);
            case CAPTURE -> config.sources().isEmpty() ? new Claim(1000, 15) : new Claim(MIN_HEAP_MB, 2);
            case WORKER -> {
                // Where a machine has only some of the nodes, its few workers can't be given half of it.
                int workers =
                        config.runsInOneFolder() ? config.names(Role.WORKER).size() : WORKERS_FOR_A_FAIR_SHARE;
                yield new Claim(7000.0 / workers, 50.0 / workers);
            }
            case CONTROLLER, TOOL -> new Claim(MIN_HEAP_MB, 1);
        };
    }
}
