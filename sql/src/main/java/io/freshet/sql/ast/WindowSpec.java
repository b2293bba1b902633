package io.freshet.sql.ast;

import java.util.List;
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

    public record Frame(Unit unit, Bound start, Bound end) {}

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
}
