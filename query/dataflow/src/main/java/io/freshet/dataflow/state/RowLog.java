package io.freshet.dataflow.state;

import io.freshet.core.Hashing;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/** Rows of an index that nothing has searched for yet, as they came. Adding one is only a copy, and they are sorted all at once. */
final class RowLog {
    /** A record is the lengths of its key and its string above a byte for its count, and then the string: the key's hash and the row. */
    private static final int STRING = Integer.BYTES;

    /** An entry is five bytes of a record's string above the record. */
    private static final int RECORD_BITS = 24;

    private static final int SORTED_BYTES = 5;

    /** This keeps records within their bits. */
    private static final long MOST_BYTES = Sizes.of(120 << 20, 2048);

    private static final int LONGEST_ROW = 1024;
    private static final int LENGTH_BITS = 12;
    private static final int ENTRIES_A_BUCKET = 8;
    private static final int TOUCHED_TOGETHER = 64;
    private static final int SAMPLED_ROWS = 2048;
    private static final int MOST_ROWS_A_SAMPLE = 64;

    private final HeapStore memory;
    private final Arena arena;
    private long[] entries = LongArrays.EMPTY_ARRAY;
    private int size;
    private long rowBytes;

    /** Keeps the compiler from dropping the loads of {@link #touch}. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    /** Takes a string of {@link KeySearch}'s. */
    interface Visitor {
        void visit(byte[] page, int offset, int length, long count);
    }

