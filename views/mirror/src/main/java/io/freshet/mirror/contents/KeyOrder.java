package io.freshet.mirror.contents;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;

/** Orders encoded rows by some of their columns. */
final class KeyOrder {
    private final int[] columns;
    private final ValueOrder[] orders;

    KeyOrder(List<SortKey> keys, List<SqlType> types) {
        this.columns = keys.stream().mapToInt(SortKey::column).toArray();
        this.orders = keys.stream()
                .map(key -> ValueOrder.of(types.get(key.column()), key.descending(), key.nullsFirst()))
                .toArray(ValueOrder[]::new);
    }

    /** A total order: rows that tie on the keys go by their bytes. */
    int compare(Slice left, Slice right) {
        int order = compare(left, right, columns.length);
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        left.data(),
                        left.offset(),
                        left.offset() + left.length(),
                        right.data(),
                        right.offset(),
                        right.offset() + right.length());
    }

    /** Compares by the first so many keys. */
    int compare(Slice left, Slice right, int keys) {
        int order = 0;
        for (int key = 0; key < keys && order == 0; key++) {
            order = orders[key].compare(left.data(), start(left, key), right.data(), start(right, key));
        }
        return order;
    }

    /** Compares rows with these values of the first keys. */
    ToIntFunction<Slice> comparingTo(List<Datum> values) {
        List<byte[]> encoded = values.stream()
                .map(value -> value.addTo(new RowBuilder()).toBytes())
                .toList();
        return row -> {
            int order = 0;
            for (int key = 0; key < encoded.size() && order == 0; key++) {
                order = orders[key].compare(row.data(), start(row, key), encoded.get(key), 0);
            }
            return order;
        };
    }

    private int start(Slice row, int key) {
        return RowFormat.skip(row.data(), row.offset(), columns[key]);
    }
}
