package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.store.rows.Batches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that are in no run yet. They are only appended, and a reader by key finds its own among them by their keys' hashes,
 * which are worked out when the first such reader comes.
 */
final class Unsorted {
    private final List<RowBatch> batches = new ArrayList<>(0);
    private long byteSize;

    /** For each row of the first batches, the hash of these columns; and for each of those batches, where its hashes end. */
    private KeyColumns hashed = KeyColumns.NONE;

    private final IntArrayList hashes = new IntArrayList(0);
    private final IntArrayList ends = new IntArrayList(0);

    void add(RowBatch changes) {
        batches.addAll(Batches.split(changes));
        byteSize += changes.byteSize();
    }

    long byteSize() {
        return byteSize;
    }

    List<RowBatch> all() {
        return batches;
    }

    /** Whether {@link #mayPass} costs only what has come since it was last called. */
    boolean suits(Filter filter) {
        return !filter.keyColumns().isEmpty() && (hashes.isEmpty() || hashed.equals(filter.keyColumns()));
    }

    /** The rows that have a filter's key, and a few others. The filter must {@linkplain #suits suit}. */
    RowBatch mayPass(Filter filter) {
        hashed = filter.keyColumns();
        if (ends.size() < batches.size()) {
            hashTheRest();
        }
        int wanted = filter.key().hashCode();
        int[] all = hashes.elements();
        RowBatch.Builder found = RowBatch.builder();
        for (int row = 0, batch = 0, size = hashes.size(); row < size; row++) {
            if (all[row] == wanted) {
                while (ends.getInt(batch) <= row) {
                    batch++;
                }
                row = copy(batch, wanted, found) - 1;
            }
        }
        return found.build();
    }

    /** Removes the oldest batches, until they have at least this size or none is left. */
    List<RowBatch> take(long leastBytes) {
        int count = 0;
        for (long bytes = 0; count < batches.size() && bytes < leastBytes; count++) {
            bytes += batches.get(count).byteSize();
        }
        List<RowBatch> taken = List.copyOf(batches.subList(0, count));
        batches.subList(0, count).clear();
        byteSize -= Batches.byteSize(taken);
        hashes.clear();
        ends.clear();
        return taken;
    }

    private void hashTheRest() {
        RowBuilder scratch = new RowBuilder();
        for (RowBatch batch : batches.subList(ends.size(), batches.size())) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                hashes.add(hashed.keyOf(row, scratch).hashCode());
            }
            ends.add(hashes.size());
        }
    }

    /** Copies a batch's rows that have this hash, and returns where its hashes end. */
    private int copy(int batch, int wanted, RowBatch.Builder found) {
        int end = ends.getInt(batch);
        RowBatch.Cursor row = batches.get(batch).cursor();
        for (int at = end - batches.get(batch).size(); row.next(); at++) {
            if (hashes.getInt(at) == wanted) {
                found.add(row);
            }
        }
        return end;
    }
}
