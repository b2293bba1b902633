package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.ast.WindowSpec.Unit;
import io.freshet.sql.bind.Windows.Window;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.WrittenCalls;
import java.util.List;

/** Binds a window's definition: its partitioning, order and frame. */
final class FrameBinder {
    record Framed(Window window, Frame frame) {}

    /** No partition has this many rows, and adding it to a row's place can't overflow. */
    private static final long MAX_OFFSET = 1L << 61;

    private final Context context;
    private final Resolver resolver;
    private final ExpressionBinder expressions;

    FrameBinder(Context context, ExpressionBinder expressions) {
        this.context = context;
        this.resolver = context.resolver;
        this.expressions = expressions;
    }

    Framed bind(WindowSpec over, Windows windows) {
        WindowSpec spec = over.extending(windows.named());
        windows.noteUse(spec);
        List<Expr> partition = Lists.map(expressions.bindAll(spec.partition()), context::comparable);
        List<Sort> order = Lists.map(spec.order(), expressions::sort);
        WindowSpec.Frame frame = spec.frame();
        if (frame == null) {
            Edge end = order.isEmpty() ? new Edge.Unbounded() : new Edge.Peers(0);
            return new Framed(new Window(partition, order), new Frame(new Edge.Unbounded(), end));
        }
        if (frame.unit() == Unit.GROUPS && order.isEmpty()) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
        }
        boolean byValue = frame.unit() == Unit.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null);
        if (byValue && order.size() != 1) {
            throw new SqlException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        if (byValue) {
            order = List.of(order.getFirst().map(item -> windows.standIn(item, context.ids)));
        }
        return new Framed(
                new Window(partition, byValue ? List.of(order.getFirst().map(this::widen)) : order),
                new Frame(
                        edge(frame.unit(), frame.start(), order, true),
                        edge(frame.unit(), frame.end(), order, false),
                        frame.exclusion()));
    }

    private Edge edge(Unit unit, WindowSpec.Bound bound, List<Sort> order, boolean start) {
        Expression written = bound.offset();
        if (written == null && bound.edge() != WindowSpec.Edge.CURRENT_ROW) {
            return new Edge.Unbounded();
        }
        boolean preceding = bound.edge() == WindowSpec.Edge.PRECEDING;
        if (written != null && unit == Unit.RANGE) {
            Sort sort = order.getFirst();
            return new Edge.AtValue(
                    moved(sort.value(), written, preceding == sort.descending(), start != sort.descending()));
        }
        long count = written == null ? 0 : Math.min(rowCount(written), MAX_OFFSET);
        return unit == Unit.ROWS
                ? new Edge.Rows(preceding ? -count : count)
                : new Edge.Peers(preceding ? -count : count);
    }

    private long rowCount(Expression written) {
        return offset(resolver.assign(expressions.bind(written), SqlType.INT8, "frame offset"))
                .value()
                .word();
    }

    /** The order's value, moved by an offset to the frame's lower or upper bound. */
    private Expr moved(Expr given, Expression written, boolean up, boolean lower) {
        Expr value = widen(given);
        SqlType type = given.type().kind().isInteger()
                ? SqlType.INT8
                : value.type().kind().category() == 'N' ? value.type() : SqlType.INTERVAL;
        Expr amount = expressions.bind(written);
        if (!Resolver.canCast(amount.type(), type, CastContext.IMPLICIT)) {
            throw SqlException.unsupported(
                    "RANGE with an offset of type " + amount.type() + " for type " + given.type());
        }
        Expr.Literal distance = offset(resolver.cast(amount, type, CastContext.IMPLICIT));
        Expr moved = type.kind() == TypeKind.FLOAT8
                ? resolver.function(
                        Builtins.UNCHECKED_SUM, List.of(value, up ? distance : resolver.operator("-", distance)))
                : resolver.operator(up ? "+" : "-", value, distance);
        if (!ValueType.of(type).format(distance.value()).equalsIgnoreCase("infinity")) {
            return moved;
        }
        // Infinity less infinity has no value. PostgreSQL takes every number to be within such a bound.
        return Conditions.choose(
                resolver.operator("=", value, infinity(value, up)), infinity(value, lower), moved, moved.type());
    }

    private Expr infinity(Expr like, boolean negative) {
        return resolver.cast(Exprs.unknown(negative ? "-infinity" : "infinity"), like.type(), CastContext.IMPLICIT);
    }

    /** The order's value in a type that also holds it plus or minus an offset. */
    private Expr widen(Expr value) {
        SqlType type = switch (value.type().kind()) {
            case INT2, INT4, INT8, NUMERIC -> SqlType.NUMERIC;
            case DATE, TIMESTAMP -> SqlType.TIMESTAMP;
            case TIMESTAMPTZ, INTERVAL -> value.type().withoutModifier();
            case FLOAT4, FLOAT8 -> SqlType.FLOAT8;
            default -> throw SqlException.unsupported("RANGE with an offset for type " + value.type());
        };
        return resolver.cast(value, type, CastContext.IMPLICIT);
    }

    private static Expr.Literal offset(Expr amount) {
        if (!(WrittenCalls.folded(amount) instanceof Expr.Literal offset)) {
            throw SqlException.unsupported("a frame offset that is not constant");
        }
        if (offset.value().isNull()) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
        }
        ValueType values = ValueType.of(offset.type());
        if (values.compare(offset.value(), values.parse("0")) < 0
                || values.format(offset.value()).equals("NaN")) {
            throw new SqlException(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "invalid preceding or following size in window function");
        }
        return offset;
    }
}
