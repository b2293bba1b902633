package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collated;
import io.freshet.expr.Collation;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Operators and tests over rows of values. A single value is a row of one. */
final class Comparisons {
    private static final Set<String> ORDERS = Set.of("<", "<=", ">", ">=");

    private final Context context;
    private final Resolver resolver;

    Comparisons(Context context) {
        this.context = context;
        this.resolver = context.resolver;
    }

    Expr compare(List<Expr> left, String symbol, List<Expr> right) {
        checkSizes(left, right);
        if (left.size() == 1) {
            Expr first = left.getFirst();
            Expr second = right.getFirst();
            return ORDERS.contains(symbol)
                    ? resolver.operator(symbol, nameInC(first, second), nameInC(second, first))
                    : resolver.operator(symbol, first, second);
        }
        return switch (symbol) {
            case "=" -> Exprs.and(pairs(left, right, (a, b) -> resolver.operator(symbol, a, b)));
            case "<>" -> Exprs.or(pairs(left, right, (a, b) -> resolver.operator(symbol, a, b)));
            case "<", "<=", ">", ">=" -> order(repeated(left, 2), symbol, repeated(right, 2));
            default -> throw SqlException.unsupported("operator " + symbol + " on rows");
        };
    }

    /** A name from the session or the catalogs has C as a collation of its own, which matters beside text that has another. */
    private static Expr nameInC(Expr value, Expr other) {
        return value instanceof Expr.Param
                        && value.type().equals(SqlType.NAME)
                        && other.type().collated() != null
                ? new Expr.Cast(value, SqlType.NAME.with(new Collated(Collation.C, Collated.Strength.IMPLICIT)), false)
                : value;
    }

    /** The first pair that isn't equal decides, and if it holds a NULL the result is NULL. */
    private Expr order(List<Expr> left, String symbol, List<Expr> right) {
        List<Expr> equal = pairs(left, right, (a, b) -> resolver.operator("=", a, b));
        List<Expr> ordered = pairs(left, right, (a, b) -> resolver.operator(symbol, a, b));
        List<Expr.When> branches = IntStream.range(0, left.size() - 1)
                .mapToObj(i -> new Expr.When(Exprs.not(Exprs.isTrue(equal.get(i))), ordered.get(i)))
                .toList();
        return new Expr.Case(branches, ordered.getLast(), SqlType.BOOLEAN);
    }

    Expr between(List<Expr> operand, List<Expr> low, List<Expr> high) {
        // Each comparison may settle a parameter's type for the next.
        UnaryOperator<List<Expr>> latest = row -> Lists.map(row, resolver::latest);
        Expr above = compare(latest.apply(operand), ">=", latest.apply(low));
        return new Expr.And(List.of(above, compare(latest.apply(operand), "<=", latest.apply(high))));
    }

    Expr in(List<Expr> operand, List<List<Expr>> items) {
        List<Expr> sought = repeated(operand, items.size());
        items.forEach(item -> checkSizes(sought, item));
        return sought.size() == 1
                ? resolver.in(sought.getFirst(), Lists.map(items, List::getFirst))
                : Exprs.or(Lists.<List<Expr>, Expr>map(items, item -> compare(sought, "=", item)));
    }

    Expr isDistinct(List<Expr> left, List<Expr> right) {
        checkSizes(left, right);
        return Exprs.or(pairs(left, right, resolver::isDistinct));
    }

    /** A row IS NULL if all its fields are, and IS NOT NULL if none is. */
    Expr isNull(List<Expr> row, boolean negated) {
        return Exprs.and(Lists.<Expr, Expr>map(
                row,
                value -> row.size() == 1
                        ? resolver.isNull(value, negated)
                        : negated ? Conditions.isNotNull(value) : new Expr.IsNull(value)));
    }

    List<Expr> repeated(List<Expr> row, int times) {
        return Lists.map(row, value -> context.repeated(value, times));
    }

    private static List<Expr> pairs(List<Expr> left, List<Expr> right, BinaryOperator<Expr> operator) {
        return IntStream.range(0, left.size())
                .mapToObj(i -> operator.apply(left.get(i), right.get(i)))
                .toList();
    }

    private static void checkSizes(List<Expr> left, List<Expr> right) {
        if (left.size() != right.size() && (left.size() == 1 || right.size() == 1)) {
            throw SqlException.unsupported("a row as a value");
        }
        if (left.size() != right.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
    }
}
