package io.freshet.dataflow.batch;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;

/** Drops the pairs that agree on all the columns that one reader uses. */
public final class Sieve {
    private final int[] columns;

    public Sieve(int[] columns) {
        this.columns = columns;
    }

    /** The chunk without those pairs. It is valid until the scratch is closed, or sieves again. */
    public Chunk apply(Chunk chunk, Scratch scratch) {
        int unchanged = findUnchanged(chunk, scratch.pairs);
        return unchanged == 0
                ? chunk
                : chunk.select(scratch.sieved, listOthers(chunk.size(), scratch.pairs, unchanged, scratch.sieved));
    }

    /** Lists the rows that remain in {@link Scratch#rows}, and returns their number. */
    public int list(Chunk chunk, Scratch scratch) {
        return listOthers(chunk.size(), scratch.pairs, findUnchanged(chunk, scratch.pairs), scratch.rows);
    }

    private int findUnchanged(Chunk chunk, int[] pairs) {
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            if (chunk.startsPair(row)) {
                pairs[count++] = row++;
            }
        }
        for (int i = 0; i < columns.length && count > 0; i++) {
            count = keepEqual(chunk.vector(columns[i]), pairs, count);
        }
        return count;
    }

    private static int keepEqual(Vector values, int[] pairs, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = pairs[i];
            pairs[kept] = row;
            kept += same(values, row, row + 1) ? 1 : 0;
        }
        return kept;
    }

    private static boolean same(Vector values, int first, int second) {
        byte tag = values.tag(first);
        if (tag != values.tag(second)) {
            return false;
        }
        if (tag == RowFormat.NULL || values.word(first) == values.word(second)) {
            return true;
        }
        if (tag == RowFormat.WORD) {
            return false;
        }
        int length = values.length(first);
        return length == values.length(second)
                && Bytes.equal(values.heap(), values.offset(first), values.heap(), values.offset(second), length);
    }

    private static int listOthers(int size, int[] pairs, int unchanged, int[] rows) {
        int count = 0;
        int row = 0;
        for (int i = 0; i <= unchanged; i++) {
            int end = i < unchanged ? pairs[i] : size;
            while (row < end) {
                rows[count++] = row++;
            }
            row += 2;
        }
        return count;
    }
}
