package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.aggregate.AggregateSignature;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.Expression.CallOptions;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Binds calls: of plain functions, of the session's functions, and of aggregates, which it files with their level. */
final class CallBinder {
    private static final int MAX_GROUPING_ARGUMENTS = 31;

    /** PostgreSQL has these, but no view could keep them: they give many rows, or a new answer each time. */
    private static final Set<String> UNSUPPORTED = Set.of("nextval", "generate_series", "unnest", "pg_sleep");

    private final Context context;
    private final Scope scope;
    private final ExpressionBinder expressions;

    CallBinder(Context context, Scope scope, ExpressionBinder expressions) {
        this.context = context;
        this.scope = scope;
        this.expressions = expressions;
    }

    Expr bind(Call call) {
        Name function = call.function();
        String name = function.name();
        String schema = Objects.requireNonNullElse(function.schema(), Relations.SYSTEM_SCHEMA);
        Optional<SystemObjects.SessionFunction> session = context.environment
                .system()
                .function(schema, name, call.arguments().size());
        if (call.options().withinGroup()) {
            return percentile(call);
        } else if (session.isPresent()) {
            requirePlain(call);
            List<Expr> arguments =
                    sessionArguments(function, call.arguments(), session.get().parameters());
            return context.sessionCall(
                    new SessionCall(schema, name, arguments, session.get().result()));
        } else if (function.toString().equals("information_schema._pg_expandarray") && isOneInSelectList(call)) {
            return scope.level()
                    .series(
                            call,
                            () -> new Elements(context)
                                    .numbered(expressions.bind(call.arguments().getFirst())));
        } else if (!schema.equals(Relations.SYSTEM_SCHEMA)) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + function + " does not exist");
        } else if (call.options().over() != null) {
            return new WindowBinder(context, scope, expressions)
                    .bind(call, call.options().over());
        } else if (Resolver.isAggregate(name)) {
            return aggregate(call);
        } else if (WindowBinder.isWindowFunction(name)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        } else if (name.equals("generate_series") && scope.level().clause() == Clause.OUTPUT) {
            requirePlain(call);
            return scope.level().series(call, () -> new TableFunctions(context, scope).series(call.arguments()));
        } else if (name.equals("unnest") && isOneInSelectList(call)) {
            return scope.level()
                    .series(
                            call,
                            () -> new Elements(context)
                                    .of(expressions.bind(call.arguments().getFirst())));
        } else if (UNSUPPORTED.contains(name)) {
            throw SqlException.unsupported(name + "() in an expression");
        }
        List<Expr> arguments = expressions.bindAll(call.arguments());
        Optional<Expression> macro = context.environment.system().macro(name, arguments.size());
        if (macro.isPresent()) {
            requirePlain(call);
            return expressions.expand(name + "()", macro.get(), arguments);
        }
        if (name.equals("nullif")) {
            arguments.forEach(argument -> context.repeated(argument, 2));
        }
        Expr result = name.equals("grouping") ? grouping(arguments) : context.resolver.function(name, arguments);
        requirePlain(call);
        return result;
    }

    private boolean isOneInSelectList(Call call) {
        requirePlain(call);
        return call.arguments().size() == 1 && scope.level().clause() == Clause.OUTPUT;
    }

    /** The arguments of a function that the session evaluates before the query runs. */
    List<Expr> sessionArguments(Name function, List<Expression> written, List<SqlType> types) {
        List<Expr> arguments = new ArrayList<>();
        for (Expr argument : expressions.bindAll(written)) {
            SqlType type = types.get(arguments.size());
            if (!Exprs.columns(argument).isEmpty()) {
                throw SqlException.unsupported("a column or subquery as an argument of " + function + "()");
            }
            if (!Resolver.canCast(argument.type(), type, CastContext.IMPLICIT)) {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function " + function + " does not exist for an argument of type " + argument.type());
            }
            arguments.add(context.resolver.cast(argument, type, CastContext.IMPLICIT));
        }
        return arguments;
    }

    /** The call without its ORDER BY, for an aggregate or a window. */
    AggregateCall aggregateCall(Call call) {
        CallOptions options = call.options();
        String name = call.function().name();
        if (call.arguments().isEmpty() && !options.star() && name.equals("count")) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        AggregateSignature signature = context.resolver.aggregate(name, expressions.bindAll(call.arguments()));
        List<Expr> arguments =
                options.distinct() ? Lists.map(signature.arguments(), context::comparable) : signature.arguments();
        return new AggregateCall(
                signature.kind(), arguments, options.distinct(), filter(options), List.of(), signature.type());
    }

    private Expr aggregate(Call written) {
        AggregateCall call = aggregateCall(written);
        List<Sort> order = Lists.map(written.options().order(), expressions::sort);
        List<Expr> sorted = Lists.map(order, Sort::value);
        if (call.distinct() && !call.arguments().containsAll(sorted)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
        }
        return register(call, order);
    }

    private Expr percentile(Call call) {
        String name = call.function().name();
        CallOptions options = call.options();
        if (!Percentiles.has(name) || options.over() != null) {
            throw SqlException.unsupported(name + "() WITHIN GROUP" + (options.over() == null ? "" : " with OVER"));
        }
        if (call.arguments().size() != 1 || options.order().size() != 1 || options.distinct()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "function " + name + " takes one fraction and one value to order by");
        }
        Percentiles percentiles = new Percentiles(context.resolver, name);
        Sort order = expressions.sort(options.order().getFirst()).map(percentiles::input);
        AggregateSignature list = context.resolver.aggregate("array_agg", List.of(order.value()));
        Expr filter = Exprs.and(filter(options), Conditions.isNotNull(order.value()));
        Expr values = register(
                new AggregateCall(list.kind(), list.arguments(), false, filter, List.of(), list.type()),
                List.of(order));
        return percentiles.of(expressions.bind(call.arguments().getFirst()), values);
    }

    private Expr filter(CallOptions options) {
        return options.filter() == null ? Exprs.TRUE : expressions.condition(options.filter(), "FILTER");
    }

    private Expr register(AggregateCall call, List<Sort> order) {
        Level level =
                levelFor(Lists.append(Lists.concat(call.arguments(), Lists.map(order, Sort::value)), call.filter()));
        if (level.aggregates.size() > Parser.MAX_COLUMNS) {
            throw Parser.tooManyColumns("a query's aggregates");
        }
        Level.Aggregation aggregation = new Level.Aggregation(call, dependsOnOrder(call.kind()) ? order : List.of());
        return level.aggregates.computeIfAbsent(aggregation, _ -> context.ids.fresh(call.type()));
    }

    static boolean dependsOnOrder(AggregateKind kind) {
        return switch (kind) {
            case COUNT, SUM, AVG, MIN, MAX -> false;
            default -> true;
        };
    }

    private Expr grouping(List<Expr> arguments) {
        if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENTS) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "GROUPING must have from 1 to 31 arguments");
        }
        return levelFor(arguments).groupings.computeIfAbsent(arguments, _ -> context.ids.fresh(SqlType.INT4));
    }

    private Level levelFor(List<Expr> operands) {
        BitSet used = context.subqueries.needs(operands, Rel.UNIT);
        Level level = scope.levelOf(used);
        if (!level.equals(scope.level()) && scope.hasTableUsing(used)) {
            // PostgreSQL places an aggregate by the columns that are written in it, which a WITH query's are not.
            throw SqlException.unsupported("an outer query's aggregate beside a WITH query that uses the same columns");
        }
        if (level.hasAggregateIn(used)) {
            throw new SqlException(SqlState.GROUPING_ERROR, "aggregate function calls cannot be nested");
        }
        Rel series = scope.level().series();
        if (series != null && used.intersects(series.columnSet())) {
            throw SqlException.unsupported("generate_series() in an aggregate");
        }
        if (scope.level().windows.occurIn(used)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
        }
        level.clause().checkAggregate();
        return level;
    }

    private static void requirePlain(Call call) {
        if (!call.options().equals(CallOptions.NONE)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, call.function() + " is not an aggregate function");
        }
    }
}
