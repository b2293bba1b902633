package io.freshet.sql.bind;

import io.freshet.catalog.InlinedDef;
import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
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
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds the functions that stand in FROM: the session's own, the set-returning ones, and any other as one row. */
final class TableFunctions {
    static final String STANDARD_SCHEMA = "information_schema";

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
        context.transcript.call(call.name(), call.arguments());
        if (!call.types().isEmpty()) {
            return JsonRecords.bind(call, context, scope);
        }
        Name name = call.name();
        String schema = Objects.requireNonNullElse(name.schema(), Relations.SYSTEM_SCHEMA);
        Optional<SystemObjects.TableFunction> function = context.environment
                .system()
                .tableFunction(schema, name.name(), call.arguments().size());
        if (function.isPresent()) {
            context.requireSession(name + "()");
            if (call.withOrdinality()) {
                throw SqlException.unsupported("WITH ORDINALITY for " + name + "()");
            }
            context.effects.add(Effect.READS_CATALOG);
            List<Expr> arguments = new SystemCalls(context)
                    .constants(
                            name,
                            expressions.bindAll(call.arguments()),
                            function.get().parameters());
            List<ColumnDef> columns = function.get().columns();
            Plan scan = new Plan.SystemScan(schema, name.name(), arguments, ColumnDef.types(columns));
            return new Relations(context).input(null, name.name(), scan, columns);
        }
        FunctionChoice choice = new FunctionChoice(context);
        List<SetFunctions.Output> builtIn = outputs(name);
        boolean mayGiveRows =
                !builtIn.isEmpty() || choice.candidates(name).stream().anyMatch(InlinedDef.Function::returnsSet);
        List<Expr> arguments = mayGiveRows ? expressions.bindAll(call.arguments()) : List.of();
        boolean isMade = mayGiveRows
                && (choice.isCertain(name) || (choice.mayCompete(name) && choice.fitsBest(name, arguments)));
        Optional<Input> made = isMade ? new FunctionCalls(context, scope).rows(call, arguments) : Optional.empty();
        if (made.isPresent()) {
            return made.get();
        }
        List<SetFunctions.Output> outputs = isMade ? List.of() : builtIn;
        Selection rows = !outputs.isEmpty()
                ? rows(call, outputs, arguments)
                : context.ownRows.precedesWrites(call)
                        ? context.effects.beforeAnyWrite(() -> oneRow(call))
                        : oneRow(call);

        Rel rel = rows.rel();
        int width = rel.columns().size() - 1;
        // A function's one column takes the name of the table's alias.
        String usual =
                call.alias() == null || width > 1 ? name.name() : call.alias().name();
        List<String> names = IntStream.range(0, width)
                .mapToObj(i -> i < outputs.size()
                        ? Objects.requireNonNullElse(outputs.get(i).name(), usual)
                        : usual)
                .toList();
        List<Column> shown = rel.columns().subList(0, call.withOrdinality() ? width + 1 : width);
        if (shown.size() == 1) {
            context.rows.noteScalar(shown.getFirst());
        }
        List<Field> fields = Field.zip(Lists.append(names, "ordinality"), shown);
        return new Input(rel, Namespace.of(new Namespace.Range(null, name.name(), fields, List.of())), rows.order());
    }

    /** The columns of a built-in set-returning function, or none. */
    static List<SetFunctions.Output> outputs(Name name) {
        String home = name.name().startsWith("_pg_") ? STANDARD_SCHEMA : Relations.SYSTEM_SCHEMA;
        return home.equals(Objects.requireNonNullElse(name.schema(), Relations.SYSTEM_SCHEMA))
                ? SetFunctions.outputs(name.name())
                : List.of();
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
    private Selection oneRow(From.TableFunction call) {
        context.ownRows.noteOneRow(call);
        Expr value = resolver.settle(
                expressions.bind(new Expression.Call(call.name(), call.arguments(), Expression.CallOptions.NONE)));
        return Selection.of(
                new QueryBinder(context)
                        .rows(List.of(List.of(value, Exprs.int8(1))), List.of(value.type(), SqlType.INT8)),
                List.of());
    }

    /** The function's columns, and then each row's number. */
    private Selection rows(From.TableFunction call, List<SetFunctions.Output> outputs, List<Expr> arguments) {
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
        Rel rel = input.expand(arrays, columns).project(values, context.ids.freshFor(values));
        return Selection.ordered(
                rel, List.of(), Orders.ascending(List.of(rel.columns().getLast())));
    }

    /** A series of integers, which may be too long for one array. */
    private Selection inBlocks(Rel input, List<Expr> given) {
        List<Expr> arguments = given.size() == 3 ? given : Lists.append(given, Exprs.int4(1));
        List<Expr> ends = Lists.map(SetFunctions.SERIES_BLOCKS, part -> resolver.function(part, arguments));
        List<Column> block = elements(ends);
        List<Expr> series = List.of(array("generate_series", List.of(block.get(0), block.get(1), arguments.getLast())));
        List<Column> columns = elements(series);
        Column value = columns.getFirst();
        Rel rel = input.expand(ends, block).expand(series, columns);
        if (arguments.getLast() instanceof Expr.Literal(Datum.Word(long step), SqlType _)) {
            return Selection.ordered(rel.keep(columns), List.of(), List.of(new Sort(value, step < 0, false)));
        }
        // The complement reverses the order, and can't overflow.
        Expr key = Conditions.choose(
                resolver.operator("<", arguments.getLast(), Exprs.int4(0)),
                resolver.operator("~", value),
                value,
                value.type());
        List<Column> keyed = List.of(value, context.ids.fresh(value.type()));
        return Selection.ordered(
                rel.project(List.of(value, key), keyed), List.of(), Orders.ascending(keyed.subList(1, 2)));
    }

    private List<Column> elements(List<Expr> arrays) {
        return Lists.append(
                Lists.map(
                        arrays,
                        array -> context.ids.madeFrom(
                                List.of(array), array.type().elementType())),
                context.ids.fresh(SqlType.INT8));
    }
}
