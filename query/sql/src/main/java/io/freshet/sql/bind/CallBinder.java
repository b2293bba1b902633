package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.SetFunctions;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.Expression.CallOptions;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.syntax.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Binds calls of plain functions, set-returning ones and the session's, and hands on those of aggregates and window functions. */
final class CallBinder {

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
        FunctionCalls made = new FunctionCalls(context, scope);
        boolean mayBeMade = !made.candidates(function).isEmpty();
        if (mayBeMade && (function.schema() != null || made.isKnown(function))) {
            requirePlain(call);
            return made.value(function, expressions.bindAll(call.arguments()));
        } else if (call.options().withinGroup()) {
            return aggregates().bind(call);
        } else if (session.isPresent() && !(name.equals("statement_timestamp") && context.definesView())) {
            requirePlain(call);
            List<Expr> arguments =
                    sessionArguments(function, call.arguments(), session.get().parameters());
            return context.sessionCall(
                    new SessionCall(schema, name, arguments, session.get().result()));
        } else if (function.toString().equals("information_schema._pg_expandarray")
                && call.arguments().size() == 1) {
            // Drivers read keys with it. Its record of value and position is an array of two.
            Expr array = expressions.bind(call.arguments().getFirst());
            Expr places =
                    new TableFunctions(context, scope).array("generate_subscripts", List.of(array, Exprs.int4(1)));
            return context.resolver.array(List.of(
                    element(new TableFunctions(context, scope).array("unnest", List.of(array))), element(places)));
        } else if (!schema.equals(Relations.SYSTEM_SCHEMA)) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + function + " does not exist");
        } else if (call.options().over() != null) {
            return new WindowBinder(context, scope, expressions)
                    .bind(call, call.options().over());
        } else if (AggregateBinder.isAggregate(name)) {
            return aggregates().bind(call);
        } else if (WindowBinder.isWindowFunction(name)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        } else if (!SetFunctions.outputs(name).isEmpty()) {
            requirePlain(call);
            Expr array = new TableFunctions(context, scope).array(name, expressions.bindAll(call.arguments()));
            return new TableFunctions(context, scope)
                    .value(SetFunctions.outputs(name).getFirst(), element(array));
        }
        List<Expr> arguments = new RowValues(context, scope, expressions).arguments(call);
        if (name.equals("row_to_json") && !arguments.isEmpty() && RowValues.isRow(arguments.getFirst())) {
            if (arguments.size() > 1) {
                throw SqlException.unsupported("row_to_json() with line feeds");
            }
            requirePlain(call);
            // The cast changes nothing, but what it gives is no longer taken for a row.
            return new Expr.Cast(arguments.getFirst(), SqlType.JSON, false);
        }
        if (name.equals("pg_input_is_valid") && arguments.size() == 2) {
            requirePlain(call);
            return isReadable(arguments.getFirst(), arguments.getLast());
        }
        if (name.equals("coalesce")) {
            arguments.forEach(argument -> scope.level().sets.refuse(argument, "COALESCE"));
            requirePlain(call);
            Expr first = context.resolver.function(name, arguments);
            return first instanceof Expr.Coalesce(List<Expr> operands, SqlType type)
                    ? new Expr.Coalesce(expressions.guards().coalesce(operands), type)
                    : first;
        }
        Optional<Expression> macro = context.environment.system().macro(name, arguments.size());
        if (macro.isPresent()
                && (context.hasSession() || Builtins.signatures(name).isEmpty())) {
            requirePlain(call);
            boolean byName = name.matches("pg_get_viewdef|pg_\\w+_size")
                    && (arguments.getFirst().type().kind().isString()
                            || (arguments.getFirst() instanceof Expr.Literal(Datum.Bytes text, SqlType _)
                                    && !text.text().matches("\\d+")));
            return expressions.expand(
                    name + "()",
                    macro.get(),
                    !byName
                            ? arguments
                            : Lists.concat(
                                    List.of(expressions.castToName(arguments.getFirst(), "regclass")),
                                    arguments.subList(1, arguments.size())));
        }
        if (name.equals("nullif")) {
            arguments.forEach(argument -> context.repeated(argument, 2));
        }
        if (mayBeMade && made.fitsBest(function, arguments)) {
            requirePlain(call);
            return made.value(function, arguments);
        }
        Expr result =
                name.equals("grouping") ? aggregates().grouping(arguments) : context.resolver.function(name, arguments);
        requirePlain(call);
        return result;
    }

    private Expr isReadable(Expr text, Expr typeName) {
        if (!(typeName instanceof Expr.Literal(Datum.Bytes name, SqlType _))) {
            throw SqlException.unsupported("pg_input_is_valid() with a type that is not a constant");
        }
        SqlType type = expressions
                .bind(new Expression.Cast(new Expression.Null(), Parser.parseType(name.text())))
                .type();
        if (!type.scalar().kind().isComplete() && type.scalar().kind() != TypeKind.ENUM) {
            throw type.refusal("reading");
        }
        return context.resolver.function(Builtins.READABLE, List.of(text, Exprs.nullOf(type)));
    }

    private AggregateBinder aggregates() {
        return new AggregateBinder(context, scope, expressions);
    }

    private Expr element(Expr array) {
        scope.level().clause().checkSetFunction();
        return ExplicitCollations.keptBy(scope.level().sets.element(array, context.ids));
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

    private static void requirePlain(Call call) {
        if (!call.options().equals(CallOptions.NONE)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, call.function() + " is not an aggregate function");
        }
    }
}
