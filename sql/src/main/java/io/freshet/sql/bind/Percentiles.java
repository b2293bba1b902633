package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.rel.Conditions;
import java.util.List;

/** {@code percentile_cont} and {@code percentile_disc}, as expressions over the sorted array of a group's values. */
final class Percentiles {
    private static final String CONTINUOUS = "percentile_cont";

    private final Resolver resolver;
    private final boolean continuous;

    Percentiles(Resolver resolver, String name) {
        this.resolver = resolver;
        this.continuous = name.equals(CONTINUOUS);
    }

    static boolean has(String name) {
        return name.equals(CONTINUOUS) || name.equals("percentile_disc");
    }

    /** The value to collect. Only numbers and intervals can be interpolated. */
    Expr input(Expr value) {
        if (!continuous || value.type().kind() == TypeKind.INTERVAL) {
            return resolver.cast(value, value.type().withoutModifier(), CastContext.IMPLICIT);
        }
        return number(value);
    }

    /** The percentile of the values, which are sorted and not NULL. It is NULL if the array is. */
    Expr of(Expr fraction, Expr values) {
        if (fraction.type().isArray() || !Exprs.columns(fraction).isEmpty()) {
            throw SqlException.unsupported("a percentile whose fraction is an array or a column");
        }
        Expr share = number(fraction);
        Expr count = resolver.function("cardinality", List.of(values));
        Expr result = continuous ? interpolate(share, values, count) : firstReaching(share, values, count);
        Expr inRange =
                Exprs.and(resolver.operator(">=", share, Exprs.int4(0)), resolver.operator("<=", share, Exprs.int4(1)));
        Expr failure = Resolver.raise(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "percentile value is not between 0 and 1", result.type());
        return new Expr.Case(
                List.of(new Expr.When(inRange, result), new Expr.When(new Expr.Not(inRange), failure)),
                Exprs.nullOf(result.type()),
                result.type());
    }

    private Expr firstReaching(Expr share, Expr values, Expr count) {
        Expr place = resolver.function("ceil", List.of(resolver.operator("*", share, count)));
        return resolver.subscript(values, resolver.function("greatest", List.of(place, Exprs.int4(1))));
    }

    private Expr interpolate(Expr share, Expr values, Expr count) {
        Expr exact = resolver.operator("*", share, resolver.operator("-", count, Exprs.int4(1)));
        Expr below = resolver.function("floor", List.of(exact));
        Expr low = resolver.subscript(values, resolver.operator("+", below, Exprs.int4(1)));
        Expr high = resolver.subscript(values, resolver.operator("+", below, Exprs.int4(2)));
        Expr part = resolver.operator("*", resolver.operator("-", high, low), resolver.operator("-", exact, below));
        return Conditions.choose(
                resolver.operator("=", exact, below), low, resolver.operator("+", low, part), low.type());
    }

    private Expr number(Expr value) {
        if (!Resolver.canCast(value.type(), SqlType.FLOAT8, CastContext.IMPLICIT)) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "a percentile function does not exist for type " + value.type());
        }
        return resolver.cast(value, SqlType.FLOAT8, CastContext.IMPLICIT);
    }
}
