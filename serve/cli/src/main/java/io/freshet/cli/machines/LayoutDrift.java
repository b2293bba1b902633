package io.freshet.cli.machines;

import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps a cluster file's layout in step with changes that were made through other copies of the file. Otherwise {@code apply}
 * would take the old layout for a wish, and drain nodes to get back to it.
 */
public final class LayoutDrift {
    private LayoutDrift() {}

    /** The file with a later membership. A number that matched its nodes follows them, and one that didn't is an edit, and stays. */
    public static ClusterConfig follow(ClusterConfig file, Membership later) {
        ClusterConfig next = file.with(later);
        Blueprint written = file.layout();
        if (written == null) {
            return next;
        }
        List<Blueprint.Pool> machines = withNewMachines(withAppliedEdits(written.machines(), file, next), file, next);
        List<NodeSpec> stayed = staying(file, written.machines(), _ -> false);
        NodeCounts before = NodeCounts.of(stayed);
        // A node that was replaced onto a machine which this layout doesn't allow it is still wanted.
        NodeCounts after = NodeCounts.of(staying(
                next,
                machines,
                node -> stayed.stream()
                        .anyMatch(old ->
                                old.name().equals(node.name()) && !old.host().equals(node.host()))));
        return next.withLayout(new Blueprint(
                machines,
                written.sources(),
                follow(written.replicas(), before.replicas(), after.replicas()),
                follow(written.shards(), before.shards(), after.shards()),
                follow(written.workers(), before.workers(), after.workers()),
                follow(written.gateways(), before.gateways(), after.gateways()),
                written.port(),
                file.votersPerGroup() == next.votersPerGroup() ? written.voters() : null));
    }

    /**
     * The same for an agent's copy. Until the first layout is logged, nothing tells a machine that another copy takes out from one that
     * this one has added, so an agent's counts as unedited. That of a machine with no node doesn't, since a spare is listed only in its own.
     */
    public static ClusterConfig followAsAgent(String machine, ClusterConfig file, Membership later) {
        boolean isUnedited = file.layout() != null
                && file.appliedMachines() == null
                && file.nodes().stream().anyMatch(node -> node.machine().equals(machine));
        return follow(isUnedited ? file.withLayoutApplied() : file, later);
    }

    private static int follow(int written, int before, int after) {
        return written == before && after > 0 ? after : written;
    }

    /** Each machine becomes what the last applied layout says of it, unless this copy has an edit of it that has yet to be applied. */
    private static List<Blueprint.Pool> withAppliedEdits(
            List<Blueprint.Pool> written, ClusterConfig file, ClusterConfig next) {
        List<Blueprint.Pool> applied = next.appliedMachines();
        if (applied == null || applied.equals(file.appliedMachines())) {
            return written;
        }
        Map<String, Host> ours = byName(written);
        Map<String, Host> theirs = byName(applied);
        Map<String, Host> base = lastApplied(file, ours);
        Map<String, Host> merged = new LinkedHashMap<>(theirs);
        base.keySet().stream().filter(name -> !ours.containsKey(name)).forEach(merged::remove);
        ours.values().stream()
                .filter(host -> !host.equals(base.get(host.name())))
                .forEach(host -> merged.put(host.name(), host));
        // No layout can lack such a voter's machine, so the voter has moved there since.
        next.nodes().stream()
                .filter(node -> node.role().isVoter() && node.role() != Role.STORE && ours.containsKey(node.host()))
                .forEach(node -> merged.computeIfAbsent(node.host(), ours::get));
        return Stream.of(written, applied)
                .filter(pools -> byName(pools).equals(merged))
                .findFirst()
                .orElseGet(() -> merged.values().stream().map(Host::alone).toList());
    }

    /** A machine with nodes is no edit, though no applied layout may name it: a replacement may have chosen it, or an earlier release. */
    private static Map<String, Host> lastApplied(ClusterConfig file, Map<String, Host> written) {
        Map<String, Host> hosts = byName(Objects.requireNonNullElse(file.appliedMachines(), List.of()));
        for (NodeSpec node : file.nodes()) {
            hosts.putIfAbsent(node.host(), written.getOrDefault(node.host(), hostOf(node)));
        }
        return hosts;
    }

    private static Host hostOf(NodeSpec node) {
        return new Host(node.host(), node.zone(), List.of());
    }

    private static Map<String, Host> byName(List<Blueprint.Pool> pools) {
        Map<String, Host> hosts = new LinkedHashMap<>();
        Host.of(pools).forEach(host -> hosts.put(host.name(), host));
        return hosts;
    }

    /** A machine that the file has nodes on but doesn't list has been taken out by an edit, and stays out. */
    private static List<Blueprint.Pool> withNewMachines(
            List<Blueprint.Pool> listed, ClusterConfig file, ClusterConfig next) {
        Set<String> known = Stream.concat(
                        Host.of(listed).stream().map(Host::name),
                        file.nodes().stream().map(NodeSpec::host))
                .collect(Collectors.toSet());
        Stream<Blueprint.Pool> added = next.nodes().stream()
                .filter(node -> known.add(node.host()))
                .map(node -> hostOf(node).alone());
        return Stream.concat(listed.stream(), added).toList();
    }

    /** The nodes that no edit of the machines has condemned. A shard leaves whole. */
    private static List<NodeSpec> staying(
            ClusterConfig config, List<Blueprint.Pool> machines, Predicate<NodeSpec> isSpared) {
        Map<String, Host> hosts = byName(machines);
        Predicate<NodeSpec> isCondemned = node -> {
            Host host = hosts.get(node.host());
            return (host == null || !host.takes(node.role())) && !isSpared.test(node);
        };
        Set<String> leavingShards = config.active(Role.STORE).stream()
                .filter(isCondemned)
                .map(NodeSpec::group)
                .collect(Collectors.toSet());
        return config.nodes().stream()
                .filter(node -> !isCondemned.test(node) && !leavingShards.contains(node.group()))
                .toList();
    }
}
