package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Fuses an aggregate with the join that is on all its keys, if the other side has one row for each. A key then has one entry in place of three. Nothing
 * that another operator reads is fused, since it would be kept twice.
 */
final class GroupJoins {
    private final Map<Node, Integer> readers = new HashMap<>();

    /** The nodes whose unique keys may not hold within a range, or that change after their stage is flushed. */
    private final Set<Node> unsteady = new HashSet<>();

    private GroupJoins(List<Node> outputs) {
        for (Node node : Graph.reachable(outputs)) {
            node.inputs().forEach(input -> readers.merge(input, 1, Integer::sum));
            boolean isUnsteady = switch (node.op()) {
                case Op.Feedback _ -> true;
                case Op.Aggregate aggregate -> aggregate.partial();
                default -> node.inputs().stream().anyMatch(unsteady::contains);
            };
            if (isUnsteady) {
                unsteady.add(node);
            }
        }
    }

    static List<Node> fuse(Graph graph, List<Node> outputs) {
        GroupJoins joins = new GroupJoins(outputs);
        return Graph.rewrite(outputs, (node, inputs) -> {
            for (int side = 0; side < 2; side++) {
                if (node.op() instanceof Op.Join join && joins.canFuse(node, join, side)) {
                    List<Node> sides =
                            new ArrayList<>(inputs.stream().map(Node::input).toList());
                    Op.Aggregate aggregate = (Op.Aggregate) sides.get(side).op();
                    sides.set(side, sides.get(side).input());
                    return graph.add(new Op.GroupJoin(aggregate, join, side), sides);
                }
            }
            return graph.add(node.op(), inputs);
        });
    }

    private boolean canFuse(Node node, Op.Join join, int side) {
        if (join.band() != null
                || (join.kind() != JoinKind.INNER && join.kind() != JoinKind.LEFT)
                || !node.inputs().stream().allMatch(this::hasOneReader)) {
            return false;
        }
        Node groups = node.inputs().get(side).input();
        Node rows = node.inputs().get(1 - side).input();
        return groups.op() instanceof Op.Aggregate aggregate
                && hasOneReader(groups)
                && join.columns(side).stream()
                        .sorted()
                        .toList()
                        .equals(IntStream.range(0, aggregate.keys().size())
                                .boxed()
                                .toList())
                && rows.isUniqueOn(join.columns(1 - side))
                && !unsteady.contains(rows);
    }

    private boolean hasOneReader(Node node) {
        return readers.getOrDefault(node, 0) == 1;
    }
}
