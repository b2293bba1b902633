package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.value.ValueOrder;

/** {@code min} and {@code max} of rows that are never taken back, which take no more than those two values. Ties go as in {@link Extremes}. */
final class RunningExtremes implements Accumulator {
    /** Whether there is a value, and then for each end a word and a blob. It is the blob, if there is one. */
    static final int WORDS = 5;

    private final KeyedTable table;
    private final int anySlot;
    private final int minSlot;
    private final int maxSlot;
    private final Blobs blobs;
    private final ValueOrder order;
    private final Vector word = new Vector(1);
    private final RowBuilder newValue = new RowBuilder();
    private final RowBuilder oldValue = new RowBuilder();

    RunningExtremes(KeyedTable table, int firstSlot, SqlType type) {
        this.table = table;
        this.anySlot = firstSlot;
        this.minSlot = firstSlot + 1;
        this.maxSlot = firstSlot + 3;
        this.blobs = table.blobs(minSlot + 1, maxSlot + 1);
        this.order = ValueOrder.of(type);
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (!values.isNull(row) && !values.isError(row)) {
                int group = groups[row];
                boolean isFirst = table.word(group, anySlot) == 0;
                table.setWord(group, anySlot, 1);
                if (isFirst || compare(values, row, valueAt(group, minSlot)) < 0) {
                    keep(group, minSlot, values, row);
                }
                if (isFirst || compare(values, row, valueAt(group, maxSlot)) > 0) {
                    keep(group, maxSlot, values, row);
                }
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        if (table.word(group, anySlot) == 0) {
            out.addNull();
        } else {
            out.add(valueAt(group, fold.kind() == AggregateKind.MIN ? minSlot : maxSlot), 0);
        }
    }

    private int compare(Vector values, int row, Vector kept) {
        int sign = order.compare(values, row, kept, 0);
        boolean isSameWord =
                values.tag(row) == RowFormat.WORD && kept.tag(0) == RowFormat.WORD && values.word(row) == kept.word(0);
        return sign != 0 || isSameWord
                ? sign
                : Slice.of(newValue.clear().add(values, row))
                        .compareUnsigned(Slice.of(oldValue.clear().add(kept, 0)));
    }

    private Vector valueAt(int group, int slot) {
        int blob = (int) table.word(group, slot + 1);
        if (blob == StateStore.NONE) {
            word.setWord(0, table.word(group, slot));
            return word;
        }
        byte[] bytes = blobs.get(blob);
        Vector value = Vector.over(bytes, 1);
        value.setBytes(0, bytes);
        return value;
    }

    private void keep(int group, int slot, Vector values, int row) {
        int old = (int) table.word(group, slot + 1);
        if (old != StateStore.NONE) {
            blobs.remove(old);
        }
        boolean isWord = values.tag(row) == RowFormat.WORD;
        table.setWord(group, slot, isWord ? values.word(row) : 0);
        table.setWord(
                group,
                slot + 1,
                isWord ? StateStore.NONE : blobs.add(values.heap(), values.offset(row), values.length(row)));
    }
}
