package io.freshet.runtime.config;

import io.freshet.core.Versions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster at one point in its life. The controller's log orders memberships, and of two the one with the
 * higher epoch is the later. Only the controller raises the epoch.
 *
 * @param moves how often one of the controller's own voters has been given an address without it; null for never
 * @param restores how often the view stores have been ordered to begin again, empty; null for never
 * @param clusterVersion see {@link Versions}; null for the first
 * @param appliedMachines those of the layout that was last applied, for the other copies of the cluster file; null if unknown
 */
public record Membership(
        long epoch,
        List<NodeSpec> nodes,
        ShardMap shards,
        @Nullable Long moves,
        @Nullable Long restores,
        @Nullable Integer clusterVersion,
        @Nullable List<Blueprint.Pool> appliedMachines) {
    /** Earlier than every change. */
    public static final Membership NONE =
            new Membership(0, List.of(), ShardMap.founding(List.of()), null, null, null, null);

    /**
     * A change that is safe to make twice.
     *
     * @param join new nodes, or members with a new address or machine, or members that are to stop draining
     * @param drain members that are to hand their work over, after which the controller removes them
     * @param remove members that leave at once
     * @param restores what the membership's count of them is raised to, if it is lower
     * @param clusterVersion likewise
     * @param machines those of the layout that is being applied, if one is
     */
    public record Change(
            List<NodeSpec> join,
            List<String> drain,
            List<String> remove,
            long restores,
            int clusterVersion,
            @Nullable List<Blueprint.Pool> machines) {
        public static Change joining(List<NodeSpec> nodes) {
            return new Change(nodes, List.of(), List.of(), 0, 0, null);
        }

        public static Change applying(List<Blueprint.Pool> machines, List<NodeSpec> joining) {
            return new Change(joining, List.of(), List.of(), 0, 0, machines);
        }

        public static Change draining(List<String> names) {
            return new Change(List.of(), names, List.of(), 0, 0, null);
        }

        public static Change removing(List<String> names) {
            return new Change(List.of(), List.of(), names, 0, 0, null);
        }

        /** Orders one more restore of the view stores than this membership has had. */
        public static Change restoringStoresAfter(Membership known) {
            return new Change(List.of(), List.of(), List.of(), known.restoreCount() + 1, 0, null);
        }

        /** There is no way back: a node whose build doesn't speak the version stops when it hears of it. */
        public static Change raisingTo(int clusterVersion) {
            return new Change(List.of(), List.of(), List.of(), 0, clusterVersion, null);
        }
    }

    public Membership {
        nodes = List.copyOf(nodes);
    }

    /**
     * The next membership, or this one if the change has been made already.
     *
     * @throws IllegalArgumentException with the reason, if the cluster could not work after the change
     */
    public Membership apply(Change change) {
        Map<String, NodeSpec> next = new LinkedHashMap<>();
        nodes.forEach(node -> next.put(node.name(), node));
        for (NodeSpec node : change.join()) {
            NodeSpec old = next.get(node.name());
            require(node.role() != Role.TOOL, node.name() + " needs a role");
            require(old == null || old.group().equals(node.group()), node.name() + " is a member with another role");
            require(
                    old != null
                            || node.role() != Role.CAPTURE
                            || nodes.stream().noneMatch(member -> member.role() == Role.CAPTURE)
                            || nodes.stream().anyMatch(member -> member.group().equals(node.group())),
                    "a cluster keeps the capture groups that it was made with, so " + node.name() + " can't join");
            next.put(node.name(), node.withStanding(old == null ? epoch + 1 : old.joined(), false));
        }
        change.drain()
                .forEach(name -> next.computeIfPresent(name, (_, node) -> node.withStanding(node.joined(), true)));
        change.remove().forEach(next::remove);
        List<NodeSpec> after = List.copyOf(next.values());
        boolean restoring = change.restores() > restoreCount();
        boolean raising = change.clusterVersion() > spokenVersion();
        List<Blueprint.Pool> machines = change.machines() == null ? appliedMachines : change.machines();
        if (after.equals(nodes) && !restoring && !raising && Objects.equals(machines, appliedMachines)) {
            return this;
        }
        requireOwnAddresses(after);
        requireWholeGroups(after);
        require(
                ShardMap.shardsOf(after).containsAll(shards.shards()),
                "a shard that has views must be drained, not removed");
        return new Membership(
                epoch + 1,
                after,
                shards,
                moves,
                restoring ? Long.valueOf(change.restores()) : restores,
                raising ? Integer.valueOf(change.clusterVersion()) : clusterVersion,
                machines);
    }

    /** The next membership, with the same nodes. */
    public Membership with(ShardMap next) {
        return new Membership(epoch + 1, nodes, next, moves, restores, clusterVersion, appliedMachines);
    }

    /**
     * This epoch, with a voter of the controller at another address. That may be what the controller needs to have a
     * leader, so it can't wait for the log, which may hold later epochs that nobody has heard of.
     *
     * @param knownMoves the most that the other voters remember, since this membership may be an old cluster file's
     */
    public Membership movingVoter(NodeSpec voter, long knownMoves) {
        require(voter.role() == Role.CONTROLLER, "only the controller can move " + voter.name());
        return new Membership(
                epoch,
                apply(Change.joining(List.of(voter))).nodes,
                shards,
                Math.max(moveCount(), knownMoves) + 1,
                restores,
                clusterVersion,
                appliedMachines);
    }

    /** Rises with every epoch and every move. */
    public long version() {
        return epoch + moveCount();
    }

    public boolean isNewsTo(Membership known) {
        return epoch > known.epoch || moveCount() > known.moveCount();
    }

    /** The later epoch of the two, with the controller's voters where the later move has left them. */
    public Membership merge(Membership other) {
        Membership later = other.epoch > epoch ? other : this;
        Membership moved = other.moveCount() > moveCount() ? other : this;
        if (moved.moveCount() == later.moveCount()) {
            return later;
        }
        Map<String, NodeSpec> voters = moved.nodes.stream()
                .filter(node -> node.role() == Role.CONTROLLER)
                .collect(Collectors.toMap(NodeSpec::name, node -> node));
        List<NodeSpec> merged = later.nodes.stream()
                .map(node -> voters.getOrDefault(node.name(), node))
                .toList();
        return new Membership(
                later.epoch,
                merged,
                later.shards,
                moved.moves,
                later.restores,
                later.clusterVersion,
                later.appliedMachines);
    }

    /** The cluster version. */
    public int spokenVersion() {
        return clusterVersion == null ? Versions.FIRST : clusterVersion;
    }

    public long restoreCount() {
        return restores == null ? 0 : restores;
    }

    public long moveCount() {
        return moves == null ? 0 : moves;
    }

    private static void requireOwnAddresses(List<NodeSpec> after) {
        Map<String, String> users = new HashMap<>();
        for (NodeSpec node : after) {
            for (int port : new int[] {node.port(), node.sqlPort(), node.httpPort()}) {
                String other = port == 0 ? null : users.put(node.host() + ":" + port, node.name());
                require(
                        other == null,
                        other + " and " + node.name() + " would both use port " + port + " of " + node.host());
            }
        }
    }

    /** A replicated group's voters join, drain and leave together, except that three may become five. */
    private void requireWholeGroups(List<NodeSpec> after) {
        Map<String, List<NodeSpec>> groups = byGroup(after);
        byGroup(nodes).forEach((group, members) -> {
            NodeSpec first = members.getFirst();
            List<NodeSpec> kept = groups.getOrDefault(group, List.of());
            long active = kept.stream().filter(node -> !node.draining()).count();
            if (first.role().isVoter()) {
                boolean same = names(kept).equals(names(members)) && (active == 0 || active == kept.size());
                boolean grows = members.size() == ClusterConfig.USUAL_VOTERS
                        && kept.size() == ClusterConfig.MOST_VOTERS
                        && active == kept.size()
                        && names(kept).containsAll(names(members));
                require(
                        same || grows || kept.isEmpty(),
                        "the voters of " + group + " join and leave only all together");
            }
            require(
                    active > 0 || mayLeave(first, after),
                    "the cluster can't do without " + String.join(", ", names(members)));
        });
    }

    /** Whether the cluster can do without this node's whole group. */
    private static boolean mayLeave(NodeSpec node, List<NodeSpec> after) {
        Stream<NodeSpec> active = after.stream().filter(other -> !other.draining());
        return switch (node.role()) {
            case STORE -> active.anyMatch(other -> other.role() == Role.STORE);
            case SOURCE, REPLICA ->
                node.joined() > 0 && active.noneMatch(other -> Objects.equals(other.source(), node.source()));
            case CONTROLLER, CAPTURE, WORKER, GATEWAY, TOOL -> false;
        };
    }

    private static Map<String, List<NodeSpec>> byGroup(List<NodeSpec> all) {
        return all.stream().collect(Collectors.groupingBy(NodeSpec::group, TreeMap::new, Collectors.toList()));
    }

    private static List<String> names(List<NodeSpec> some) {
        return some.stream().map(NodeSpec::name).toList();
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
