package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Replaces each comparison between a row's value and a changing bound, such as the time or its group's total, with a column
 * that an {@link Op.Threshold} keeps. A change of that value then costs only the rows whose answer it changes.
 */
final class Thresholds {
    private final Graph graph;
    private final Predicate<Expr> isOfRow;
    private final Predicate<Expr> isBound;
    private final Node single;
    private final List<JoinKey> keys;
    private final UnaryOperator<Expr> overSingle;
    private Node rows;

    /**
     * @param single a relation of exactly one row or, with keys, of at most one for each key
     * @param keys the columns of the rows and of that relation that must be equal
     * @param overSingle rewrites a bound to read that row
     */
    Thresholds(
            Graph graph,
            Node rows,
            Predicate<Expr> isOfRow,
            Predicate<Expr> isBound,
            Node single,
            List<JoinKey> keys,
            UnaryOperator<Expr> overSingle) {
        this.keys = keys;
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

    /** The column that says how a value of the rows compares with a bound. */
    Expr verdict(Expr value, Comparison operator, Expr bound) {
        Graph.Extended extended = graph.extend(rows, List.of(value));
        Expr ownBound = overSingle.apply(bound);
        List<Expr> boundKeys =
                keys.stream().map(key -> single.column(key.right())).toList();
        List<Condition> matchable = keys.stream()
                .filter(key -> !key.nullsMatch())
                .map(key -> Condition.holds(new Expr.Not(new Expr.IsNull(single.column(key.right())))))
                .toList();
        Datum absent = keys.isEmpty()
                ? Datum.NULL
                : Lowering.valueOf(Exprs.replaceColumns(ownBound, column -> Exprs.nullOf(column.type())));
        rows = graph.add(
                new Op.Threshold(
                        extended.places().getFirst(),
                        operator,
                        keys.stream().map(JoinKey::left).toList(),
                        absent),
                extended.node(),
                graph.project(graph.filter(single, matchable), Lists.concat(List.of(ownBound), boundKeys)));
        return rows.column(rows.width() - 1);
    }
}
