package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Some records of a {@link HashedChanges}, put in order, with those that repeat added up and those that cancel left out. */
final class SortedChain {
    // A record is the next of its chain, its string's length above a byte for its count, and the string.
    static final int NEXT = 0;
    static final int HEADER = 4;
    static final int STRING = 8;

    private static final int MOST_INSERTED = Sizes.of(16, 2);

    private final Arena arena;
    private int[] records = new int[MOST_INSERTED];
    private long[] counts = new long[MOST_INSERTED];
    private int size;

    SortedChain(Arena arena) {
        this.arena = arena;
    }

    static int lengthOf(Arena arena, int record) {
        return arena.getInt(record, HEADER) >>> Byte.SIZE;
    }

    static int diffOf(Arena arena, int record) {
        return (byte) arena.getInt(record, HEADER);
    }

    int size() {
        return size;
    }

    long count(int place) {
        return counts[place];
    }

    /** Replaces the contents of {@code out} with a string. */
    void copy(int place, ByteArrayList out) {
        int record = records[place];
        out.size(lengthOf(arena, record));
        System.arraycopy(arena.page(record), Arena.offset(record) + STRING, out.elements(), 0, out.size());
    }

    void clear() {
        size = 0;
    }

    /** Takes a record. {@link #sort} must follow the last. */
    void add(int record) {
        if (size == records.length) {
            records = Arrays.copyOf(records, 2 * size);
            counts = new long[2 * size];
        }
        records[size++] = record;
    }

    /** Takes the place of its records with a whole chain. */
    SortedChain of(int first) {
        clear();
        for (int record = first; record != StateStore.NONE; record = arena.getInt(record, NEXT)) {
            add(record);
        }
        sort();
        return this;
    }

    void sort() {
        if (size > MOST_INSERTED) {
            sortByHeads();
        } else {
            insertEach();
        }
        int kept = 0;
        for (int next = 0; next < size; ) {
            int record = records[next++];
            long count = diffOf(arena, record);
            while (next < size && compare(records[next], record) == 0) {
                count += diffOf(arena, records[next++]);
            }
            if (count != 0) {
                records[kept] = record;
                counts[kept++] = count;
            }
        }
        size = kept;
    }

    /** The place of the first string that isn't less than this one. */
    int placeOf(ByteArrayList sought) {
        int from = 0;
        for (int to = size; from < to; ) {
            int middle = (from + to) >>> 1;
            if (compare(records[middle], sought.elements(), 0, sought.size()) < 0) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }

    private void insertEach() {
        for (int next = 1; next < size; next++) {
            int record = records[next];
            int at = next;
            for (; at > 0 && compare(records[at - 1], record) > 0; at--) {
                records[at] = records[at - 1];
            }
            records[at] = record;
        }
    }

    /** The first sixteen bytes of each are read once, and settle most comparisons. */
    private void sortByHeads() {
        int[] unsorted = Arrays.copyOf(records, size);
        long[] heads = new long[2 * size];
        int[] order = new int[size];
        for (int i = 0; i < size; i++) {
            int start = Arena.offset(unsorted[i]) + STRING;
            int end = start + lengthOf(arena, unsorted[i]);
            heads[2 * i] = LayerCursor.wordOf(arena.page(unsorted[i]), end, start);
            heads[2 * i + 1] = LayerCursor.wordOf(arena.page(unsorted[i]), end, start + Long.BYTES);
            order[i] = i;
        }
        IntArrays.unstableSort(order, (one, other) -> {
            int word = heads[2 * one] == heads[2 * other] ? 1 : 0;
            int byHeads = Long.compare(heads[2 * one + word], heads[2 * other + word]);
            return byHeads != 0 ? byHeads : compare(unsorted[one], unsorted[other]);
        });
        for (int i = 0; i < size; i++) {
            records[i] = unsorted[order[i]];
        }
    }

    private int compare(int record, int other) {
        int order =
                Integer.compareUnsigned(arena.getBigEndianInt(record, STRING), arena.getBigEndianInt(other, STRING));
        return order != 0
                ? order
                : compare(record, arena.page(other), Arena.offset(other) + STRING, lengthOf(arena, other));
    }

    private int compare(int record, byte[] other, int from, int length) {
        int start = Arena.offset(record) + STRING;
        return Arrays.compareUnsigned(
                arena.page(record), start, start + lengthOf(arena, record), other, from, from + length);
    }
}
