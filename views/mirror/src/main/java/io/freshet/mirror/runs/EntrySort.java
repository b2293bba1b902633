package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Sorts entries on the heap, as longs that each have five of an entry's bytes and its number. */
final class EntrySort {
    private static final int NUMBER_BITS = 24;
    private static final int DIGIT_BYTES = (Long.SIZE - NUMBER_BITS) / Byte.SIZE;
    private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

    private final IndexKey.Encoder key;
    private final ByteArrayList bytes = new ByteArrayList();
    private final IntArrayList starts = IntArrayList.of(0);

    EntrySort(IndexKey key) {
        this.key = key.newEncoder();
    }

    /** Takes the entry of one of at most 16 million rows. */
    void add(long place, byte[] row, int offset) {
        Entries.append(key, place, row, offset, bytes);
        starts.add(bytes.size());
    }

    Entries finish(Space space) {
        long[] order = new long[starts.size() - 1];
        Arrays.setAll(order, number -> number);
        sort(order, 0, order.length, 0);
        Entries.Writer out = new Entries.Writer(space, bytes.size());
        for (int i = 0; i < order.length; i++) {
            if (i == 0 || mismatch(order[i - 1], order[i], 0) >= 0) {
                out.add(bytes.elements(), start(order[i]), end(order[i]));
            }
        }
        return out.finish();
    }

    /** Sorts entries that agree in their first so many bytes. None is the start of another, so those that end there are equal. */
    private void sort(long[] order, int from, int to, int agreed) {
        int depth = Integer.MAX_VALUE;
        for (int i = from + 1; i < to && depth > agreed; i++) {
            int first = mismatch(order[from], order[i], agreed);
            depth = first < 0 ? depth : Math.min(depth, agreed + first);
        }
        if (depth == Integer.MAX_VALUE) {
            return;
        }
        for (int i = from; i < to; i++) {
            order[i] = (digit(order[i], depth) << NUMBER_BITS ^ Long.MIN_VALUE) | (order[i] & NUMBER_MASK);
        }
        Arrays.sort(order, from, to);
        for (int first = from, last; first < to; first = last) {
            for (last = first + 1; last < to && (order[last] ^ order[first]) >>> NUMBER_BITS == 0; ) {
                last++;
            }
            if (last - first > 1 && start(order[first]) + depth + DIGIT_BYTES < end(order[first])) {
                sort(order, first, last, depth + DIGIT_BYTES);
            }
        }
    }

    private long digit(long entry, int depth) {
        byte[] data = bytes.elements();
        int end = end(entry);
        long digit = 0;
        for (int i = 0, at = start(entry) + depth; i < DIGIT_BYTES; i++, at++) {
            digit = digit << Byte.SIZE | (at < end ? data[at] & 0xFF : 0);
        }
        return digit;
    }

    private int mismatch(long a, long b, int skipped) {
        byte[] data = bytes.elements();
        return Arrays.mismatch(data, start(a) + skipped, end(a), data, start(b) + skipped, end(b));
    }

    private int start(long entry) {
        return starts.getInt((int) entry & NUMBER_MASK);
    }

    private int end(long entry) {
        return starts.getInt(((int) entry & NUMBER_MASK) + 1);
    }
}
