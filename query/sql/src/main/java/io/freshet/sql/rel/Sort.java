package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.plan.SortKey;
import java.util.function.UnaryOperator;

/** One step of an ordering, by an expression. */
public record Sort(Expr value, boolean descending, boolean nullsFirst) {
    public Sort map(UnaryOperator<Expr> rewrite) {
        return new Sort(rewrite.apply(value), descending, nullsFirst);
    }

    public SortKey at(int column) {
        return new SortKey(column, descending, nullsFirst);
    }
}