    /** As {@link RowIndex#addBlindly}. */
    interface Taker {
        void add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long count);
    }

    RowLog(HeapStore store) {
        this.memory = store.subtotal();
        this.arena = new Arena(memory);
    }

    int size() {
        return size;
    }

    long bytes() {
        return memory.bytes();
    }

    long rowBytes() {
        return rowBytes;
    }

    /** Adds a row unless it is of a rare kind or there is no room, and says whether it did. */
    boolean add(int keyHash, byte[] row, int offset, int keyLength, int length, long count) {
        if (count != (byte) count || length > LONGEST_ROW || memory.bytes() > MOST_BYTES) {
            return false;
        }
        int record = arena.allocate(STRING + KeySearch.ROW_AT + length);
        arena.putInt(
                record,
                0,
                (keyLength << LENGTH_BITS | (KeySearch.ROW_AT + length)) << Byte.SIZE | ((int) count & 0xFF));
        arena.putBigEndianInt(record, STRING, keyHash);
        arena.putBytes(record, STRING + KeySearch.ROW_AT, row, offset, length);
        if (size == entries.length) {
            setEntries(Arrays.copyOf(entries, Math.max(ENTRIES_A_BUCKET, 2 * size)));
        }
        entries[size++] = (long) (keyHash ^ Integer.MIN_VALUE) << Integer.SIZE | record;
        rowBytes += length;
        return true;
    }

    /** Visits every row, and gives the hashes of each few beforehand. */
    void forEach(ObjIntConsumer<long[]> coming, Taker taker) {
        long[] hashes = new long[Math.min(size, TOUCHED_TOGETHER)];
        for (int from = 0; from < size; from += hashes.length) {
            int count = Math.min(hashes.length, size - from);
            for (int i = 0; i < count; i++) {
                hashes[i] = arena.getBigEndianInt(recordAt(from + i), STRING);
            }
            coming.accept(hashes, count);
            for (int i = from; i < from + count; i++) {
                int record = recordAt(i);
                taker.add(
                        arena.page(record),
                        Arena.offset(record) + STRING + KeySearch.ROW_AT,
                        arena.getInt(record, 0) >>> (LENGTH_BITS + Byte.SIZE),
                        lengthOf(record) - KeySearch.ROW_AT,
                        (int) hashes[i - from],
                        countOf(record));
            }
        }
    }

    /** About what share of the rows are different. It looks at those of some keys, and gives 0 if it finds none. */
    double differentShare() {
        int mask = Integer.highestOneBit(Math.clamp(size / SAMPLED_ROWS, 1, MOST_ROWS_A_SAMPLE)) - 1;
        LongSet different = new LongOpenHashSet();
        int sampled = 0;
        for (int i = 0; i < size && different.size() < MOST_ROWS_A_SAMPLE * SAMPLED_ROWS; i++) {
            if (((int) (entries[i] >> Integer.SIZE) & mask) == 0) {
                different.add(hashOf(recordAt(i)));
                sampled++;
            }
        }
        return (double) different.size() / Math.max(1, sampled);
    }

    private long hashOf(int record) {
        return Hashing.hash(arena.page(record), Arena.offset(record) + STRING, lengthOf(record));
    }

    /** Visits the strings in order, each once with the sum of its counts, unless that is 0. It comes between {@link #sortByHash} and {@link #clear}. */
    void inOrder(Visitor visitor) {
        for (int from = 0, to = 0, ahead = 0; from < size; from = to) {
            to = endOfTies(from, size);
            if (to > ahead) {
                ahead = touch(ahead, Math.min(size, to + TOUCHED_TOGETHER));
            }
            sortTiesInto(from, to, KeySearch.ROW_AT, visitor);
        }
    }

    void clear() {
        arena.release();
        setEntries(LongArrays.EMPTY_ARRAY);
        size = 0;
        rowBytes = 0;
    }

    /** Returns the number of different hashes. */
    int sortByHash() {
        int[] ends = new int[size / ENTRIES_A_BUCKET + 2];
        int buckets = ends.length - 1;
        for (int i = 0; i < size; i++) {
            ends[bucketOf(entries[i], buckets) + 1]++;
        }
        for (int bucket = 1; bucket < buckets; bucket++) {
            ends[bucket] += ends[bucket - 1];
        }
        long[] sorted = new long[size];
        for (int i = 0; i < size; i++) {
            sorted[ends[bucketOf(entries[i], buckets)]++] = entries[i];
        }
        for (int bucket = 0; bucket < buckets; bucket++) {
            Arrays.sort(sorted, bucket == 0 ? 0 : ends[bucket - 1], ends[bucket]);
        }
        setEntries(sorted);
        int hashes = 0;
        for (int i = 0; i < size; i = endOfTies(i, size)) {
            hashes++;
        }
        return hashes;
    }

    private static int bucketOf(long entry, int buckets) {
        return HashFilter.partOf((int) (entry >> Integer.SIZE) ^ Integer.MIN_VALUE, buckets);
    }

    /** These strings agree on so many bytes. No row is the start of another, so if one has ended they are all the same. */
    private void sortTiesInto(int from, int to, int agreed, Visitor visitor) {
        if (to - from == 1 || agreed >= lengthOf(recordAt(from))) {
            long count = 0;
            for (int i = from; i < to; i++) {
                count += countOf(recordAt(i));
            }
            visit(recordAt(from), count, visitor);
            return;
        }
        for (int i = from; i < to; i++) {
            int record = recordAt(i);
            int start = Arena.offset(record) + STRING;
            long next = LayerCursor.wordOf(arena.page(record), start + lengthOf(record), start + agreed);
            entries[i] = (next & -1L << RECORD_BITS) | record;
        }
        Arrays.sort(entries, from, to);
        for (int start = from, end = from; start < to; start = end) {
            end = endOfTies(start, to);
            sortTiesInto(start, end, agreed + SORTED_BYTES, visitor);
        }
    }

    private int endOfTies(int from, int to) {
        int end = from + 1;
        while (end < to && (entries[end] ^ entries[from]) >>> RECORD_BITS == 0) {
            end++;
        }
        return end;
    }

    /** Loads some records, so that their cache misses overlap, and returns where it stopped. */
    private int touch(int from, int to) {
        int sum = 0;
        for (int i = from; i < to; i++) {
            sum += lengthOf(recordAt(i));
        }
        touched = sum;
        return to;
    }

    private void visit(int record, long count, Visitor visitor) {
        if (count != 0) {
            visitor.visit(arena.page(record), Arena.offset(record) + STRING, lengthOf(record), count);
        }
    }

    private int recordAt(int place) {
        return (int) entries[place] & ((1 << RECORD_BITS) - 1);
    }

    private int lengthOf(int record) {
        return (arena.getInt(record, 0) >>> Byte.SIZE) & ((1 << LENGTH_BITS) - 1);
    }

    private int countOf(int record) {
        return (byte) arena.getInt(record, 0);
    }

    private void setEntries(long[] others) {
        memory.account((long) Long.BYTES * (others.length - entries.length));
        entries = others;
    }
}
