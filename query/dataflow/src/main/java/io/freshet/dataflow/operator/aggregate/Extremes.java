package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** {@code min} and {@code max} of any type, from one sorted bag of all groups' values. */
final class Extremes implements Accumulator {
    private final KeyedTable table;
    private final GroupedValues values;
    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();

    Extremes(KeyedTable table, SqlType type, SortedBag bag) {
        this.table = table;
        this.values = new GroupedValues(ValueOrder.of(type));
        this.bag = bag;
        this.cursor = bag.cursor();
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        for (int row = 0; row < size; row++) {
            if (values.write(table.id(groups[row]), inputs[0], row, key)) {
                bag.add(key, diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        boolean least = fold.kind() == AggregateKind.MIN;
        int id = table.id(group);
        if (least ? TreeKeys.seekFirst(cursor, id, key) : TreeKeys.seekLast(cursor, id, key)) {
            cursor.copyKey(key);
            out.addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
        } else {
            out.addNull();
        }
    }
}
