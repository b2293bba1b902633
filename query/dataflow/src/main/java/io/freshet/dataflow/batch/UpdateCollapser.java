package io.freshet.dataflow.batch;

import io.freshet.core.Bytes;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;

/**
 * Collapses the changes of a row that changed several times: a to b and then b to c becomes the one pair a to c.
 * Ordinary consolidation would give the same sum but tear the pair apart.
 */
public final class UpdateCollapser {
    private final byte[] data;
    private final int[] offsets;
    private final int[] lengths;
    private final long[] diffs;
    /** Insertions by the hash of their row, as their place plus one. A slot goes stale when its entry is replaced. */
    private final int[] insertions;

    private UpdateCollapser(RowBatch batch) {
        data = batch.data();
        offsets = new int[batch.size()];
        lengths = new int[batch.size()];
        diffs = new long[batch.size()];
        insertions = new int[Integer.highestOneBit(batch.size()) * 4];
        RowBatch.Cursor cursor = batch.cursor();
        for (int i = 0; cursor.next(); i++) {
            offsets[i] = cursor.offset();
            lengths[i] = cursor.length();
            diffs[i] = cursor.diff();
        }
    }

    /** A batch with the same sum, in which no insertion is retracted later. */
    public static RowBatch collapse(RowBatch batch) {
        if (!retractsAfterInserting(batch)) {
            return batch;
        }
        UpdateCollapser telescope = new UpdateCollapser(batch);
        return telescope.cancel() ? telescope.remaining() : batch;
    }

    private static boolean retractsAfterInserting(RowBatch batch) {
        boolean hasInserted = false;
        for (RowBatch.Cursor cursor = batch.cursor(); cursor.next(); ) {
            if (cursor.diff() < 0 && hasInserted) {
                return true;
            }
            hasInserted |= cursor.diff() > 0;
        }
        return false;
    }

    private boolean cancel() {
        boolean any = false;
        for (int entry = 0; entry < diffs.length; entry++) {
            if (diffs[entry] > 0) {
                remember(entry);
            } else if (diffs[entry] < 0) {
                int insertion = insertionOf(entry);
                if (insertion >= 0) {
                    cancel(insertion, entry);
                    any = true;
                }
            }
        }
        return any;
    }

    private void cancel(int insertion, int retraction) {
        int next = retraction + 1;
        if (next < diffs.length && diffs[next] == diffs[insertion]) {
            offsets[insertion] = offsets[next];
            lengths[insertion] = lengths[next];
            diffs[next] = 0;
            remember(insertion);
        } else {
            diffs[insertion] = 0;
        }
        diffs[retraction] = 0;
    }

    private void remember(int entry) {
        int slot = firstSlot(entry);
        while (insertions[slot] != 0) {
            slot = (slot + 1) & (insertions.length - 1);
        }
        insertions[slot] = entry + 1;
    }

    private int insertionOf(int retraction) {
        for (int slot = firstSlot(retraction); insertions[slot] != 0; slot = (slot + 1) & (insertions.length - 1)) {
            int entry = insertions[slot] - 1;
            if (diffs[entry] == -diffs[retraction] && sameRow(entry, retraction)) {
                return entry;
            }
        }
        return -1;
    }

    private int firstSlot(int entry) {
        return (int) Hashing.hash(data, offsets[entry], lengths[entry]) & (insertions.length - 1);
    }

    private boolean sameRow(int first, int second) {
        return lengths[first] == lengths[second]
                && Bytes.equal(data, offsets[first], data, offsets[second], lengths[first]);
    }

    private RowBatch remaining() {
        RowBatch.Builder out = RowBatch.builder();
        for (int entry = 0; entry < diffs.length; entry++) {
            if (diffs[entry] != 0) {
                out.add(diffs[entry], data, offsets[entry], lengths[entry]);
            }
        }
        return out.build();
    }
}
