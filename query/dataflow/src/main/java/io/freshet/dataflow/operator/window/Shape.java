package io.freshet.dataflow.operator.window;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import java.util.List;

/** What is fixed about a window: how its rows are stored and ordered, and how far its functions look. */
final class Shape {
    private final Layout layout;
    private final int[] orderColumns;
    private final ValueOrder[] orders;
    private final List<Frame> frames;
    private final boolean looksBackToStart;
    private final boolean looksAheadToEnd;

    Shape(Op.Window window, List<SqlType> types, int[] stored) {
        this.layout = new Layout(types.size(), stored);
        this.orderColumns = window.order().stream().mapToInt(SortKey::column).toArray();
        this.orders = window.order().stream()
                .map(key -> ValueOrder.of(types.get(key.column()), key.descending(), key.nullsFirst()))
                .toArray(ValueOrder[]::new);
        this.frames = window.functions().stream()
                .map(WindowFunction::frame)
                .distinct()
                .toList();
        this.looksBackToStart = frames.stream().anyMatch(frame -> frame.start() instanceof Edge.Unbounded);
        this.looksAheadToEnd = frames.stream().anyMatch(frame -> frame.end() instanceof Edge.Unbounded);
    }

    Layout layout() {
        return layout;
    }

    List<Frame> frames() {
        return frames;
    }

    /** Whether a change may affect every row after it. */
    boolean looksBackToStart() {
        return looksBackToStart;
    }

    /** Whether a change may affect every row before it. */
    boolean looksAheadToEnd() {
        return looksAheadToEnd;
    }

    /** Only a followed table's ERROR gets this far, and its sentry has raised it. */
    boolean lacksOrder(Chunk rows, int row) {
        for (int column : orderColumns) {
            if (rows.vector(column).isError(row)) {
                return true;
            }
        }
        return false;
    }

    boolean arePeers(Chunk rows, int first, int second) {
        for (int i = 0; i < orders.length; i++) {
            Vector values = rows.vector(orderColumns[i]);
            if (orders[i].compare(values, first, values, second) != 0) {
                return false;
            }
        }
        return true;
    }

    /** -1, 0 or 1, as a row's value in the one order column sorts before, with or after another value. */
    int compareToOrderColumn(Chunk rows, int row, Vector values, int valueRow) {
        return Integer.signum(orders[0].compare(rows.vector(orderColumns[0]), row, values, valueRow));
    }
}
