package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.SortKey;
import java.util.List;

/**
 * Shrinks the right side of a semi or anti join on keys and one inequality. If any row of a key is greater than the left
 * row's value, the greatest is, so only each key's extremes need be joined.
 */
final class Witnesses {
    private Witnesses() {}

    /** The right rows that decide the join, which are all of them unless the conjunct is such an inequality. */
    static Node of(Graph graph, Node right, int leftWidth, List<Equality> keys, Expr conjunct) {
        if (!(conjunct instanceof Expr.Compare(Comparison written, Expr first, Expr second)) || !written.isStrict()) {
            return right;
        }
        boolean leftFirst = Exprs.readsOnly(first, column -> column < leftWidth);
        Expr ofRight = leftFirst ? second : first;
        if (!Exprs.readsOnly(leftFirst ? first : second, column -> column < leftWidth)
                || !Exprs.readsOnly(ofRight, column -> column >= leftWidth)
                || right.mayFail(Exprs.shiftColumns(ofRight, -leftWidth))) {
            return right;
        }
        List<Expr> partition = keys.stream().map(key -> key.canonical().right()).toList();
        Graph.Extended keyed =
                graph.extend(right, Lists.concat(partition, List.of(Exprs.shiftColumns(ofRight, -leftWidth))));
        Node extremes = switch (leftFirst ? written : written.flipped()) {
            case LESS, LESS_OR_EQUAL -> extreme(graph, keyed, true);
            case GREATER, GREATER_OR_EQUAL -> extreme(graph, keyed, false);
            default -> graph.add(new Op.Union(), extreme(graph, keyed, true), extreme(graph, keyed, false));
        };
        return graph.project(extremes, right.columns());
    }

    /** Rows that tie decide alike, so it doesn't matter which of them is kept. */
    private static Node extreme(Graph graph, Graph.Extended keyed, boolean greatest) {
        List<Integer> partition =
                List.copyOf(keyed.places().subList(0, keyed.places().size() - 1));
        List<SortKey> order = List.of(new SortKey(keyed.places().getLast(), greatest, false));
        return graph.add(new Op.TopK(partition, order, Audience.UNTAGGED, List.of(1L), false, false), keyed.node());
    }
}
