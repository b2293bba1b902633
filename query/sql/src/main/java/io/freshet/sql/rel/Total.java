package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import java.util.ArrayList;
import java.util.List;

/**
 * An aggregate without keys, in a form that can be grouped by outer values and then left-joined.
 *
 * @param nonEmpty the same aggregate, but with no row for an empty input
 * @param results the original's columns, computed from that row or from the NULLs that stand in for it
 */
record Total(Rel nonEmpty, List<Expr> results) {
    static Total of(Rel rel, Step.Aggregate aggregate, ColumnIds ids) {
        List<Column> raw = ids.freshFor(rel.columns());
        List<Expr> results = new ArrayList<>(raw);
        for (int i = 0; i < raw.size(); i++) {
            if (aggregate.calls().get(i).kind() == AggregateKind.COUNT) {
                results.set(i, new Expr.Coalesce(List.of(raw.get(i), Exprs.int8(0)), SqlType.INT8));
            }
        }
        List<Column> columns = Lists.concat(List.of(ids.fresh(SqlType.BOOLEAN)), raw);
        return new Total(aggregate.input().aggregate(List.of(Exprs.TRUE), aggregate.calls(), columns), results);
    }
}
