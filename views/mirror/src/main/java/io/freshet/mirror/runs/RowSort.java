package io.freshet.mirror.runs;

import io.freshet.core.row.RowBatch;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Adds up batches and puts their rows in a run's order, as longs that each have a row's place and number. */
final class RowSort {
    private static final int NUMBER_BITS = 31;

    private final byte[][] data;
    private final int[] offsets;
    private final int[] lengths;
    private final long[] counts;
    private final long[] order;
    private long bytes;

    private RowSort(List<RowBatch> batches) {
        int size = Math.toIntExact(batches.stream().mapToLong(RowBatch::size).sum());
        data = new byte[size][];
        offsets = new int[size];
        lengths = new int[size];
        counts = new long[size];
        order = new long[size];
        int number = 0;
        for (RowBatch batch : batches) {
            bytes += batch.byteSize();
            for (RowBatch.Cursor row = batch.cursor(); row.next(); number++) {
                data[number] = row.data();
                offsets[number] = row.offset();
                lengths[number] = row.length();
                counts[number] = row.diff();
                order[number] = RowWalk.placeOf(row.data(), row.offset(), row.length()) << NUMBER_BITS | number;
            }
        }
    }

    static PlacedRows of(List<RowBatch> batches, Space space) {
        return new RowSort(batches).write(space);
    }

    private PlacedRows write(Space space) {
        Arrays.sort(order);
        PlacedRows.Writer out = new PlacedRows.Writer(space, order.length, bytes);
        for (int first = 0, end; first < order.length; first = end) {
            long place = order[first] >>> NUMBER_BITS;
            for (end = first + 1; end < order.length && order[end] >>> NUMBER_BITS == place; ) {
                end++;
            }
            if (end - first > 1) {
                LongArrays.mergeSort(order, first, end, this::compare);
            }
            long sum = 0;
            for (int i = first; i < end; i++) {
                int row = numberOf(order[i]);
                sum += counts[row];
                if (i + 1 == end || compare(order[i], order[i + 1]) != 0) {
                    out.add(place, sum, data[row], offsets[row], lengths[row]);
                    sum = 0;
                }
            }
        }
        return out.finish();
    }

    private int compare(long left, long right) {
        int a = numberOf(left);
        int b = numberOf(right);
        return Arrays.compareUnsigned(
                data[a], offsets[a], offsets[a] + lengths[a], data[b], offsets[b], offsets[b] + lengths[b]);
    }

    private static int numberOf(long entry) {
        return (int) entry & Integer.MAX_VALUE;
    }
}
