package io.freshet.expr.eval;

import io.freshet.expr.Datum;
import java.util.List;

/**
 * What an expression reads besides its row.
 *
 * @param parameters the value of each {@code Expr.Param}
 * @param nowMicros what {@code now()} stands for, in microseconds since 1970
 */
public record Bindings(List<Datum> parameters, long nowMicros) {
    /** For expressions that have no parameters and don't use {@code now()}. */
    public static final Bindings NONE = new Bindings(List.of(), 0);
}
