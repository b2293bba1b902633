package io.freshet.dataflow.operator;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Map;

/** A range's output in the current step: for each view, by its place in the group, changes to its rows and errors. */
public final class Results {
    /** One view's changes. */
    public record Changes(RowBatch.Builder rows, RowBatch.Builder errors) {}

    /** The rest goes to the tally, which can move it to disk. */
    private static final int MOST_NET_BYTES = Sizes.of(1 << 18, 100);

    /** What a batch takes for a row's count and length. */
    private static final int ENTRY_BYTES = 4;

    /** Changes that need no adding up, by their views. */
    private Int2ObjectMap<Changes> net = new Int2ObjectLinkedOpenHashMap<>();

    private long netBytes;

    /** Each entry is a view's place and then a row, or the complement of the place and then an error. */
    private final Tally tally;

    private final StateStore store;

    /** The same tally, unless errors are kept apart. */
    private Tally errors;

    private final RowBuilder entry = new RowBuilder();
    private final int maxRowBytes;
    private boolean keepsErrors;

    /** A row of more than {@code maxRowBytes} becomes an error. */
    public Results(StateStore store, int maxRowBytes) {
        this.maxRowBytes = maxRowBytes;
        this.store = store;
        this.tally = store.tally();
        this.errors = tally;
    }

    /**
     * From now on errors are not taken with the rows, so that a reader can know of them first.
     *
     * @param inRows whether an ERROR in a result's column stays there, for the reader to raise if it needs that row
     */
    public void keepErrorsApart(boolean inRows) {
        errors = store.tally();
        keepsErrors = inRows;
    }

    /** Removes the first of those errors, if there is one. */
    public RowBatch takeErrorApart() {
        long diff = errors.take(entry);
        int start = diff == 0 ? 0 : RowFormat.skip(entry.data(), 0);
        return diff == 0
                ? RowBatch.EMPTY
                : RowBatch.builder()
                        .add(diff, entry.data(), start, entry.length() - start)
                        .build();
    }

    boolean keepsErrors() {
        return keepsErrors;
    }

    public static boolean hasError(Vector values, int size) {
        byte[] tags = values.tags();
        for (int row = 0; row < size; row++) {
            if (tags[row] == RowFormat.ERROR) {
                return true;
            }
        }
        return false;
    }

    /** @param isNet says that the view gets no other change of this row in this step */
    void addRow(int view, byte[] row, int offset, int length, long diff, boolean isNet) {
        if (length > maxRowBytes) {
            SqlError tooLong = new SqlError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row of a view may take at most " + (maxRowBytes >> 20) + " MiB");
            tally.add(entry.clear().addWord(~view).addError(tooLong), diff);
        } else if (isNet && netBytes + length < MOST_NET_BYTES) {
            changesOf(view, net).rows.add(diff, row, offset, length);
            netBytes += length + ENTRY_BYTES;
        } else {
            tally.add(entry.clear().addWord(view).addEncoded(row, offset, length), diff);
        }
    }

    /** Only the tally is saved with the state. */
    public void tallyAll() {
        if (net.isEmpty()) {
            return;
        }
        takeNet().forEach((view, changes) -> {
            for (RowBatch.Cursor row = changes.rows.build().cursor(); row.next(); ) {
                addRow(view, row.data(), row.offset(), row.length(), row.diff(), false);
            }
        });
    }

    /** Gives the row's first ERROR to the views, and says whether it had one. */
    boolean raiseFirstError(int[] views, Vector[] columns, int row, long diff) {
        for (Vector column : columns) {
            if (column.isError(row)) {
                for (int view : views) {
                    errors.add(entry.clear().addWord(~view).add(column, row), diff);
                }
                return true;
            }
        }
        return false;
    }

    public boolean isEmpty() {
        return net.isEmpty() && tally.isEmpty();
    }

    public boolean isWithin(long bytes) {
        return tally.isWithin(bytes - netBytes);
    }

    /** If so, nothing may be added. */
    public boolean isPartlyTaken() {
        return tally.isPartlyTaken();
    }

    /** Removes about {@code maxBytes} of changes. */
    public Map<Integer, Changes> take(int maxBytes) {
        long bytes = netBytes;
        Int2ObjectMap<Changes> taken = takeNet();
        for (; bytes < maxBytes; bytes += entry.length()) {
            long diff = tally.take(entry);
            if (diff == 0) {
                break;
            }
            int mark = (int) RowFormat.word(entry.data(), 0);
            int view = mark < 0 ? ~mark : mark;
            Changes changes = changesOf(view, taken);
            int start = RowFormat.skip(entry.data(), 0);
            (mark < 0 ? changes.errors : changes.rows).add(diff, entry.data(), start, entry.length() - start);
        }
        return taken;
    }

    private Int2ObjectMap<Changes> takeNet() {
        Int2ObjectMap<Changes> taken = net;
        net = new Int2ObjectLinkedOpenHashMap<>();
        netBytes = 0;
        return taken;
    }

    private static Changes changesOf(int view, Int2ObjectMap<Changes> all) {
        return all.computeIfAbsent(view, _ -> new Changes(RowBatch.builder(), RowBatch.builder()));
    }
}
