package io.freshet.dataflow.operator;

import io.freshet.core.row.RowFormat;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;

/** The order of a {@link RowOrder}, for rows that are kept without their sort keys. */
final class EncodedOrder {
    private final int[] places;
    private final ValueOrder[] orders;

    /** @param stored the columns of a row, which include those of the keys */
    EncodedOrder(List<SqlType> types, List<Integer> stored, List<SortKey> keys) {
        this.places =
                keys.stream().mapToInt(key -> stored.indexOf(key.column())).toArray();
        this.orders = RowOrder.ordersOf(keys, types);
    }

    /** Compares a row that is wrapped in one value with one that is not. */
    int compare(byte[] wrapped, int at, byte[] row, int start, int length) {
        int from = RowFormat.payloadOffset(wrapped, at);
        for (int i = 0; i < places.length; i++) {
            int left = RowFormat.skip(wrapped, from, places[i]);
            int right = RowFormat.skip(row, start, places[i]);
            boolean leftFails = RowFormat.tag(wrapped, left) == RowFormat.ERROR;
            boolean rightFails = RowFormat.tag(row, right) == RowFormat.ERROR;
            int order = leftFails || rightFails
                    ? Boolean.compare(leftFails, rightFails)
                    : orders[i].compare(wrapped, left, row, right);
            if (order != 0) {
                return order;
            }
        }
        return Arrays.compareUnsigned(
                wrapped, from, from + RowFormat.payloadLength(wrapped, at), row, start, start + length);
    }

    /** Replaces the contents of {@code key} with the row's {@link TreeKeys key}. */
    void writeKey(int partition, byte[] row, int start, int length, ByteArrayList key) {
        TreeKeys.start(key, partition);
        for (int i = 0; i < places.length; i++) {
            int at = RowFormat.skip(row, start, places[i]);
            if (RowFormat.tag(row, at) == RowFormat.ERROR) {
                key.add(RowOrder.ERROR_RANK);
            } else {
                orders[i].appendSortKey(row, at, key);
            }
        }
        TreeKeys.appendRow(key, row, start, length);
    }
}
