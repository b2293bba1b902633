package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;

/**
 * Lifts a weak filter on a big table back above a join on that table's primary key. The join then uses the one index of
 * the whole table that other views use too, rather than a copy of most of it, and a search still finds one row at most.
 */
final class LateFilters {
    private static final double BIG_TABLE_ROWS = 100_000;

    private LateFilters() {}

    static Node join(Graph graph, Estimates estimates, Op.Join join, List<Node> inputs) {
        List<Node> sides = new ArrayList<>(inputs);
        List<Condition> lifted = new ArrayList<>();
        for (int side = 0; side < 2 && join.kind() == JoinKind.INNER; side++) {
            Node input = inputs.get(side);
            if (input.op() instanceof Op.Filter filter
                    && input.input().op() instanceof Op.Source
                    && input.isUniqueOn(join.columns(side))
                    && estimates.tableRows(input).orElse(0) >= BIG_TABLE_ROWS
                    && filter.conditions().stream()
                            .allMatch(c -> !input.mayFail(c.expr()) && !Estimates.isEquality(c))) {
                int offset = side == 0 ? 0 : inputs.getFirst().width();
                filter.conditions().forEach(c -> lifted.add(c.map(expr -> Exprs.shiftColumns(expr, offset))));
                sides.set(side, input.input());
            }
        }
        return graph.filter(graph.add(join, sides), lifted);
    }
}
