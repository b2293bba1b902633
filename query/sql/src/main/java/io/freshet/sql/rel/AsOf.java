package io.freshet.sql.rel;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import java.util.List;
import java.util.Optional;

/**
 * The bound of a subquery that takes the row nearest to an outer value, as in {@code WHERE since <= at ORDER BY since DESC
 * LIMIT 1}. Each row is the answer from its own value up to its neighbour's, so an outer row need meet only one.
 *
 * @param sorted the first column of the order
 * @param operator how that must compare with the outer value
 */
record AsOf(Column sorted, Comparison operator, Expr outerValue) {
    /** @param rows the top-k's input, with its conditions lifted */
    static Optional<AsOf> of(Step.TopK top, Rel rows, Expr condition) {
        if (top.limit() != 1
                || top.offset() != 0
                || top.number() != null
                || top.order().isEmpty()
                || !(condition instanceof Expr.Compare(Comparison written, Expr left, Expr right))
                || !written.isInequality()) {
            return Optional.empty();
        }
        SortKey key = top.order().getFirst();
        boolean ownFirst = ColumnIds.uses(left, rows.columnSet());
        Comparison operator = ownFirst ? written : written.flipped();
        Expr outerValue = ownFirst ? right : left;
        return rows.columns().stream()
                .filter(column -> column.index() == key.column()
                        && origin(rows, column).equals(origin(rows, ownFirst ? left : right))
                        && operator.holds(-1) == key.descending()
                        && !ColumnIds.uses(outerValue, rows.columnSet()))
                .findFirst()
                .map(column -> new AsOf(column, operator, outerValue));
    }

    /** The value in terms of what lies below the projections. */
    private static Expr origin(Rel rel, Expr value) {
        return switch (rel.step()) {
            case Step.Project(Rel input, List<Expr> values) ->
                origin(
                        input,
                        Exprs.replaceColumns(
                                value,
                                column -> rel.columns().contains(column)
                                        ? values.get(rel.columns().indexOf(column))
                                        : column));
            case Step.Filter filter -> origin(filter.input(), value);
            default -> value;
        };
    }

    /** The first row of each value in each partition, with the conditions under which it is the nearest. */
    Unnested spans(Step.TopK top, Rel rows, List<Column> partition, ColumnIds ids) {
        Column nearer = ids.fresh(sorted.type());
        WindowCall.Frame before = new WindowCall.Frame(new Edge.Rows(-1), new Edge.Rows(-1));
        Rel spans = rows.filter(Conditions.isNotNull(sorted))
                .topK(Lists.append(partition, sorted), top.order(), 0, 1, null)
                .window(
                        partition,
                        top.order().subList(0, 1),
                        List.of(new WindowCall.Pick(sorted, 1, before)),
                        List.of(nearer));
        return new Unnested(
                spans,
                List.of(
                        new Expr.Compare(operator, sorted, outerValue),
                        Exprs.or(new Expr.IsNull(nearer), new Expr.Compare(operator.negated(), nearer, outerValue))));
    }
}
