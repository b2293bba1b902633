package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A total order of a partition's rows, as {@link TreeKeys}. Ties break by the other columns from left to right, and
 * between equal values that are written differently, by their encoding.
 */
public final class RowOrder {
    /** After every byte that a value's sort key can start with. */
    static final byte ERROR_RANK = 3;

    private final int[] stored;
    private final int[] columns;
    private final ValueOrder[] orders;
    private final RowBuilder encoded = new RowBuilder();

    /** An order whose keys end with the {@code stored} columns. */
    public RowOrder(List<SqlType> types, int[] stored, List<Integer> partition, List<SortKey> order, boolean ties) {
        List<SortKey> keys = keysOf(types, stored, partition, order, ties);
        this.stored = stored;
        this.columns = keys.stream().mapToInt(SortKey::column).toArray();
        this.orders = ordersOf(keys, types);
    }

    /** The order, and the columns that break its ties. */
    static List<SortKey> keysOf(
            List<SqlType> types, int[] stored, List<Integer> partition, List<SortKey> order, boolean ties) {
        List<SortKey> keys = new ArrayList<>(order);
        for (int column : stored) {
            boolean decided = partition.contains(column) || order.stream().anyMatch(key -> key.column() == column);
            if (ties && !decided && types.get(column).isComparable()) {
                keys.add(SortKey.ascending(column));
            }
        }
        return keys;
    }

    static ValueOrder[] ordersOf(List<SortKey> keys, List<SqlType> types) {
        return keys.stream()
                .map(key -> ValueOrder.of(types.get(key.column()), key.descending(), key.nullsFirst()))
                .toArray(ValueOrder[]::new);
    }

    /** Replaces the contents of {@code key} with the key of a row. */
    public void write(int partition, Chunk chunk, int row, ByteArrayList key) {
        TreeKeys.start(key, partition);
        for (int i = 0; i < columns.length; i++) {
            Vector values = chunk.vector(columns[i]);
            if (values.isError(row)) {
                key.add(ERROR_RANK);
            } else {
                orders[i].appendSortKey(values, row, key);
            }
        }
        encoded.clear();
        for (int column : stored) {
            encoded.add(chunk.vector(column), row);
        }
        TreeKeys.appendRow(key, encoded.data(), 0, encoded.length());
    }
}
