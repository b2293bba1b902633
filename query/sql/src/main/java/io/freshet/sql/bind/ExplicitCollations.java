package io.freshet.sql.bind;

import io.freshet.expr.Collated;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;

/** A COLLATE clause holds within its query, also around an aggregate, but a query's columns have only implicit collations. */
final class ExplicitCollations {
    private ExplicitCollations() {}

    /** The result of an aggregate or the like, which keeps an explicit collation, as no bare column does. */
    static Expr keptBy(Expr.Column result) {
        return typeOf(result).equals(result.type()) ? result : new Expr.Cast(result, result.type(), false);
    }

    /** The type that a value brings to a UNION, VALUES or USING. */
    static SqlType typeOf(Expr value) {
        Collated own = value.type().scalar().collated();
        return own != null && value instanceof Expr.Column ? value.type().with(own.asColumn()) : value.type();
    }
}
