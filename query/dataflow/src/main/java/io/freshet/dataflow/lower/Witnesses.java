package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

    /**
     * The whole join as a comparison of each left row with its key's extreme, so that a new extreme visits only the rows that it
     * passes. Null if the conjunct is no plain inequality, if something may fail, or if a key has one left row anyway.
     */
    static @Nullable Node byThreshold(
            Graph graph, JoinKind kind, Node left, Node right, List<Equality> equalities, Expr conjunct) {
        if (!(conjunct instanceof Expr.Compare(Comparison written, Expr first, Expr second))
                || !written.isInequality()) {
            return null;
        }
        int width = left.width();
        boolean leftFirst = Exprs.readsOnly(first, column -> column < width);
        Expr ofLeft = leftFirst ? first : second;
        if (!Exprs.readsOnly(ofLeft, column -> column < width)
                || !Exprs.readsOnly(leftFirst ? second : first, column -> column >= width)) {
            return null;
        }
        Expr ofRight = Exprs.shiftColumns(leftFirst ? second : first, -width);
        if (left.mayFail(ofLeft)
                || right.mayFail(ofRight)
                || Exprs.usesNow(conjunct)
                || equalities.stream().anyMatch(key -> left.mayFail(key.left()) || right.mayFail(key.right()))) {
            return null;
        }
        List<Equality> keys =
                equalities.stream().map(Equality::canonical).distinct().toList();
        Graph.Extended rows =
                graph.extend(left, keys.stream().map(Equality::left).toList());
        if (rows.node().isUniqueOn(rows.places())) {
            return null;
        }
        Graph.Extended keyed = graph.extend(
                right, Lists.concat(keys.stream().map(Equality::right).toList(), List.of(ofRight)));
        Comparison operator = leftFirst ? written : written.flipped();
        Node extremes = extreme(graph, keyed, operator.holds(-1));
        List<JoinKey> columns = IntStream.range(0, keys.size())
                .mapToObj(i -> new JoinKey(
                        rows.places().get(i), keyed.places().get(i), keys.get(i).nullsMatch()))
                .toList();
        Thresholds thresholds =
                new Thresholds(graph, rows.node(), _ -> true, _ -> true, extremes, columns, bound -> bound);
        Expr found = Exprs.isTrue(thresholds.verdict(
                ofLeft, operator, extremes.column(keyed.places().getLast())));
        Condition kept = Condition.holds(kind == JoinKind.SEMI ? found : Exprs.not(found));
        return graph.project(graph.filter(thresholds.rows(), List.of(kept)), left.columns());
    }

    /** Rows that tie decide alike, so it doesn't matter which of them is kept. */
    private static Node extreme(Graph graph, Graph.Extended keyed, boolean greatest) {
        List<Integer> partition =
                List.copyOf(keyed.places().subList(0, keyed.places().size() - 1));
        List<SortKey> order = List.of(new SortKey(keyed.places().getLast(), greatest, false));
        return graph.add(new Op.TopK(partition, order, Audience.UNTAGGED, List.of(1L), false, false), keyed.node());
    }
}
