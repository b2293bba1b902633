package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.ExactSum;
import io.freshet.expr.aggregate.Variance;

/** Variance and standard deviation, from a blob of the exact sums of the values and of their squares. */
final class Spread implements Accumulator {
    static final int WORDS = 1;

    private final KeyedTable table;
    private final int slot;
    private final Blobs blobs;
    private final ExactSum sum;
    private final ExactSum squares;
    private final RowBuilder state = new RowBuilder();
    private final RowReader reader = new RowReader();

    Spread(KeyedTable table, int slot, SqlType type) {
        this.table = table;
        this.slot = slot;
        this.blobs = table.blobs(slot);
        this.sum = new ExactSum(type);
        this.squares = new ExactSum(type);
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (!values.isNull(row) && !values.isError(row)) {
                load(groups[row]);
                sum.add(values, row, diffs[row]);
                squares.addSquare(Datum.of(values, row), diffs[row]);
                sum.writeState(state.clear());
                squares.writeState(state);
                release(groups[row]);
                table.setWord(groups[row], slot, blobs.add(state.data(), 0, state.length()));
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        load(group);
        Variance.of(fold.kind(), sum, squares).addTo(out);
    }

    @Override
    public void release(int group) {
        if (table.word(group, slot) != StateStore.NONE) {
            blobs.remove((int) table.word(group, slot));
        }
    }

    private void load(int group) {
        sum.clear();
        squares.clear();
        if (table.word(group, slot) != StateStore.NONE) {
            reader.wrap(blobs.get((int) table.word(group, slot)));
            sum.addState(reader.data(), reader.offset(0), reader.length(0), 1);
            squares.addState(reader.data(), reader.offset(1), reader.length(1), 1);
        }
    }
}
