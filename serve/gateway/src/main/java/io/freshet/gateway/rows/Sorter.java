package io.freshet.gateway.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueOrder;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts encoded rows where they lie. Ties break by the rows' bytes, so every gateway gives the same order. */
public final class Sorter {
    private static final int INDEX_BYTES_PER_ROW = 32;
    private static final int BATCH_BYTES = 64 << 10;

    private final ValueOrder[] orders;
    private final byte[][] data;
    private final int[] offsets;
    private final int[] lengths;
    private final long[] copies;

    /** Where each key of each row starts. */
    private final int[][] keyOffsets;

    private Sorter(List<RowBatch> batches, List<SqlType> types, List<SortKey> keys) {
        int count = batches.stream().mapToInt(RowBatch::size).sum();
        orders = keys.stream()
                .map(key -> ValueOrder.of(types.get(key.column()), key.descending(), key.nullsFirst()))
                .toArray(ValueOrder[]::new);
        data = new byte[count][];
        offsets = new int[count];
        lengths = new int[count];
        copies = new long[count];
        keyOffsets = new int[keys.size()][count];
        int row = 0;
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor entry = batch.cursor(); entry.next(); row++) {
                data[row] = entry.data();
                offsets[row] = entry.offset();
                lengths[row] = entry.length();
                copies[row] = entry.diff();
                for (int key = 0; key < keyOffsets.length; key++) {
                    keyOffsets[key][row] = RowFormat.skip(
                            entry.data(), entry.offset(), keys.get(key).column());
                    Rows.check(entry.data(), keyOffsets[key][row]);
                }
            }
        }
    }

    /** The rows in order. Those after the first {@code wanted} may be left out. */
    public static List<RowBatch> sort(List<RowBatch> batches, List<SqlType> types, List<SortKey> keys, long wanted) {
        Sorter sorter = new Sorter(batches, types, keys);
        return sorter.pack(wanted < sorter.data.length / 4 ? sorter.first((int) wanted) : sorter.all());
    }

    /** About what sorting takes: the rows, an index of them, and a copy. */
    public static long memoryFor(long rows, long bytes, List<SortKey> keys) {
        return 2 * bytes + rows * (INDEX_BYTES_PER_ROW + (long) Integer.BYTES * keys.size());
    }

    /** Fails as sorting these rows would, if a key of one is an ERROR. */
    public static void checkKeys(RowBatch rows, List<SortKey> keys) {
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            for (SortKey key : keys) {
                Rows.check(entry.data(), RowFormat.skip(entry.data(), entry.offset(), key.column()));
            }
        }
    }

    private int[] all() {
        int[] order = new int[data.length];
        Arrays.setAll(order, row -> row);
        IntArrays.mergeSort(order, this::compare);
        return order;
    }

    private int[] first(int count) {
        IntHeapPriorityQueue lastFirst = new IntHeapPriorityQueue(count + 1, (a, b) -> compare(b, a));
        for (int row = 0; row < data.length && count > 0; row++) {
            if (lastFirst.size() < count) {
                lastFirst.enqueue(row);
            } else if (compare(row, lastFirst.firstInt()) < 0) {
                lastFirst.dequeueInt();
                lastFirst.enqueue(row);
            }
        }
        int[] order = new int[count];
        for (int i = count - 1; i >= 0; i--) {
            order[i] = lastFirst.dequeueInt();
        }
        return order;
    }

    private int compare(int a, int b) {
        for (int key = 0; key < orders.length; key++) {
            int order = orders[key].compare(data[a], keyOffsets[key][a], data[b], keyOffsets[key][b]);
            if (order != 0) {
                return order;
            }
        }
        return Arrays.compareUnsigned(
                data[a], offsets[a], offsets[a] + lengths[a], data[b], offsets[b], offsets[b] + lengths[b]);
    }

    private List<RowBatch> pack(int[] order) {
        List<RowBatch> batches = new ArrayList<>();
        RowBatch.Builder batch = RowBatch.builder();
        for (int row : order) {
            batch.add(copies[row], data[row], offsets[row], lengths[row]);
            if (batch.byteSize() >= BATCH_BYTES) {
                batches.add(batch.build());
            }
        }
        batches.add(batch.build());
        return batches;
    }
}
