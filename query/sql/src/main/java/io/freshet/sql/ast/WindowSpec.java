package io.freshet.sql.ast;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.WindowCall;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What follows OVER.
 *
 * @param base the named window that this one extends
 */
public record WindowSpec(
        @Nullable String base,
        List<Expression> partition,
        List<OrderItem> order,
        @Nullable Frame frame) {

    public record Frame(Unit unit, Bound start, Bound end, WindowCall.Exclusion exclusion) {}

    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** A frame's edge. Only PRECEDING and FOLLOWING have an offset. */
    public record Bound(Edge edge, @Nullable Expression offset) {}

    /** In the order in which they lie in a partition. */
    public enum Edge {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** This window with what it inherits from its base, which is one of the named ones. */
    public WindowSpec extending(Map<String, WindowSpec> named) {
        if (base == null) {
            return this;
        }
        WindowSpec inherited = named.get(base);
        if (inherited == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + base + "\" does not exist");
        }
        if (partition.isEmpty() && order.isEmpty() && frame == null) {
            return inherited;
        }
        if (!partition.isEmpty() || (!order.isEmpty() && !inherited.order.isEmpty()) || inherited.frame != null) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "cannot override a clause of window \"" + base + "\"");
        }
        return new WindowSpec(null, inherited.partition, order.isEmpty() ? inherited.order : order, frame);
    }
}
