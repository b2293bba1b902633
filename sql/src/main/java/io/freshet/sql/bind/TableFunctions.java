package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.SetFunctions;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds the functions that stand in FROM: the session's own, the set-returning ones, and any other as one row. */
final class TableFunctions {

    private final Context context;
    private final Resolver resolver;
    private final Scope scope;
    private final ExpressionBinder expressions;

    TableFunctions(Context context, Scope scope) {
        this.context = context;
        this.resolver = context.resolver;
        this.scope = scope;
        this.expressions = new ExpressionBinder(context, scope);
    }

    Input bind(From.TableFunction call) {
        Name name = call.name();
        String schema = Objects.requireNonNullElse(name.schema(), Relations.SYSTEM_SCHEMA);
        Optional<SystemObjects.TableFunction> function = context.environment
                .system()
                .tableFunction(schema, name.name(), call.arguments().size());
        if (function.isPresent()) {
            context.requireSession(name + "()");
            List<Expr> arguments = new CallBinder(context, scope, expressions)
                    .sessionArguments(name, call.arguments(), function.get().parameters());
            List<ColumnDef> columns = function.get().columns();
            Plan scan = new Plan.SystemScan(schema, name.name(), arguments, ColumnDef.types(columns));
            return new Relations(context).input(null, name.name(), scan, columns);
        }
        List<SetFunctions.Output> outputs =
                schema.equals(Relations.SYSTEM_SCHEMA) ? SetFunctions.outputs(name.name()) : List.of();
        Rel rel = outputs.isEmpty() ? oneRow(call) : rows(call, outputs, expressions.bindAll(call.arguments()));
        int width = rel.columns().size() - 1;
        // A function's one column takes the name of the table's alias.
        String usual =
                call.alias() == null || width > 1 ? name.name() : call.alias().name();
        List<String> names = IntStream.range(0, width)
                .mapToObj(i -> i < outputs.size()
                        ? Objects.requireNonNullElse(outputs.get(i).name(), usual)
                        : usual)
                .toList();
        Rel shown = call.withOrdinality() ? rel : rel.keep(rel.columns().subList(0, width));
        if (shown.columns().size() == 1) {
            context.rows.noteScalar(shown.columns().getFirst());
        }
        List<Field> fields = Field.zip(Lists.append(names, "ordinality"), shown.columns());
        return new Input(shown, Namespace.of(new Namespace.Range(null, name.name(), fields, List.of())));
    }

    /** The array of a set-returning function that has one column. */
    Expr array(String name, List<Expr> arguments) {
        List<SetFunctions.Output> outputs = SetFunctions.outputs(name);
        if (outputs.size() > 1) {
            throw SqlException.unsupported(name + "(), which gives rows, outside FROM");
        }
        return resolver.setColumn(name, outputs.getFirst(), arguments);
    }

    /** A function's value, from an element of its array. */
    Expr value(SetFunctions.Output output, Expr element) {
        return output.holdsArrays() ? resolver.cast(element, SqlType.TEXT.array(), CastContext.EXPLICIT) : element;
    }

    /** Like {@link #rows}, for a function that gives one value. */
    private Rel oneRow(From.TableFunction call) {
        Expr value = resolver.settle(
                expressions.bind(new Expression.Call(call.name(), call.arguments(), Expression.CallOptions.NONE)));
        return new QueryBinder(context)
                .rows(List.of(List.of(value, Exprs.int8(1))), List.of(value.type(), SqlType.INT8));
    }

    /** The function's columns, and then each row's number. */
    private Rel rows(From.TableFunction call, List<SetFunctions.Output> outputs, List<Expr> arguments) {
        String name = call.name().name();
        List<Expr> arrays = name.equals("unnest") && arguments.size() > 1
                ? Lists.map(arguments, argument -> array(name, List.of(argument)))
                : Lists.map(outputs, output -> resolver.setColumn(name, output, arguments));
        Rel input = context.subqueries.attach(Rel.UNIT, arrays);
        if (name.equals("generate_series")
                && !call.withOrdinality()
                && arrays.getFirst().type().elementType().kind().isInteger()) {
            return inBlocks(input, arrays.getFirst().children());
        }
        List<Column> columns = elements(arrays);
        List<Expr> values = Lists.map(
                columns, column -> column.equals(columns.getFirst()) ? value(outputs.getFirst(), column) : column);
        return input.expand(arrays, columns).project(values, context.ids.freshFor(values));
    }

    /** A series of integers, which may be too long for one array. */
    private Rel inBlocks(Rel input, List<Expr> given) {
        List<Expr> arguments = given.size() == 3 ? given : Lists.append(given, Exprs.int4(1));
        List<Expr> ends = Lists.map(SetFunctions.SERIES_BLOCKS, part -> resolver.function(part, arguments));
        List<Column> block = elements(ends);
        List<Expr> series = List.of(array("generate_series", List.of(block.get(0), block.get(1), arguments.getLast())));
        List<Column> columns = elements(series);
        return input.expand(ends, block).expand(series, columns).keep(columns);
    }

    private List<Column> elements(List<Expr> arrays) {
        return context.ids.fresh(
                Lists.append(Lists.map(arrays, array -> array.type().elementType()), SqlType.INT8));
    }
}
