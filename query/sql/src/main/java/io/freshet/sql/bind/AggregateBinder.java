package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.AggregateSignature;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ArrayValues;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.syntax.Parser;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Binds calls of aggregates and of GROUPING, and files them with the query level that they belong to. */
final class AggregateBinder {
    private static final int MAX_GROUPING_ARGUMENTS = 31;
    private static final Set<String> ORDERED_SETS = Set.of("mode", "percentile_disc", "percentile_cont");

    private final Context context;
    private final Resolver resolver;
    private final Scope scope;
    private final ExpressionBinder expressions;

    AggregateBinder(Context context, Scope scope, ExpressionBinder expressions) {
        this.context = context;
        this.resolver = context.resolver;
        this.scope = scope;
        this.expressions = expressions;
    }

    static boolean isAggregate(String name) {
        return Resolver.isAggregate(name) || DerivedAggregates.has(name) || ORDERED_SETS.contains(name);
    }

    static boolean dependsOnOrder(AggregateKind kind) {
        return switch (kind) {
            case STRING_AGG, ARRAY_AGG, MODE, PERCENTILE_DISC, PERCENTILE_CONT -> true;
            default -> false;
        };
    }

    /** A call whose arguments are bound already. */
    Expr bind(Expression.Call call, List<Expr> given) {
        List<Sort> order = Lists.map(call.options().order(), expressions::sort);
        if (call.options().distinct()
                && !order.isEmpty()
                && !Lists.map(given, resolver::settle).containsAll(Lists.map(order, Sort::value))) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        List<Sort> whole = listsDistinctJson(call, given)
                ? Orders.then(
                        order, Orders.ascending(Lists.map(context.rows.partsOf(given.getFirst()), context::sortable)))
                : order;
        return express(
                call,
                given,
                aggregate -> register(
                        aggregate,
                        Lists.map(
                                whole,
                                sort -> sort.map(key -> expressions.guards().filtered(key, aggregate.filter())))));
    }

    /**
     * Whether it lists distinct rows or arrays as {@code json}. That has no equality, so a list tells such elements apart by
     * its order alone, which must be that of the values themselves.
     */
    private static boolean listsDistinctJson(Expression.Call call, List<Expr> given) {
        String name = call.function().name();
        return call.options().distinct()
                && given.size() == 1
                && name.matches("(jsonb?|array)_agg")
                && (RowValues.isRow(given.getFirst())
                        || (given.getFirst().type().isArray() && name.startsWith("json")));
    }

    static SqlException nested() {
        return new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
    }

