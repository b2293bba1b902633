package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Fold;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;

/** A fold of an expression. {@code count(*)} is the count of the literal TRUE. */
record Measure(Fold.Kind kind, Expr argument, boolean distinct, SqlType type) {
    boolean countsRows() {
        return kind == Fold.Kind.COUNT && argument.equals(Exprs.TRUE);
    }

    /** The same fold of all the values of another expression. */
    Measure over(Expr other) {
        return new Measure(kind, other, false, type);
    }
}
