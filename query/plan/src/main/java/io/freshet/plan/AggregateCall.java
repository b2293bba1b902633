package io.freshet.plan;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate of a {@link Plan.Aggregate}, over its input row.
 *
 * @param arguments none for {@code count(*)}
 * @param filter only rows for which it is true are counted; the literal TRUE if there is no FILTER
 * @param order the order in which string, array and JSON aggregates take their rows; ties break by the arguments
 */
public record AggregateCall(
        AggregateKind kind, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> order, SqlType type) {

    /** A call without DISTINCT, FILTER or ORDER BY. */
    public static AggregateCall of(AggregateKind kind, List<Expr> arguments, SqlType type) {
        return new AggregateCall(kind, arguments, false, Exprs.TRUE, List.of(), type);
    }

    public AggregateCall mapExpressions(UnaryOperator<Expr> rewrite) {
        return new AggregateCall(
                kind, arguments.stream().map(rewrite).toList(), distinct, rewrite.apply(filter), order, type);
    }
}
