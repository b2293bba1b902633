package io.freshet.dataflow.graph;

import io.freshet.expr.Expr;
import java.util.function.UnaryOperator;

/** One test of a {@link Op.Filter}. */
public record Condition(Expr expr, Mode mode) {
    public enum Mode {
        /** Passes if true, and raises an ERROR. */
        HOLDS,
        /** Passes if true or an ERROR. It is the early copy of a test that is made again after a join. */
        MAY_HOLD,
        /** Passes any value, and raises an ERROR. It guards the keys of joins, groups and sorts. */
        EVALUATES
    }

    public static Condition holds(Expr expr) {
        return new Condition(expr, Mode.HOLDS);
    }

    public Condition map(UnaryOperator<Expr> rewrite) {
        return new Condition(rewrite.apply(expr), mode);
    }
}
