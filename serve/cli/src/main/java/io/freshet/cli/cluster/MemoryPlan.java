package io.freshet.cli.cluster;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.stream.Stream;

/**
 * Divides a machine's memory among the heaps of its nodes. Each role's need comes first, and is what it takes at 40,000
 * commits a second on 10 million rows. Sources and replicas need little, since their tables do well on disk. What is left
 * goes by shares, and lets them keep their tables in memory. {@code journal/memory-plan.md} has the measurements.
 */
final class MemoryPlan {
    private static final long MIN_HEAP_MB = 128;

    /** Above this, references take twice the room. */
    private static final long MAX_HEAP_MB = 31_000;

    /** What a JVM takes outside its heap, for code, threads and buffers. */
    private static final long JVM_MB = 100;

    /** The same with only the first compiler. */
    private static final long SMALL_JVM_MB = 64;

    /** The collector's tables, and the filters and indexes of what is on disk, are outside the heap too. */
    private static final double HEAP_WITH_TABLES = 1.125;

    /** A few nodes may all fill their heaps at once, where two dozen never do. */
    private static final double HEAPS_PART_OF_MEMORY = 0.8;

    private static final int WORKERS_OF_A_WHOLE_CLAIM = 6;

    private record Claim(double needMb, double share) {}

    private MemoryPlan() {}

    /** The planned heaps add up to the machine's memory, less what the nodes take beside them. Each heap grows only as far as its node needs. */
    static long heapMb(NodeSpec node, ClusterConfig config, Machine machine) {
        List<NodeSpec> neighbours = neighbours(node, config);
        double memoryMb = config.runsInOneFolder()
                ? (machine.memoryMb() - (machine.isSmall() ? SMALL_JVM_MB : JVM_MB) * neighbours.size())
                        / HEAP_WITH_TABLES
                : machine.memoryMb() * HEAPS_PART_OF_MEMORY;
        long workers =
                neighbours.stream().filter(each -> each.role() == Role.WORKER).count();
        List<Claim> all = atWork(node, config).stream()
                .map(each -> claimOf(each.role(), config, workers))
                .toList();
        double needs = all.stream().mapToDouble(Claim::needMb).sum();
        double shares = all.stream().mapToDouble(Claim::share).sum();
        Claim own = claimOf(node.role(), config, workers);
        double heapMb = own.needMb * Math.min(1, memoryMb / needs) + Math.max(0, memoryMb - needs) * own.share / shares;
        return Math.clamp((long) heapMb, MIN_HEAP_MB, MAX_HEAP_MB);
    }

    /** The nodes on its machine, less the workers that only stand by. Any of those may take the place of one at work. */
    static List<NodeSpec> atWork(NodeSpec node, ClusterConfig config) {
        List<NodeSpec> all = neighbours(node, config);
        return Stream.concat(
                        all.stream().filter(each -> each.role() != Role.WORKER),
                        all.stream().filter(each -> each.role() == Role.WORKER).limit(config.workersAtWork()))
                .toList();
    }

    /** The nodes on its machine, itself included. */
    private static List<NodeSpec> neighbours(NodeSpec node, ClusterConfig config) {
        return config.nodes().stream()
                .filter(other -> other.machine().equals(node.machine()))
                .toList();
    }

    private static Claim claimOf(Role role, ClusterConfig config, long workers) {
        return switch (role) {
            case SOURCE, REPLICA -> new Claim(200, 3);
            case STORE -> new Claim(450, 3);
            case GATEWAY -> new Claim(1200, 5);
            case CAPTURE ->
                config.sources().isEmpty()
                        ? new Claim(1000.0 / config.captureGroups(), 15.0 / config.captureGroups())
                        : new Claim(MIN_HEAP_MB, 2);
            case WORKER -> {
                // Where a machine has only some of the nodes, its few workers can't be given half of it.
                double part = config.runsInOneFolder() ? 1 : Math.min(1, (double) workers / WORKERS_OF_A_WHOLE_CLAIM);
                double each = part / Math.min(workers, config.workersAtWork());
                yield new Claim(7000 * each, 50 * each);
            }
            case CONTROLLER, TOOL -> new Claim(MIN_HEAP_MB, 1);
        };
    }
}
