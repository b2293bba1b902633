package io.freshet.cli.machines;

import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
        List<Blueprint.Pool> machines = withNewMachines(written.machines(), file, next);
        NodeCounts before = staying(file, machines);
        NodeCounts after = staying(next, machines);
        return next.withLayout(new Blueprint(
                machines,
                written.sources(),
                follow(written.replicas(), before.replicas(), after.replicas()),
                follow(written.shards(), before.shards(), after.shards()),
                follow(written.workers(), before.workers(), after.workers()),
                follow(written.gateways(), before.gateways(), after.gateways()),
                written.port()));
    }

    private static int follow(int written, int before, int after) {
        return written == before && after > 0 ? after : written;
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
                .map(node -> new Blueprint.Pool(
                        node.host(), node.zone().isEmpty() ? List.of() : List.of(node.zone()), List.of()));
        return Stream.concat(listed.stream(), added).toList();
    }

    /** The sizes of the cluster without the nodes that an edit of the machines has condemned. */
    private static NodeCounts staying(ClusterConfig config, List<Blueprint.Pool> machines) {
        Map<String, Host> hosts = Host.of(machines).stream().collect(Collectors.toMap(Host::name, Function.identity()));
        return NodeCounts.of(config.nodes().stream()
                .filter(node -> {
                    Host host = hosts.get(node.host());
                    return host != null && host.takes(node.role());
                })
                .toList());
    }
}
