package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;

/**
 * A subquery in an expression that has yet to be joined in. Every other kind is written in terms of these two.
 *
 * @param value an expression over the rows, which may use outer columns too
 */
public record Subquery(Kind kind, Rel rows, Expr value) {
    public enum Kind {
        /** Whether the value is true for any row. Never NULL. */
        EXISTS,
        /** The value for the only row: NULL if there is none, and an error if there are several. */
        SCALAR
    }

    SqlType type() {
        return kind == Kind.EXISTS ? SqlType.BOOLEAN : value.type();
    }
}
