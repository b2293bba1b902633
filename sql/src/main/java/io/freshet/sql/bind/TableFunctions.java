package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Binds the functions that stand in FROM: the session's own, and {@code generate_series} over constants. */
final class TableFunctions {
    private static final int RADIX = 1000;
    private static final int MAX_STEP_DAYS = 1_000_000;
    private static final long MAX_SERIES = 100_000_000;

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
        Rel rel;
        if (schema.equals(Relations.SYSTEM_SCHEMA) && name.name().equals("generate_series")) {
            rel = series(call.arguments());
        } else if (schema.equals(Relations.SYSTEM_SCHEMA)
                && name.name().equals("unnest")
                && call.arguments().size() == 1) {
            rel = new Elements(context).of(expressions.bind(call.arguments().getFirst()));
        } else {
            Expr value = resolver.settle(
                    expressions.bind(new Expression.Call(name, call.arguments(), Expression.CallOptions.NONE)));
            rel = new QueryBinder(context).rows(List.of(List.of(value)), List.of(value.type()));
        }
        // A function's one column takes the name of the table's alias.
        String column = call.alias() == null ? name.name() : call.alias().name();
        List<Field> fields = Field.zip(List.of(column), rel.columns());
        return new Input(rel, Namespace.of(new Namespace.Range(null, name.name(), fields, List.of())));
    }

    Rel series(List<Expression> written) {
        List<Expr> arguments = expressions.bindAll(written);
        if (arguments.size() != 2 && arguments.size() != 3) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "function generate_series takes two or three arguments");
        }
        SqlType bounds = Resolver.commonType("generate_series", Lists.map(arguments.subList(0, 2), Expr::type));
        boolean time = bounds.kind().category() == 'D' && arguments.size() == 3;
        List<Expr> given = arguments.size() == 3 ? arguments : Lists.append(arguments, Exprs.int4(1));
        SqlType type = !time
                ? Resolver.commonType("generate_series", Lists.map(given, Expr::type))
                        .withoutModifier()
                : bounds.kind() == TypeKind.TIMESTAMP ? SqlType.TIMESTAMP : SqlType.TIMESTAMPTZ;
        if (!time && !type.kind().isInteger()) {
            throw SqlException.unsupported("generate_series() of type " + type);
        }
        List<Expr> typed = new QueryBinder(context).cast(given, List.of(type, type, time ? SqlType.INTERVAL : type));
        if (!typed.stream().allMatch(Exprs::isConstant)) {
            if (arguments.size() == 2) {
                return new Elements(context).between(typed.get(0), typed.get(1));
            }
            throw SqlException.unsupported("generate_series() with arguments that are not constant");
        }
        List<Datum> values =
                Lists.map(typed, argument -> Evaluator.compile(argument).value(Bindings.NONE));
        if (values.contains(Datum.NULL)) {
            return Rel.scan(new Plan.Values(List.of(type), List.of()), List.of(), context.ids);
        }
        long step = time ? micros(values.getLast()) : values.getLast().word();
        Rel counter = counter(length(values.get(0).word(), values.get(1).word(), step));
        Expr distance = resolver.operator("*", counter.columns().getFirst(), typed.getLast());
        Expr value = resolver.cast(resolver.operator("+", typed.getFirst(), distance), type, CastContext.EXPLICIT);
        return counter.project(List.of(value), List.of(context.ids.fresh(type)));
    }

    private static long micros(Datum interval) {
        ByteBuffer fields = ByteBuffer.wrap(ValueType.of(SqlType.INTERVAL).send(interval));
        long micros = fields.getLong();
        int days = fields.getInt();
        if (fields.getInt() != 0 || Math.abs(days) > MAX_STEP_DAYS) {
            throw SqlException.unsupported("generate_series() with a step of months");
        }
        return micros + TimeUnit.DAYS.toMicros(days);
    }

    private static long length(long first, long last, long step) {
        if (step == 0) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
        }
        if (step > 0 ? last < first : last > first) {
            return 0;
        }
        BigInteger steps =
                BigInteger.valueOf(last).subtract(BigInteger.valueOf(first)).divide(BigInteger.valueOf(step));
        if (steps.compareTo(BigInteger.valueOf(MAX_SERIES)) >= 0) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "generate_series() can give at most " + MAX_SERIES + " rows");
        }
        return steps.longValueExact() + 1;
    }

    /** The numbers from 0 below {@code count}, as a product of lists of digits, which keeps the plan small. */
    private Rel counter(long count) {
        List<List<Expr>> rows = LongStream.range(0, Math.min(count, RADIX))
                .mapToObj(digit -> List.<Expr>of(Exprs.int8(digit)))
                .toList();
        Rel low = Rel.scan(new Plan.Values(List.of(SqlType.INT8), rows), List.of(), context.ids);
        if (count <= RADIX) {
            return low;
        }
        Rel high = counter(Math.ceilDiv(count, RADIX));
        Expr number = resolver.operator(
                "+",
                resolver.operator("*", high.columns().getFirst(), Exprs.int8(RADIX)),
                low.columns().getFirst());
        Column column = context.ids.fresh(SqlType.INT8);
        return high.join(JoinKind.INNER, low, Exprs.TRUE)
                .project(List.of(number), List.of(column))
                .filter(new Expr.Compare(Comparison.LESS, column, Exprs.int8(count)));
    }
}
