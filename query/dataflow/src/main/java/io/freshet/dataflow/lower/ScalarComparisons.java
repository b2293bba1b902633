package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.List;
import java.util.function.Predicate;

/**
 * Moves comparisons with a scalar subquery, or with an aggregate of each row's group, from above their join to thresholds
 * below it. A new value of the aggregate then no longer passes through the join with every row.
 */
final class ScalarComparisons {
    private ScalarComparisons() {}

    /** Takes the conditions that it can out of the list, and gives the left rows that meet them. */
    static Node apply(Graph graph, Op.Join join, Node rows, Node right, List<Condition> conditions) {
        boolean keyed = !join.keys().isEmpty();
        if (!(keyed ? comparesWithGroups(join, rows, right) : givesOneMatch(join, right))) {
            return rows;
        }
        int width = rows.width();
        Predicate<Expr> isOfRow = expr -> Exprs.readsOnly(expr, column -> column < width)
                && (!keyed || join.kind() == JoinKind.LEFT || !rows.mayFail(expr));
        Predicate<Expr> isBound =
                expr -> Exprs.readsOnly(expr, column -> column >= width) && !(keyed && Exprs.usesNow(expr));
        Node bounds = keyed ? right : graph.add(new Op.Join(JoinKind.LEFT, List.of()), graph.unit(), right);
        Thresholds thresholds = new Thresholds(
                graph, rows, isOfRow, isBound, bounds, join.keys(), bound -> Exprs.shiftColumns(bound, -width));
        // A row that an inner join will drop must not raise anything here.
        List<Condition> taken = conditions.stream()
                .filter(c -> thresholds.canReplaceAll(c.expr())
                        && (!keyed || join.kind() == JoinKind.LEFT || c.expr() instanceof Expr.Compare))
                .toList();
        if (taken.isEmpty()) {
            return rows;
        }
        conditions.removeAll(taken);
        List<Condition> replaced =
                taken.stream().map(c -> c.map(thresholds::replace)).toList();
        return graph.project(graph.filter(thresholds.rows(), replaced), rows.columns());
    }

    /** Whether a join without keys gives each left row exactly once. */
    private static boolean givesOneMatch(Op.Join join, Node right) {
        boolean neverEmpty = computing(right).op() instanceof Op.Aggregate aggregate
                && aggregate.keys().isEmpty();
        return right.isUniqueOn(List.of())
                && (join.kind() == JoinKind.LEFT || (join.kind() == JoinKind.INNER && neverEmpty));
    }

    /** Whether many left rows meet one right row, which is an aggregate and so changes often. */
    private static boolean comparesWithGroups(Op.Join join, Node left, Node right) {
        return join.kind().keepsRight()
                && computing(right).op() instanceof Op.Aggregate
                && right.isUniqueOn(join.columns(1))
                && !left.isUniqueOn(join.columns(0));
    }

    private static Node computing(Node node) {
        Node below = node;
        while (below.op() instanceof Op.Project || below.op() instanceof Op.Boundary) {
            below = below.input();
        }
        return below;
    }
}
