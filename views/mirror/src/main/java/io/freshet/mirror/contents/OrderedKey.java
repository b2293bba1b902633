package io.freshet.mirror.contents;

import io.freshet.core.row.RowFormat;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.plan.SortKey;
import java.util.List;

/** The key of a declared index: the sort keys of its columns. */
final class OrderedKey implements IndexKey {
    private final List<SortKey> keys;
    private final ValueOrder[] orders;

    OrderedKey(List<SortKey> keys, List<SqlType> types) {
        this.keys = keys;
        this.orders = new ValueOrder[keys.size()];
        for (int i = 0; i < orders.length; i++) {
            SortKey key = keys.get(i);
            orders[i] = ValueOrder.of(types.get(key.column()), key.descending(), key.nullsFirst());
        }
    }

    @Override
    public Encoder newEncoder() {
        return ofFirst(orders.length);
    }

    /** Gives the start of each key that so many columns make. */
    Encoder ofFirst(int columns) {
        return (row, offset, out) -> {
            for (int i = 0; i < columns; i++) {
                orders[i].appendSortKey(
                        row, RowFormat.skip(row, offset, keys.get(i).column()), out);
            }
        };
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OrderedKey that && keys.equals(that.keys);
    }

    @Override
    public int hashCode() {
        return keys.hashCode();
    }
}
