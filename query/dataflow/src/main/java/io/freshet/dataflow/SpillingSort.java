package io.freshet.dataflow;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sorts more rows than fit in memory, on one thread at a time. Ties break by the rows' bytes. No key may be an ERROR. */
public final class SpillingSort {
    private static final int ROWS_BETWEEN_CHECKS = 1024;

    private final List<SortKey> keys;
    private final List<ValueOrder> orders;
    private final Limits limits;
    private final StateStore store;
    private final SortedBag bag;
    private final ByteArrayList key = new ByteArrayList();
    private SortedBag.@Nullable Cursor cursor;
    private boolean hasMore;

    public SpillingSort(List<SqlType> types, List<SortKey> keys, Limits limits) {
        this.keys = keys;
        this.orders = keys.stream()
                .map(by -> ValueOrder.of(types.get(by.column()), by.descending(), by.nullsFirst()))
                .toList();
        this.limits = limits;
        this.store = StateStore.spillingTo(Check.notNull(limits.overflow(), "a sort's files"));
        this.bag = store.sortedBag();
    }

    public void add(RowBatch rows) {
        int count = 0;
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            key.clear();
            for (int i = 0; i < keys.size(); i++) {
                orders.get(i)
                        .appendSortKey(
                                row.data(),
                                RowFormat.skip(
                                        row.data(), row.offset(), keys.get(i).column()),
                                key);
            }
            TreeKeys.appendRow(key, row.data(), row.offset(), row.length());
            bag.add(key, row.diff());
            if (++count % ROWS_BETWEEN_CHECKS == 0) {
                check();
            }
        }
        check();
    }

    /** About so many bytes of the next rows, or null if there are no more. None may be added afterwards. */
    public @Nullable RowBatch take(int bytes) {
        if (cursor == null) {
            cursor = bag.cursor();
            hasMore = cursor.seek(new ByteArrayList());
        }
        RowBatch.Builder rows = RowBatch.builder();
        for (; hasMore && rows.byteSize() < bytes; hasMore = cursor.next()) {
            cursor.copyKey(key);
            TreeKeys.addRow(key, cursor.count(), rows);
        }
        return rows.isEmpty() ? null : rows.build();
    }

    /** Frees its files. Any thread may, at any time. */
    public void close() {
        store.close();
    }

    private void check() {
        store.relieve();
        store.relieveBetweenPasses();
        limits.checkpoint().accept(store.bytes());
        if (store.bytes() > limits.stateBytes()) {
            throw Limits.outOfMemory(limits.stateBytes());
        }
    }
}
