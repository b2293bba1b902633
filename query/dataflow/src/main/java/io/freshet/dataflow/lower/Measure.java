package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Fold;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.function.Function;

/** A {@link Fold} of expressions. {@code count(*)} is the count of the literal TRUE. */
record Measure(
        AggregateKind kind,
        List<Expr> arguments,
        List<SortKey> order,
        boolean distinct,
        double fraction,
        SqlType type) {
    static Measure of(AggregateKind kind, Expr argument, boolean distinct, SqlType type) {
        return new Measure(kind, List.of(argument), List.of(), distinct, 0, type);
    }

    /** Whether its values must be made distinct before they are folded. */
    boolean needsDistinctValues() {
        return distinct && !kind.isList();
    }

    /** The expressions that need a column. */
    List<Expr> inputs() {
        return kind == AggregateKind.COUNT && arguments.equals(List.of(Exprs.TRUE)) ? List.of() : arguments;
    }

    /** The same measure of other expressions, whose values are already distinct if they need to be. */
    Measure over(List<Expr> others) {
        return new Measure(kind, others, order, distinct && kind.isList(), fraction, type);
    }

    Fold fold(Function<Expr, Integer> columnOf) {
        return new Fold(kind, inputs().stream().map(columnOf).toList(), order, distinct, fraction, type);
    }
}
