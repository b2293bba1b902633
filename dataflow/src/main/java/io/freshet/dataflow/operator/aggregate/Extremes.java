package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/**
 * {@code min} and {@code max} of any type, from one sorted bag of all groups' values. Among equal values that are
 * written differently, the encoding decides.
 */
final class Extremes implements Accumulator {
    private final ValueOrder order;
    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();
    private final RowBuilder encoded = new RowBuilder();

    Extremes(SqlType type, SortedBag bag) {
        this.order = ValueOrder.of(type);
        this.bag = bag;
        this.cursor = bag.cursor();
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        Vector values = inputs[0];
        for (int row = 0; row < size; row++) {
            if (!values.isNull(row) && !values.isError(row)) {
                order.appendSortKey(values, row, TreeKeys.start(key, groups[row]));
                encoded.clear().add(values, row);
                TreeKeys.appendRow(key, encoded.data(), 0, encoded.length());
                bag.add(key, diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        boolean least = fold.kind() == Fold.Kind.MIN;
        if (least ? TreeKeys.seekFirst(cursor, group, key) : TreeKeys.seekLast(cursor, group, key)) {
            cursor.copyKey(key);
            out.addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
        } else {
            out.addNull();
        }
    }
}
