package io.freshet.source.execute;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Serial;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;

/** An expression that reads no column. Most are a bare parameter or literal, which needs no evaluator. */
@FunctionalInterface
interface Scalar {
    /** The value, or the exception that computing it gives. */
    Datum value(Bindings bindings);

    static Scalar compile(Expr expression) {
        return switch (expression) {
            case Expr.Param parameter -> bindings -> bindings.parameters().get(parameter.index());
            case Expr.Literal literal
            when !(literal.value() instanceof Datum.Failure) || Serial.isDefault(literal) -> _ -> literal.value();
            default -> Evaluator.compile(expression)::value;
        };
    }
}