    /** The call, without its ORDER BY, in terms of plain aggregates whose results the function gives. */
    Expr express(Expression.Call call, List<Expr> given, Function<AggregateCall, Expr> resultOf) {
        Expression.CallOptions options = call.options();
        String name = call.function().name();
        if (call.arguments().isEmpty() && !options.star() && name.equals("count")) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        if (ORDERED_SETS.contains(name)) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate " + name);
        }
        Expr filter = filter(options);
        BiFunction<String, List<Expr>, Expr> plain = (function, values) -> {
            AggregateSignature signature = resolver.aggregate(function, values);
            List<Expr> arguments = Lists.map(
                    signature.arguments(),
                    argument -> expressions
                            .guards()
                            .filtered(
                                    options.distinct() && !listsDistinctJson(call, given)
                                            ? context.comparable(argument)
                                            : argument,
                                    filter));
            return resultOf.apply(new AggregateCall(
                    signature.kind(), arguments, options.distinct(), filter, List.of(), signature.type()));
        };
        if (name.equals("sum") && resolver.aggregate(name, given).type().kind() == TypeKind.MONEY) {
            // Amounts add up as the numbers that they stand for do.
            Expr total =
                    plain.apply(name, List.of(resolver.cast(given.getFirst(), SqlType.NUMERIC, CastContext.EXPLICIT)));
            return resolver.cast(total, given.getFirst().type(), CastContext.EXPLICIT);
        }
        if (!DerivedAggregates.has(name)) {
            return plain.apply(name, given);
        }
        given.forEach(argument -> context.repeated(argument, 16));
        return new DerivedAggregates(resolver, plain).of(name, given, options.distinct());
    }

    Expr grouping(List<Expr> arguments) {
        if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENTS) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "GROUPING must have from 1 to 31 arguments");
        }
        return levelFor(arguments).groupings.computeIfAbsent(arguments, _ -> context.ids.fresh(SqlType.INT4));
    }

    Expr orderedSet(Expression.Call call) {
        String name = call.function().name();
        Expression.CallOptions options = call.options();
        if (!ORDERED_SETS.contains(name) || options.over() != null) {
            throw SqlException.unsupported(name + "() WITHIN GROUP" + (options.over() == null ? "" : " with OVER"));
        }
        AggregateKind kind = AggregateKind.valueOf(name.toUpperCase(Locale.ROOT));
        if (call.arguments().size() != (kind == AggregateKind.MODE ? 0 : 1)
                || options.order().size() != 1
                || options.distinct()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist for these arguments");
        }
        Expr filter = filter(options);
        Sort order = expressions.sort(options.order().getFirst()).map(value -> {
            boolean asFloat =
                    kind == AggregateKind.PERCENTILE_CONT && value.type().kind() != TypeKind.INTERVAL;
            SqlType type = value.type().kind() == TypeKind.TIME && asFloat
                    ? SqlType.INTERVAL
                    : asFloat ? SqlType.FLOAT8 : value.type().withoutModifier();
            return expressions.guards().filtered(Exprs.ordered(implicitly(name, value, type)), filter);
        });
        List<Expr> fractions = Lists.map(expressions.bindAll(call.arguments()), fraction -> fraction(name, fraction));
        SqlType type = order.value().type();
        boolean several =
                fractions.stream().anyMatch(fraction -> fraction.type().isArray());
        if (several && type.isArray()) {
            throw ArrayValues.multidimensional();
        }
        return register(
                new AggregateCall(
                        kind,
                        Lists.concat(List.of(order.value()), fractions),
                        false,
                        filter,
                        List.of(),
                        several ? type.array() : type),
                List.of(order));
    }

    private Expr fraction(String function, Expr fraction) {
        if (!Exprs.columns(fraction).isEmpty() || Exprs.usesNow(fraction)) {
            throw SqlException.unsupported("a percentile whose fraction is not constant");
        }
        return implicitly(function, fraction, fraction.type().isArray() ? SqlType.FLOAT8.array() : SqlType.FLOAT8);
    }

    private Expr implicitly(String function, Expr value, SqlType type) {
        if (!Resolver.canCast(value.type(), type, CastContext.IMPLICIT)) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "function " + function + " does not exist for type " + value.type());
        }
        return resolver.cast(value, type, CastContext.IMPLICIT);
    }

    private Expr filter(Expression.CallOptions options) {
        return options.filter() == null ? Exprs.TRUE : expressions.condition(options.filter(), "FILTER");
    }

    private Expr register(AggregateCall call, List<Sort> order) {
        Level level =
                levelFor(Lists.append(Lists.concat(call.arguments(), Lists.map(order, Sort::value)), call.filter()));
        if (level.aggregates.size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("a query's aggregates");
        }
        Level.Aggregation aggregation = new Level.Aggregation(call, dependsOnOrder(call.kind()) ? order : List.of());
        return ExplicitCollations.keptBy(level.aggregates.computeIfAbsent(
                aggregation, _ -> context.ids.madeFrom(call.arguments(), call.type())));
    }

    private Level levelFor(List<Expr> operands) {
        BitSet used = context.subqueries.needs(operands, Rel.UNIT);
        Level level = scope.levelOf(used);
        if (!level.equals(scope.level()) && scope.hasTableUsing(used)) {
            // PostgreSQL places an aggregate by the columns that are written in it, which a WITH query's are not.
            throw SqlException.unsupported("an outer query's aggregate beside a WITH query that uses the same columns");
        }
        if (level.hasAggregateIn(used)) {
            throw nested();
        }
        level.aggregateCalls++;
        scope.level().sets.refuse(used, "an aggregate");
        if (scope.level().windows.occurIn(used)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        level.clause().checkAggregate();
        return level;
    }
}
