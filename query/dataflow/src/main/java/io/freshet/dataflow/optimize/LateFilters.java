package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lifts a weak filter on a big table back above a join on that table's primary key. The join then uses the one index of
 * the whole table that other views use too, rather than a copy of most of it, and a search still finds one row at most.
 * Where no other join would use that index, the filter stays, and spares it the rows.
 */
final class LateFilters {
    private static final double BIG_TABLE_ROWS = 100_000;

    private record WholeIndex(Node table, List<Integer> key) {}

    private final Graph graph;
    private final Estimates estimates;

    /** For each index of a whole table, the different sides of joins that it could serve. */
    private final Map<WholeIndex, Set<Node>> users = new HashMap<>();

    LateFilters(Graph graph, Estimates estimates, List<Node> views) {
        this.graph = graph;
        this.estimates = estimates;
        for (Node node : Graph.reachable(views)) {
            for (int side = 0; side < 2 && node.op() instanceof Op.Join join; side++) {
                Node input = node.inputs().get(side);
                Node table = canLift(join, side, input) ? input.input() : input;
                users.computeIfAbsent(new WholeIndex(table, join.columns(side)), _ -> new HashSet<>())
                        .add(input);
            }
        }
    }

    Node join(Op.Join join, List<Node> inputs) {
        List<Node> sides = new ArrayList<>(inputs);
        List<Condition> lifted = new ArrayList<>();
        for (int side = 0; side < 2; side++) {
            Node input = inputs.get(side);
            if (canLift(join, side, input) && isShared(new WholeIndex(input.input(), join.columns(side)))) {
                int offset = side == 0 ? 0 : inputs.getFirst().width();
                ((Op.Filter) input.op())
                        .conditions()
                        .forEach(c -> lifted.add(c.map(expr -> Exprs.shiftColumns(expr, offset))));
                sides.set(side, input.input());
            }
        }
        return graph.filter(graph.add(join, sides), lifted);
    }

    private boolean isShared(WholeIndex index) {
        return users.getOrDefault(index, Set.of()).size() > 1;
    }

    private boolean canLift(Op.Join join, int side, Node input) {
        return join.kind() == JoinKind.INNER
                && input.op() instanceof Op.Filter filter
                && input.input().op() instanceof Op.Source
                && input.isUniqueOn(join.columns(side))
                && estimates.tableRows(input).orElse(0) >= BIG_TABLE_ROWS
                && filter.conditions().stream().allMatch(c -> !input.mayFail(c.expr()) && !Estimates.isEquality(c));
    }
}
