package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the results of one query from failing for a row past its LIMIT. A plain value holds its error until it is needed, but a
 * set-returning call or a subquery raises it. So such a subquery is joined in after the limit, and a call that fails gives one row, which
 * carries the error to a condition there.
 */
final class LateResults {
    private final Context context;

    /** One for each set-returning call: true, or its error. */
    private final List<Expr> outcomes = new ArrayList<>();

    private boolean hasSubqueries;

    LateResults(Context context) {
        this.context = context;
    }

    /** In place of {@link Rel#expand}. */
    Rel expand(Rel input, List<Expr> calls, List<Column> as) {
        List<Column> arrays = context.ids.freshFor(calls);
        List<Expr> tests = Lists.map(arrays, array -> Exprs.or(new Expr.IsNull(array), Conditions.isNotNull(array)));
        List<Column> tested = context.ids.freshFor(tests);
        outcomes.addAll(tested);
        return input.extend(calls, arrays).extend(tests, tested).expand(Lists.map(arrays, this::orOneNull), as);
    }

    private Expr orOneNull(Column array) {
        Expr one = new Expr.Literal(ValueType.of(SqlType.TEXT.array()).parse("{NULL}"), array.type());
        return Conditions.choose(new Expr.IsNull(Exprs.errorOf(Exprs.and(outcomes))), array, one, array.type());
    }

    /** The input with the subqueries of the order, and with those of the results unless one can fail. */
    Rel attach(Rel input, List<Expr> results, List<Sort> order) {
        hasSubqueries = context.subqueries.canFailFor(input, results);
        return context.subqueries.attach(input, hasSubqueries ? Lists.map(order, Sort::value) : results);
    }

    /** Completes the query. A call still fails it for a row that its OFFSET skips. */
    Selection cut(Selection query) {
        if (outcomes.isEmpty() && !hasSubqueries) {
            return query;
        }
        Rel rows = query.rel();
        List<Field> needed = Lists.map(
                rows.keep(context.subqueries.needs(Lists.concat(query.values(), outcomes), rows))
                        .columns(),
                column -> new Field("", column));
        // For counts that are not constants, a plan would have to sort all its rows.
        Expr end = query.end().<Expr>map(Exprs::int8).orElse(Selection.NO_COUNT);
        Selection reached =
                new Selection(rows, needed, query.order(), Selection.NO_COUNT, end).cutKeepingOrder(context);
        return new Selection(
                context.subqueries.attach(reached.rel().filter(Exprs.and(outcomes)), query.values()),
                query.fields(),
                reached.order(),
                query.offset(),
                query.limit());
    }
}
