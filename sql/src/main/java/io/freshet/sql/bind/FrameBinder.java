package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.ast.WindowSpec.Unit;
import io.freshet.sql.bind.Windows.Window;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Sort;
import java.util.List;
import java.util.Map;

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

    Framed bind(WindowSpec over, Map<String, WindowSpec> named) {
        WindowSpec spec = over.extending(named);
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
        if (frame.unit() == Unit.RANGE
                && (frame.start().offset() != null || frame.end().offset() != null)) {
            if (order.size() != 1) {
                throw new SqlException(
                        SqlState.WINDOWING_ERROR,
                        "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
            }
            order = List.of(order.getFirst().map(this::widen));
        }
        return new Framed(
                new Window(partition, order),
                new Frame(
                        edge(frame.unit(), frame.start(), order),
                        edge(frame.unit(), frame.end(), order),
                        frame.exclusion()));
    }

    private Edge edge(Unit unit, WindowSpec.Bound bound, List<Sort> order) {
        Expression written = bound.offset();
        if (written == null && bound.edge() != WindowSpec.Edge.CURRENT_ROW) {
            return new Edge.Unbounded();
        }
        boolean preceding = bound.edge() == WindowSpec.Edge.PRECEDING;
        if (written != null && unit == Unit.RANGE) {
            Sort sort = order.getFirst();
            boolean time = sort.value().type().kind().category() != 'N';
            Expr distance =
                    offset(written, time ? SqlType.INTERVAL : sort.value().type());
            return new Edge.AtValue(
                    resolver.operator(preceding == sort.descending() ? "+" : "-", sort.value(), distance));
        }
        long count = written == null
                ? 0
                : Math.min(offset(written, SqlType.INT8).value().word(), MAX_OFFSET);
        return unit == Unit.ROWS
                ? new Edge.Rows(preceding ? -count : count)
                : new Edge.Peers(preceding ? -count : count);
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

    private Expr.Literal offset(Expression written, SqlType type) {
        if (!(resolver.assign(expressions.bind(written), type, "frame offset") instanceof Expr.Literal offset)) {
            throw SqlException.unsupported("a frame offset that is not constant");
        }
        if (offset.value().isNull()) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
        }
        ValueType values = ValueType.of(type);
        if (values.compare(offset.value(), values.parse("0")) < 0) {
            throw new SqlException(SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
        }
        return offset;
    }
}
