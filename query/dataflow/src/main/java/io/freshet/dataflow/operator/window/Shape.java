package io.freshet.dataflow.operator.window;

import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.aggregate.Running;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;

/** What is fixed about a window: how its rows are stored and ordered, and how far its functions look. */
final class Shape {
    private final List<WindowFunction> functions;
    private final List<SqlType> types;
    private final Layout layout;
    private final int[] orderColumns;
    private final ValueOrder[] orders;
    private final List<Frame> frames;
    private final boolean looksBackToStart;
    private final boolean looksAheadToEnd;
    private final List<Frame> movingFrames;
    private final boolean mayCancel;
    private final boolean countsRows;
    private final boolean countsPeerGroups;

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
        this.functions = window.functions();
        this.types = types;
        this.movingFrames = frames.stream()
                .filter(frame -> !(frame.end() instanceof Edge.Unbounded))
                .toList();
        this.mayCancel = looksBackToStart && functions.stream().allMatch(Shape::canStopEarly);
        this.countsPeerGroups = functions.contains(new WindowFunction.Rank(WindowCall.Ranking.DENSE_RANK));
        this.countsRows = functions.stream().anyMatch(function -> switch (function) {
            case WindowFunction.Rank rank -> rank.ranking() != WindowCall.Ranking.DENSE_RANK;
            case WindowFunction.Folded(Fold fold, Frame frame) ->
                fold.countsRows() && frame.start() instanceof Edge.Unbounded;
            case WindowFunction.Pick _ -> false;
        });
    }

    private static boolean canStopEarly(WindowFunction function) {
        Frame frame = function.frame();
        boolean toEnd = frame.end() instanceof Edge.Unbounded;
        if (!(frame.start() instanceof Edge.Unbounded)) {
            return !toEnd;
        }
        return frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
                && (function instanceof WindowFunction.Folded folded ? Running.canKeep(folded.fold()) : !toEnd);
    }

    List<WindowFunction> functions() {
        return functions;
    }

    List<SqlType> types() {
        return types;
    }

    /** Whether it looks back to the start, and can tell when changes cancel, so that they affect no row further on. */
    boolean mayCancel() {
        return mayCancel;
    }

    /** Whether changes cancel only if they leave as many rows as they found. */
    boolean countsRows() {
        return countsRows;
    }

    boolean countsPeerGroups() {
        return countsPeerGroups;
    }

    /** The frames that don't reach the partition's end. */
    List<Frame> movingFrames() {
        return movingFrames;
    }

    /** Bytes that just this row's peers have too. */
    byte[] peersOf(Chunk rows, int row) {
        ByteArrayList key = new ByteArrayList();
        for (int i = 0; i < orders.length; i++) {
            orders[i].appendSortKey(rows.vector(orderColumns[i]), row, key);
        }
        return key.toByteArray();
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
