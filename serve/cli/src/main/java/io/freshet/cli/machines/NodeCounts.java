package io.freshet.cli.machines;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A layout's numbers, as some nodes have them. Those that are draining don't count.
 *
 * @param replicas of the source that has most, so that a layout with this number drains none
 */
record NodeCounts(int replicas, int shards, int workers, int gateways) {
    static NodeCounts of(List<NodeSpec> nodes) {
        int replicas =
                active(nodes, Role.REPLICA).stream().collect(Collectors.groupingBy(NodeSpec::group)).values().stream()
                        .mapToInt(List::size)
                        .max()
                        .orElse(1);
        return new NodeCounts(
                replicas,
                ShardMap.shardsOf(active(nodes, Role.STORE)).size(),
                active(nodes, Role.WORKER).size(),
                active(nodes, Role.GATEWAY).size());
    }

    private static List<NodeSpec> active(List<NodeSpec> nodes, Role role) {
        return nodes.stream()
                .filter(node -> node.role() == role && !node.draining())
                .toList();
    }
}
