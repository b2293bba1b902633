package io.freshet.sql.bind;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.SetFunctions;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.Expression.CallOptions;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.WrittenCalls;
import io.freshet.sql.syntax.Parser;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds one call. It takes those of plain functions, set-returning ones and the session's, and hands on those of aggregates and window functions. */
final class CallBinder {

    private final Context context;
    private final Scope scope;
    private final ExpressionBinder expressions;
    private @Nullable List<Expr> bound;
    private boolean holdsAggregate;

    CallBinder(Context context, Scope scope, ExpressionBinder expressions) {
        this.context = context;
        this.scope = scope;
        this.expressions = expressions;
    }

    Expr bind(Call call) {
        Name function = call.function();
        context.transcript.call(function, call.arguments());
        String name = function.name();
        String schema = Objects.requireNonNullElse(function.schema(), Relations.SYSTEM_SCHEMA);
        Optional<SystemObjects.SessionFunction> session = context.environment
                .system()
                .function(schema, name, call.arguments().size());
        FunctionChoice choice = new FunctionChoice(context);
        if (choice.isCertain(function)) {
            requirePlain(call);
            return new FunctionCalls(context, scope).value(function, expressions.bindAll(call.arguments()));
        }
        if (call.options().equals(CallOptions.NONE)
                && choice.mayCompete(function)
                && choice.fitsBest(function, arguments(call))) {
            return new FunctionCalls(context, scope).value(function, arguments(call));

        } else if (call.options().withinGroup()) {
            return aggregates().orderedSet(call);
        } else if (session.isPresent() && !(name.equals("statement_timestamp") && context.definesView())) {
            requirePlain(call);
            return new SystemCalls(context).session(schema, function, session.get(), arguments(call));
        } else if (schema.equals(TableFunctions.STANDARD_SCHEMA)) {
            requirePlain(call);
            return ofInformationSchema(call);
        } else if (!schema.equals(Relations.SYSTEM_SCHEMA)) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "function " + function + " does not exist");
        } else if (call.options().over() != null) {
            return new WindowBinder(context, scope, expressions)
                    .bind(call, call.options().over());
        } else if (AggregateBinder.isAggregate(name)) {
            List<Expr> given = arguments(call);
            if (holdsAggregate) {
                throw AggregateBinder.nested();
            }
            return aggregates().bind(call, given);
        } else if (WindowBinder.isWindowFunction(name)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        } else if (!SetFunctions.outputs(name).isEmpty()) {
            requirePlain(call);
            Expr array = new TableFunctions(context, scope).array(name, arguments(call));
            return new TableFunctions(context, scope)
                    .value(SetFunctions.outputs(name).getFirst(), element(array));
        }
        List<Expr> arguments = arguments(call);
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
        Optional<Expr> ofCatalog = new SystemCalls(context).catalog(schema, name, arguments);
        if (ofCatalog.isPresent()) {
            requirePlain(call);
            return ofCatalog.get();
        }
        if (name.equals("nullif")) {
            arguments.forEach(argument -> context.repeated(argument, 2));
        }
        if (!call.options().equals(CallOptions.NONE)
                && choice.mayCompete(function)
                && choice.fitsBest(function, arguments)) {
            requirePlain(call);
        }

        Expr result =
                name.equals("grouping") ? aggregates().grouping(arguments) : context.resolver.function(name, arguments);
        requirePlain(call);
        return name.equals("pg_typeof") && context.mayGroup(scope)
                ? WrittenCalls.mentioning(arguments, result)
                : result;
    }

    /** They are bound once, whichever kind of function turns out to take them. */
    private List<Expr> arguments(Call call) {
        if (bound == null) {
            int before = scope.level().aggregateCalls;
            bound = new RowValues(context, scope, expressions).arguments(call);
            holdsAggregate = scope.level().aggregateCalls > before;
        }
        return bound;
    }

    private Expr isReadable(Expr text, Expr typeName) {
        if (!(WrittenCalls.folded(typeName) instanceof Expr.Literal(Datum.Bytes name, SqlType _))) {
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

    /** The only rows that have fields are those of set-returning functions. */
    Expr field(Expression.FieldOf selection) {
        String name = selection.name();
        if (!(selection.row() instanceof Call) && ("x".equals(name) || "n".equals(name))) {
            Expr pair = expressions.bind(selection.row());
            if (pair.type().isArray()) {
                return context.resolver.subscript(pair, Exprs.int4("x".equals(name) ? 1 : 2));
            }
        }
        if (name == null) {
            throw SqlException.unsupported("a whole-row reference");
        }
        Field field = Namespace.find(fieldsOf(selection.row()), name);
        if (field == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN, "could not identify column \"" + name + "\" in record data type");
        }
        return field.value();
    }

    List<Field> fieldsOf(Expression row) {
        if (!(row instanceof Call call)
                || TableFunctions.outputs(call.function()).size() < 2) {
            throw SqlException.unsupported("selecting a field of a composite value");
        }
        requirePlain(call);
        List<Expr> arguments = expressions.bindAll(call.arguments());
        return Lists.map(
                TableFunctions.outputs(call.function()),
                output -> new Field(
                        Check.notNull(output.name(), "the column's name"),
                        element(context.resolver.setColumn(call.function().name(), output, arguments))));
    }

    /** Two of these take a row of {@code pg_attribute} and one of its type, to see through a domain. No column here has one. */
    private Expr ofInformationSchema(Call call) {
        String name = call.function().name();
        if (name.equals("_pg_expandarray")) {
            // Drivers read keys with it. As one value, its record is an array of two.
            return context.resolver.array(Field.values(fieldsOf(call)));
        }
        if (name.matches("_pg_truetyp(id|mod)") && call.arguments().size() == 2) {
            List<String> attribute = switch (call.arguments().getFirst()) {
                case Expression.Star(List<String> qualifier) -> qualifier;
                case Expression.ColumnName(List<String> _, String alias) -> List.of(alias);
                default -> throw SqlException.unsupported("a row as a value");
            };
            return scope.column(attribute, name.replace("_pg_true", "att"));
        }
        return new SystemCalls(context)
                .catalog(TableFunctions.STANDARD_SCHEMA, name, expressions.bindAll(call.arguments()))
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_FUNCTION, "function " + call.function() + " does not exist"));
    }

    private static void requirePlain(Call call) {
        if (!call.options().equals(CallOptions.NONE)) {
            throw new SqlException(SqlState.WRONG_OBJECT_TYPE, call.function() + " is not an aggregate function");
        }
    }
}
