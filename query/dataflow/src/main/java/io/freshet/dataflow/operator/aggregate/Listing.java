package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** {@code string_agg} and {@code array_agg}. Each group's items are kept in order, and a changed group is written anew. */
final class Listing implements Accumulator {

    private final KeyedTable table;
    private final int[] sortedBy;
    private final ValueOrder[] orders;
    private final SortedBag bag;
    private final SortedBag.Cursor cursor;
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList previous = new ByteArrayList();
    private final RowBuilder encoded = new RowBuilder();
    private final RowReader item = new RowReader();

    /** @param types those of the fold's own columns */
    Listing(KeyedTable table, List<SortKey> order, List<SqlType> types, SortedBag bag) {
        List<SortKey> keys = new ArrayList<>(order);
        keys.add(SortKey.ascending(0));
        keys.add(SortKey.ascending(1));
        keys.removeIf(sort -> !types.get(sort.column()).isComparable());
        this.table = table;
        this.sortedBy = keys.stream().mapToInt(SortKey::column).toArray();
        this.orders = keys.stream()
                .map(sort -> ValueOrder.of(types.get(sort.column()), sort.descending(), sort.nullsFirst()))
                .toArray(ValueOrder[]::new);
        this.bag = bag;
        this.cursor = bag.cursor();
    }

    @Override
    public void add(int[] groups, Vector[] inputs, long[] diffs, int size) {
        for (int row = 0; row < size; row++) {
            if (!inputs[0].isNull(row) && Argument.firstError(inputs, row) < 0) {
                TreeKeys.start(key, table.id(groups[row]));
                for (int i = 0; i < orders.length; i++) {
                    orders[i].appendSortKey(inputs[sortedBy[i]], row, key);
                }
                encoded.clear().add(inputs[0], row).add(inputs[1], row);
                TreeKeys.appendRow(key, encoded.data(), 0, encoded.length());
                bag.add(key, diffs[row]);
            }
        }
    }

    @Override
    public void appendResult(int group, Fold fold, RowBuilder out) {
        RowBuilder list = new RowBuilder();
        long items = 0;
        long most = fold.kind() == AggregateKind.ARRAY_OF_FIRST ? 1 : Long.MAX_VALUE;
        previous.clear();
        int id = table.id(group);
        boolean more = TreeKeys.seekFirst(cursor, id, key);
        for (;
                more && items < most && list.length() <= Errors.MAX_VALUE_BYTES;
                more = cursor.next() && cursor.prefix() == id) {
            cursor.copyKey(key);
            item.wrap(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
            long copies = !fold.distinct() ? Math.min(cursor.count(), Errors.MAX_VALUE_BYTES + 1L) : isRepeat() ? 0 : 1;
            for (long copy = 0; copy < copies && items < most && list.length() <= Errors.MAX_VALUE_BYTES; copy++) {
                appendItem(fold, items++ == 0, list);
            }
        }
        if (items == 0) {
            out.addNull();
        } else if (list.length() > Errors.MAX_VALUE_BYTES) {
            out.addError(new SqlError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "an aggregated string or array is over " + (Errors.MAX_VALUE_BYTES >> 20) + " MB"));
        } else {
            out.addBytes(list.data(), 0, list.length());
        }
    }

    /** An array is its elements as a row. */
    private void appendItem(Fold fold, boolean first, RowBuilder list) {
        if (fold.kind() != AggregateKind.STRING_AGG) {
            list.addEncoded(item.data(), item.start(1), item.end(1) - item.start(1));
            return;
        }
        if (!first && !item.isNull(1)) {
            list.addEncoded(item.data(), item.offset(1), item.length(1));
        }
        list.addEncoded(item.data(), item.offset(0), item.length(0));
    }

    /** Whether the entry in {@link #key} sorts as the one before did. */
    private boolean isRepeat() {
        int length = TreeKeys.rowOffset(key);
        boolean repeat = Arrays.equals(key.elements(), 0, length, previous.elements(), 0, previous.size());
        previous.clear();
        previous.addElements(0, key.elements(), 0, length);
        return repeat;
    }
}
