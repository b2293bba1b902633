package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.state.Counts;
import io.freshet.dataflow.state.KeyedTable;

/** {@code count}, and the total of partial counts. */
record Count(KeyedTable table, int slot, boolean totals) implements Accumulator {
    static final int WORDS = 1;

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (!values.isNull(row) && !values.isError(row)) {
                table.addWord(groups[row], slot, totals ? Counts.multiply(diffs[row], values.word(row)) : diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        out.addWord(table.word(group, slot));
    }
}
