package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Replaces each comparison between a row's value and a single changing value, such as the time or a total, with a column
 * that an {@link Op.Threshold} keeps. A change of that value then costs only the rows whose answer it changes.
 */
final class Thresholds {
    private final Graph graph;
    private final Predicate<Expr> isOfRow;
    private final Predicate<Expr> isBound;
    private final Node single;
    private final UnaryOperator<Expr> overSingle;
    private Node rows;

    /**
     * @param single a relation of exactly one row
     * @param overSingle rewrites a bound to read that row
     */
    Thresholds(
            Graph graph,
            Node rows,
            Predicate<Expr> isOfRow,
            Predicate<Expr> isBound,
            Node single,
            UnaryOperator<Expr> overSingle) {
        this.graph = graph;
        this.rows = rows;
        this.isOfRow = isOfRow;
        this.isBound = isBound;
        this.single = single;
        this.overSingle = overSingle;
    }

    /** The rows, with the columns that the expressions replaced so far read. */
    Node rows() {
        return rows;
    }

    /** Whether {@link #replace} leaves nothing in the expression that isn't the row's own. */
    boolean canReplaceAll(Expr expr) {
        return isOfRow.test(expr)
                || crosses(expr)
                || (!(expr instanceof Expr.Column) && expr.children().stream().allMatch(this::canReplaceAll));
    }

    Expr replace(Expr expr) {
        if (!(expr instanceof Expr.Compare compare) || !crosses(compare)) {
            return expr.mapChildren(this::replace);
        }
        return isBound.test(compare.right())
                ? verdict(compare.left(), compare.operator(), compare.right())
                : verdict(compare.right(), compare.operator().flipped(), compare.left());
    }

    private boolean crosses(Expr expr) {
        return expr instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                && operator.isStrict()
                && ((isOfRow.test(left) && isBound.test(right)) || (isBound.test(left) && isOfRow.test(right)));
    }

    private Expr verdict(Expr value, Comparison operator, Expr bound) {
        Graph.Extended extended = graph.extend(rows, List.of(value));
        rows = graph.add(
                new Op.Threshold(extended.places().getFirst(), operator),
                extended.node(),
                graph.project(single, List.of(overSingle.apply(bound))));
        return rows.column(rows.width() - 1);
    }
}
