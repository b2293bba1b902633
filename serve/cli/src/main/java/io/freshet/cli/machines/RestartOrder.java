package io.freshet.cli.machines;

import io.freshet.controller.load.RunLoad;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Picks the nodes of a rolling restart that can go down together: those whose stand-ins are all ready, and stay up. */
final class RestartOrder {
    private final List<NodeSpec> left;
    private final int machinesAtOnce;
    private final boolean hasStandbys;

    RestartOrder(ClusterConfig config, int machinesAtOnce) {
        this.left = new ArrayList<>(config.nodes());
        // The groups take turns, so that a member has warmed up by the time that its group depends on it.
        left.sort(Comparator.comparingInt(node -> config.groupOf(node).indexOf(node.name())));
        this.machinesAtOnce = machinesAtOnce;
        this.hasStandbys = config.get(ClusterSetting.STANDBYS) > 0
                && config.active(Role.WORKER).size() > 1;
    }

    boolean isDone() {
        return left.isEmpty();
    }

    List<String> left() {
        return left.stream().map(NodeSpec::name).toList();
    }

    /**
     * Picks the next batch, which is empty if no node can be spared yet.
     *
     * @param areReady whether all these nodes have caught up
     * @param leads whether this voter leads its group
     * @param runs the runs as they are now, if the controller answers
     */
    List<NodeSpec> next(
            ClusterConfig config,
            Predicate<List<String>> areReady,
            Predicate<String> leads,
            Optional<List<RunLoad>> runs) {
        left.removeIf(node -> !config.isActive(node.name()));
        List<NodeSpec> batch = new ArrayList<>();
        Set<String> machines = new HashSet<>();
        Set<String> groups = new HashSet<>();
        Set<String> workers = new HashSet<>();
        boolean elects = false;
        for (NodeSpec node : left) {
            if (machines.size() >= machinesAtOnce && !machines.contains(node.machine())) {
                continue;
            }
            if (isCrowded(node, batch) || batch.stream().anyMatch(other -> isGateway(other) != isGateway(node))) {
                continue;
            }
            // A leader goes last of its group, which then has only one election, and never along with another.
            // Capture nodes can each lead a source, so it waits only for followers.
            boolean isLeader = node.role().isVoter() && leads.test(node.name());
            if (isLeader
                    && (elects
                            || standIns(node, config).stream()
                                    .filter(left()::contains)
                                    .anyMatch(leads.negate()))) {
                continue;
            }
            boolean spared = node.role() == Role.WORKER
                    ? runs.isPresent() && takeWorker(node.name(), workers, runs.get())
                    : groups.add(node.group()) && areReady.test(standIns(node, config));
            if (spared) {
                batch.add(node);
                elects |= isLeader;
                machines.add(node.machine());
            }
        }
        return batch;
    }

    void take(List<NodeSpec> batch) {
        left.removeAll(batch);
    }

    /** A machine's workers count as one, since each batch of them costs a rebuild of their runs. */
    private static boolean isCrowded(NodeSpec node, List<NodeSpec> batch) {
        return Stream.concat(batch.stream(), Stream.of(node))
                        .filter(other -> other.machine().equals(node.machine()))
                        .map(other -> other.role() == Role.WORKER ? "" : other.name())
                        .distinct()
                        .count()
                > StartWaves.STARTS_ON_A_MACHINE;
    }

    /** Gateways go by themselves: their clients take long to move, and what was known of stand-ins would be stale by then. */
    private static boolean isGateway(NodeSpec node) {
        return node.role() == Role.GATEWAY;
    }

    private static List<String> standIns(NodeSpec node, ClusterConfig config) {
        return config.groupOf(node).stream()
                .filter(name -> !name.equals(node.name()) && config.isActive(name))
                .toList();
    }

    /** Each group of views that the worker computes must keep a run that is built, and needs none of those going down. */
    private boolean takeWorker(String worker, Set<String> down, List<RunLoad> runs) {
        down.add(worker);
        for (RunLoad run : runs) {
            boolean covered = hasStandbys
                    ? runs.stream()
                            .anyMatch(other -> other.group() == run.group() && other.ready() && !uses(other, down))
                    : run.ready();
            if (uses(run, Set.of(worker)) && !covered) {
                down.remove(worker);
                return false;
            }
        }
        return true;
    }

    private static boolean uses(RunLoad run, Set<String> workers) {
        return run.ranges().stream().anyMatch(range -> workers.contains(range.worker()));
    }
}
