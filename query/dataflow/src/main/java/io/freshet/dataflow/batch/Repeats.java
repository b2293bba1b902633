package io.freshet.dataflow.batch;

import io.freshet.dataflow.state.Counts;
import java.util.Arrays;

/** Sums the counts of most of a chunk's equal rows, at the cost of one probe of a small table for each row. */
public final class Repeats {
    private static final int SLOTS = 1 << 10;

    /** Fewer rows than this rarely repay the work. */
    private static final int LEAST_ROWS = Sizes.of(32, 2);

    /** The last row that had each hash. One from an earlier chunk is harmless, since rows are compared. */
    private final short[] lastRows = new short[SLOTS];

    /** Counts with the same sum for each distinct row, many of them 0. The packed rows must be all key. */
    public long[] merge(PackedRows rows, Chunk chunk) {
        if (chunk.size() < LEAST_ROWS) {
            return chunk.diffs();
        }
        long[] diffs = Arrays.copyOf(chunk.diffs(), chunk.size());
        for (int row = 0; row < diffs.length; row++) {
            int slot = rows.hash(row) & (SLOTS - 1);
            int earlier = lastRows[slot];
            if (earlier < row && rows.sameKey(earlier, row)) {
                diffs[earlier] = Counts.add(diffs[earlier], diffs[row]);
                diffs[row] = 0;
            } else {
                lastRows[slot] = (short) row;
            }
        }
        return diffs;
    }
}
