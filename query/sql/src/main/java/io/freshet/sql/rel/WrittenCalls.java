package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Evaluator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A function's body in the place of its call, together with that call. Which query an aggregate belongs to, and what is a key of
 * GROUP BY, go by the call as it is written. None reaches a plan.
 */
public final class WrittenCalls {
    public static final long NO_FUNCTION = 0;

    private static final String NAME = "$called";

    /** Its value is what the function's body gives for the arguments. */
    public record Call(long function, List<Expr> arguments, Expr value) {
        public Expr toExpr() {
            return new Expr.Call(NAME, Lists.concat(List.of(Exprs.int8(function), value), arguments), value.type());
        }
    }

    private WrittenCalls() {}

    /** The same for a value that doesn't need all that is written in it, such as that of {@code pg_typeof}. */
    public static Expr mentioning(List<Expr> unused, Expr value) {
        return ColumnIds.usedBy(unused).isEmpty() ? value : new Call(NO_FUNCTION, unused, value).toExpr();
    }

    public static @Nullable Call of(Expr node) {
        return node instanceof Expr.Call(String name, List<Expr> parts, SqlType _) && name.equals(NAME)
                ? new Call(
                        ((Expr.Literal) parts.getFirst()).value().word(), parts.subList(2, parts.size()), parts.get(1))
                : null;
    }

    /** Whether it is a call such as {@code pg_typeof}, whose value is known here, and which PostgreSQL makes for each row. */
    public static boolean isConstantOnlyHere(Expr node) {
        Call call = of(node);
        return call != null
                && call.function == NO_FUNCTION
                && Exprs.columns(call.value).isEmpty();
    }

    /** With only the bodies left. */
    public static Expr inlined(Expr expression) {
        return Exprs.anyMatch(expression, node -> of(node) != null)
                ? Exprs.transform(expression, WrittenCalls::body)
                : expression;
    }

    /** For a place that takes only a constant. */
    public static Expr folded(Expr expression) {
        return Evaluator.fold(inlined(expression));
    }

    /** Any other node is itself. */
    public static Expr body(Expr node) {
        Call call = of(node);
        return call == null ? node : call.value;
    }
}
