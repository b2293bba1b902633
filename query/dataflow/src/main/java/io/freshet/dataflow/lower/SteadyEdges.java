package io.freshet.dataflow.lower;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a frame's edges from moving back. A later time less a month can be the earlier one: 29 March 08:00 gives
 * 28 February 08:00, and 28 March 12:00 gives 28 February 12:00. Days do the same where the clocks change. PostgreSQL
 * then leaves the edge where it was, and the window operator counts on that too.
 */
final class SteadyEdges {
    /** A row that is farther back than this can't have the farther edge. A month's last four days can fall on one. */
    private static final int DAYS_FOR_MONTHS = 4;

    /** For each step that is taken on a zone's clocks, which have jumped by as much as a day at either end of it. */
    private static final int DAYS_FOR_CLOCKS = 2;

    private SteadyEdges() {}

    /** The call that gives the farthest that an edge has come up to each row; nothing if it only moves forward anyway. */
    static Optional<WindowCall> farthestSoFar(Edge edge, List<SortKey> order) {
        if (!(edge instanceof Edge.AtValue(Expr.Call moved))
                || moved.arguments().size() != 2
                || moved.type().kind().category() != 'D'
                || !(moved.arguments().getLast() instanceof Expr.Literal(Datum.Bytes offset, SqlType type))
                || type.kind() != TypeKind.INTERVAL) {
            return Optional.empty();
        }
        Expr time = moved.arguments().getFirst();
        int days = daysOfDisorder(time, Interval.of(offset));
        if (days == 0) {
            return Optional.empty();
        }
        boolean descending = order.getFirst().descending();
        Expr span = new Expr.Literal(ValueType.of(SqlType.INTERVAL).parse(days + " days"), SqlType.INTERVAL);
        Expr since = new Expr.Call(
                Builtins.DEADLINE, List.of(time, span, Exprs.int4(descending ? 1 : -1), time), moved.type());
        return Optional.of(new WindowCall.Aggregated(
                AggregateCall.of(descending ? AggregateKind.MIN : AggregateKind.MAX, List.of(moved), moved.type()),
                new Frame(new Edge.AtValue(since), new Edge.Peers(0))));
    }

    private static int daysOfDisorder(Expr time, Interval offset) {
        boolean midnights = time instanceof Expr.Cast cast
                && cast.type().kind() == TypeKind.TIMESTAMP
                && cast.operand().type().kind() == TypeKind.DATE;
        if (midnights || !offset.isFinite()) {
            return 0;
        }
        int forClocks = time.type().zone() == null ? 0 : DAYS_FOR_CLOCKS;
        return (offset.months() == 0 ? 0 : DAYS_FOR_MONTHS + forClocks) + (offset.days() == 0 ? 0 : forClocks);
    }
}
