package io.freshet.dataflow.operator.window;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.operator.WorkingMemory;
import io.freshet.expr.Expr;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * A core of rows that changed, between two flanks that didn't, decoded with one row for each copy. Frames are cut off at
 * its ends. That gives wrong results near a cut, but the same ones before and after the change, so they cancel.
 */
final class Segment {
    private static final int MAX_ROWS = 1 << 26;

    private final Shape shape;
    private final RowBuilder bytes = new RowBuilder();
    private final IntArrayList starts = new IntArrayList();
    private final int coreStart;
    private final int coreEnd;
    private final boolean cutBefore;
    private final boolean cutAfter;
    private final Chunk rows;
    /** For each row, the number of its group of peers. */
    private final int[] peerGroups;
    /** Where each group of peers starts, and then where the last one ends. */
    private final IntArrayList peerStarts = new IntArrayList();

    Segment(Shape shape, Stretch before, Stretch core, Stretch after, WorkingMemory memory) {
        this.shape = shape;
        this.coreStart = append(before.rows(), memory);
        this.coreEnd = append(core.rows(), memory);
        int size = append(after.rows(), memory);
        this.cutBefore = before.cut();
        this.cutAfter = after.cut();
        this.rows = shape.layout().decode(bytes.data(), starts.toIntArray(), new long[0], size);
        starts.add(bytes.length());
        this.peerGroups = new int[size];
        for (int row = 0; row < size; row++) {
            if (row == 0 || !shape.arePeers(rows, row - 1, row)) {
                peerStarts.add(row);
            }
            peerGroups[row] = peerStarts.size() - 1;
        }
        peerStarts.add(size);
    }

    int size() {
        return rows.size();
    }

    /** The columns. They have no counts. */
    Chunk rows() {
        return rows;
    }

    int coreStart() {
        return coreStart;
    }

    int coreEnd() {
        return coreEnd;
    }

    int peerGroups() {
        return peerStarts.size() - 1;
    }

    int firstPeer(int row) {
        return peerStarts.getInt(peerGroups[row]);
    }

    int peerGroup(int row) {
        return peerGroups[row];
    }

    void appendRow(int row, RowBuilder out) {
        out.addEncoded(bytes.data(), starts.getInt(row), starts.getInt(row + 1) - starts.getInt(row));
    }

    /** The first row of a frame. */
    int start(Frame frame, int row) {
        return frame.start() instanceof Edge.Unbounded ? 0 : locate(frame.start(), row, 0);
    }

    /** The row after a frame. It may be before the start. */
    int end(Frame frame, int row) {
        return locate(frame.end(), row, 1);
    }

    /** The first of the rows that a frame may exclude. */
    int excludedStart(Frame frame, int row) {
        return switch (frame.exclusion()) {
            case NO_OTHERS, CURRENT_ROW -> row;
            case GROUP, TIES -> firstPeer(row);
        };
    }

    /** The row after those that a frame may exclude. For TIES, the current row among them stays. */
    int excludedEnd(Frame frame, int row) {
        return switch (frame.exclusion()) {
            case NO_OTHERS -> row;
            case CURRENT_ROW -> row + 1;
            case GROUP, TIES -> peerStarts.getInt(peerGroups[row] + 1);
        };
    }

    boolean excludes(Frame frame, int row, long other) {
        return other >= excludedStart(frame, row)
                && other < excludedEnd(frame, row)
                && (other != row || frame.exclusion() != WindowCall.Exclusion.TIES);
    }

    /**
     * Whether no row looks at both the core and a cut. Then every row that the change can affect is here, with all that it
     * looks at.
     *
     * @param cancels whether the change is known to leave nothing for frames from the start to carry beyond the core
     */
    boolean isWideEnough(boolean cancels) {
        List<Frame> frames = cancels ? shape.movingFrames() : shape.frames();
        for (int row = 0; row < size() && (cutBefore || cutAfter); row++) {
            int low = row;
            int high = row + 1;
            for (Frame frame : frames) {
                int start = frame.start() instanceof Edge.Unbounded ? excludedStart(frame, row) : start(frame, row);
                int end = end(frame, row);
                low = Math.min(low, Math.min(start, end));
                high = Math.max(high, Math.max(start, end));
            }
            boolean seesCore = high >= coreStart && (low <= coreEnd || (shape.looksBackToStart() && !cancels));
            if (seesCore && ((cutBefore && low == 0) || (cutAfter && high == size()))) {
                return false;
            }
        }
        return true;
    }

    /** @param past 0 for the edge's first row, and 1 for the row after its last */
    private int locate(Edge edge, int row, int past) {
        return switch (edge) {
            case Edge.Unbounded _ -> size();
            case Edge.Rows(long offset) -> Math.clamp(row + near(offset) + past, 0, size());
            case Edge.Peers(long offset) ->
                peerStarts.getInt(Math.clamp(peerGroups[row] + near(offset) + past, 0, peerGroups()));
            case Edge.AtValue(Expr value) -> search(rows.vector(((Expr.Column) value).index()), row, past);
        };
    }

    private int search(Vector sought, int row, int past) {
        int low = 0;
        int high = size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (shape.compareToOrderColumn(rows, middle, sought, row) < past) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static long near(long offset) {
        return Math.clamp(offset, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    private int append(RowBatch counted, WorkingMemory memory) {
        // Besides its bytes, a row has a start, a group of peers and a word in each column.
        long decodedBytes =
                2L * Integer.BYTES + (long) Long.BYTES * shape.layout().places().length;
        for (RowBatch.Cursor cursor = counted.cursor(); cursor.next(); ) {
            if (cursor.diff() > MAX_ROWS - starts.size()) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "a window's partition has over " + MAX_ROWS + " rows");
            }
            for (long copy = 0; copy < cursor.diff(); copy++) {
                memory.addToBuffer(cursor.length() + decodedBytes);
                starts.add(bytes.length());
                bytes.addEncoded(cursor.data(), cursor.offset(), cursor.length());
            }
        }
        return starts.size();
    }
}
