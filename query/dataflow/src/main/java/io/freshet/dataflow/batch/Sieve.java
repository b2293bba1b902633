package io.freshet.dataflow.batch;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;

/** Drops the pairs that agree on all the columns that one reader uses. */
public final class Sieve {
    private final int[] columns;
    private final int[] pairs = new int[Chunk.CAPACITY / 2];
    private final int[] rows = new int[Chunk.CAPACITY];

    public Sieve(int[] columns) {
        this.columns = columns;
    }

    /** The chunk without those pairs. It is valid until the next call. */
    public Chunk apply(Chunk chunk) {
        int unchanged = findUnchanged(chunk);
        return unchanged == 0 ? chunk : chunk.select(rows, listOthers(chunk.size(), unchanged));
    }

    /** Lists the rows that remain in {@link #rows}, and returns their number. */
    public int list(Chunk chunk) {
        return listOthers(chunk.size(), findUnchanged(chunk));
    }

    public int[] rows() {
        return rows;
    }

    private int findUnchanged(Chunk chunk) {
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            if (chunk.startsPair(row)) {
                pairs[count++] = row++;
            }
        }
        for (int i = 0; i < columns.length && count > 0; i++) {
            count = keepEqual(chunk.vector(columns[i]), count);
        }
        return count;
    }

    private int keepEqual(Vector values, int count) {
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

    private int listOthers(int size, int unchanged) {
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
