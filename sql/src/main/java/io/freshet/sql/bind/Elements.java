package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.Plan;
import io.freshet.sql.rel.Rel;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Short lists whose length is known only at run time: an array's elements, or a series between two values. Each is a
 * fixed list of positions that is cut to length, which is too wasteful for a view.
 */
final class Elements {
    private static final int MAX_LENGTH = 1000;

    private final Context context;
    private final Resolver resolver;

    Elements(Context context) {
        this.context = context;
        this.resolver = context.resolver;
    }

    /** {@code unnest(array)}. */
    Rel of(Expr array) {
        return rows("unnest()", length(array), position -> resolver.subscript(array, position));
    }

    /** {@code _pg_expandarray}, with which drivers read keys. Its record of value and position is an array of two. */
    Rel numbered(Expr array) {
        return rows(
                "_pg_expandarray()",
                length(array),
                position -> resolver.array(List.of(resolver.subscript(array, position), position)));
    }

    /** {@code generate_series(first, last)} over integers. */
    Rel between(Expr first, Expr last) {
        Expr before = resolver.operator("-", first, Exprs.int4(1));
        return rows(
                "generate_series() with arguments that are not constant",
                resolver.operator("-", last, before),
                position -> resolver.operator("+", before, position));
    }

    private Expr length(Expr array) {
        if (!array.type().isArray()) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "an array is needed, not " + array.type());
        }
        return resolver.function("cardinality", List.of(array));
    }

    private Rel rows(String construct, Expr length, UnaryOperator<Expr> atPosition) {
        context.requireSession(construct);
        List<List<Expr>> numbers = IntStream.rangeClosed(1, MAX_LENGTH)
                .mapToObj(number -> List.<Expr>of(Exprs.int4(number)))
                .toList();
        Rel positions = Rel.scan(new Plan.Values(List.of(SqlType.INT4), numbers), List.of(), context.ids);
        Column position = positions.columns().getFirst();
        Expr count = resolver.cast(length, SqlType.INT8, CastContext.IMPLICIT);
        Expr tooLong = Resolver.raise(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                construct + " can give at most " + MAX_LENGTH + " rows",
                SqlType.BOOLEAN);
        Expr within = new Expr.Case(
                List.of(new Expr.When(new Expr.Compare(Comparison.GREATER, count, Exprs.int8(MAX_LENGTH)), tooLong)),
                resolver.operator("<=", position, count),
                SqlType.BOOLEAN);
        Expr value = atPosition.apply(position);
        return positions.filter(within).project(List.of(value), List.of(context.ids.fresh(value.type())));
    }
}
