package io.freshet.store.rows;

import io.freshet.core.row.RowBatch;
import java.util.ArrayList;
import java.util.List;

/** Collects rows into batches that are each small enough to handle in one turn of a loop. */
public final class Batches {
    /** A batch is closed once it has this many bytes: a few thousand rows, or about a millisecond of work. */
    public static final int PIECE_BYTES = 128 << 10;

    private static final int JOINED_BYTES = 1 << 10;

    private final List<RowBatch> closed = new ArrayList<>();
    private final RowBatch.Builder open = RowBatch.builder();

    public static long byteSize(List<RowBatch> batches) {
        long bytes = 0;
        for (RowBatch batch : batches) {
            bytes += batch.byteSize();
        }
        return bytes;
    }

    /** Adds a batch to a list. A tiny one joins the last if that is small too, since each batch costs its readers a miss of the cache. */
    public static void append(List<RowBatch> batches, RowBatch batch) {
        if (!batches.isEmpty() && batches.getLast().byteSize() + batch.byteSize() <= JOINED_BYTES) {
            batches.add(RowBatch.builder()
                    .addAll(batches.removeLast())
                    .addAll(batch)
                    .build());
        } else {
            batches.add(batch);
        }
    }

    /** The same rows in small batches, none of them empty. */
    public static List<RowBatch> split(RowBatch batch) {
        if (batch.byteSize() <= 2 * PIECE_BYTES) {
            return batch.isEmpty() ? List.of() : List.of(batch);
        }
        Batches pieces = new Batches();
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            pieces.add(row);
        }
        return pieces.take();
    }

    public static RowBatch negate(RowBatch batch) {
        RowBatch.Builder negated = RowBatch.builder();
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            negated.add(-row.diff(), row.data(), row.offset(), row.length());
        }
        return negated.build();
    }

    public void add(RowBatch.Cursor row) {
        add(row.diff(), row.data(), row.offset(), row.length());
    }

    public void add(long diff, byte[] row, int offset, int length) {
        if (open.add(diff, row, offset, length).byteSize() >= PIECE_BYTES) {
            closed.add(open.build());
        }
    }

    /** Returns the rows so far, in batches that are not empty, and starts again. */
    public List<RowBatch> take() {
        if (!open.isEmpty()) {
            closed.add(open.build());
        }
        List<RowBatch> all = List.copyOf(closed);
        closed.clear();
        return all;
    }
}
