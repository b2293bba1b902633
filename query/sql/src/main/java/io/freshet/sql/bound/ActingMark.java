package io.freshet.sql.bound;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.HostedCalls;
import java.util.List;
import java.util.function.UnaryOperator;

/** What the binder tells a gateway about a plan whose calls have effects. A plan fails unless the gateway takes its marks out. */
public enum ActingMark {
    /** A row's number, in the test {@code number - offset <= limit} of a LIMIT that is no constant. */
    PLACE,
    /** The whole condition of a filter that drops nothing. Its input is the copy of an outer query that a subquery is computed for. */
    COPY;

    /** The same value, marked. */
    public Expr on(Expr value) {
        return HostedCalls.call(value, name(), List.of(), value.type());
    }

    public boolean isIn(Expr expression) {
        return Exprs.anyMatch(expression, this::isOn);
    }

    /** The expression without this mark, and with each value that had it rewritten. */
    public Expr replaced(Expr expression, UnaryOperator<Expr> rewrite) {
        return Exprs.transform(
                expression, part -> isOn(part) ? rewrite.apply(part.children().getFirst()) : part);
    }

    public static boolean isAnyOn(Expr part) {
        return PLACE.isOn(part) || COPY.isOn(part);
    }

    public boolean isOn(Expr part) {
        return part instanceof Expr.Call call
                && call.name().equals(HostedCalls.NAME)
                && HostedCalls.functionOf(call).equals(name());
    }
}
