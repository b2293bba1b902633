package io.freshet.store.rows;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/** Adds up batches in one go, so that each row appears once and none with a count of zero. It keeps first-seen order. */
public final class RowSum {
    private final int[] slots;
    private final byte[][] data;
    private final int[] offsets;
    private final int[] lengths;
    private final long[] counts;

    /** For each entry whose count has overflowed, how many times upward less downward. A sum may come back into range. */
    private final Int2IntOpenHashMap wraps = new Int2IntOpenHashMap(0);

    private int distinct;

    private RowSum(int entries) {
        slots = new int[Integer.highestOneBit(Math.max(entries, 1)) * 4];
        data = new byte[entries][];
        offsets = new int[entries];
        lengths = new int[entries];
        counts = new long[entries];
    }

    public static List<RowBatch> of(List<RowBatch> batches) {
        return difference(batches, List.of());
    }

    /**
     * The sum of {@code added} less the sum of {@code removed}, in small batches.
     *
     * @throws ArithmeticException if a row's count doesn't fit a long
     */
    public static List<RowBatch> difference(List<RowBatch> added, List<RowBatch> removed) {
        RowSum sum = new RowSum(Math.addExact(entries(added), entries(removed)));
        added.forEach(batch -> sum.add(batch, 1));
        removed.forEach(batch -> sum.add(batch, -1));
        return sum.result();
    }

    private static int entries(List<RowBatch> batches) {
        int entries = 0;
        for (RowBatch batch : batches) {
            entries = Math.addExact(entries, batch.size());
        }
        return entries;
    }

    private void add(RowBatch batch, int sign) {
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            int entry = entryFor(row.data(), row.offset(), row.length());
            long diff = sign * row.diff();
            long sum = counts[entry] + diff;
            if ((sum < counts[entry]) != (diff < 0)) {
                wraps.addTo(entry, Long.signum(diff));
            }
            counts[entry] = sum;
        }
    }

    private int entryFor(byte[] row, int offset, int length) {
        int mask = slots.length - 1;
        // The high bits, because the rows of one bucket of an index may agree in the low ones.
        int slot = (int) (Hashing.hash(row, offset, length) >>> Integer.SIZE) & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int entry = slots[slot] - 1;
            int start = offsets[entry];
            if (Arrays.equals(data[entry], start, start + lengths[entry], row, offset, offset + length)) {
                return entry;
            }
        }
        data[distinct] = row;
        offsets[distinct] = offset;
        lengths[distinct] = length;
        slots[slot] = ++distinct;
        return distinct - 1;
    }

    private List<RowBatch> result() {
        if (!wraps.isEmpty() && wraps.values().intStream().anyMatch(times -> times != 0)) {
            throw new ArithmeticException("a row's count overflows");
        }
        Batches result = new Batches();
        for (int entry = 0; entry < distinct; entry++) {
            if (counts[entry] != 0) {
                result.add(counts[entry], data[entry], offsets[entry], lengths[entry]);
            }
        }
        return result.take();
    }
}
