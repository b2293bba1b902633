package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.state.SortedBag;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds the keys of sorted bags that hold many groups: the group's number, then bytes that sort, then perhaps an encoded
 * row and its length. The row breaks the remaining ties, and can be read back from the key's end.
 */
public final class TreeKeys {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private TreeKeys() {}

    /** Replaces the contents with the least key of a group. */
    public static ByteArrayList start(ByteArrayList key, int group) {
        key.clear();
        appendInt(key, group);
        return key;
    }

    public static void appendRow(ByteArrayList key, byte[] row, int offset, int length) {
        key.addElements(key.size(), row, offset, length);
        appendInt(key, length);
    }

    /** Adds the row that a key ends with to a batch. */
    public static void addRow(ByteArrayList key, long count, RowBatch.Builder batch) {
        batch.add(count, key.elements(), rowOffset(key), rowLength(key));
    }

    public static int rowLength(ByteArrayList key) {
        return readInt(key, key.size() - Integer.BYTES);
    }

    public static int rowOffset(ByteArrayList key) {
        return key.size() - Integer.BYTES - rowLength(key);
    }

    /** Moves to a group's first entry, if it has any. It overwrites {@code scratch}. */
    public static boolean seekFirst(SortedBag.Cursor cursor, int group, ByteArrayList scratch) {
        return cursor.seek(start(scratch, group)) && cursor.prefix() == group;
    }

    /** Moves to a group's last entry, if it has any. It overwrites {@code scratch}. */
    public static boolean seekLast(SortedBag.Cursor cursor, int group, ByteArrayList scratch) {
        return cursor.seekBefore(start(scratch, group + 1)) && cursor.prefix() == group;
    }

    /** Whether any entry starts with these bytes. It overwrites {@code scratch}. */
    public static boolean hasStart(SortedBag.Cursor cursor, ByteArrayList start, ByteArrayList scratch) {
        if (!cursor.seek(start)) {
            return false;
        }
        cursor.copyKey(scratch);
        return compareStarts(scratch, 0, start) == 0;
    }

    public static void appendInt(ByteArrayList key, int value) {
        int at = key.size();

        key.size(at + Integer.BYTES);
        INTS.set(key.elements(), at, value);
    }

    /** Appends bytes that sort as signed numbers do. */
    public static void appendLong(ByteArrayList key, long value) {
        int at = key.size();
        key.size(at + Long.BYTES);
        LONGS.set(key.elements(), at, value ^ Long.MIN_VALUE);
    }

    /** Compares two strings, the first from {@code at} on, as far as the shorter goes. That orders the sort keys that they start with. */
    public static int compareStarts(ByteArrayList first, int at, ByteArrayList second) {
        int length = Math.min(first.size() - at, second.size());
        return Arrays.compareUnsigned(first.elements(), at, at + length, second.elements(), 0, length);
    }

    public static long readLong(ByteArrayList key, int at) {
        return (long) LONGS.get(key.elements(), at) ^ Long.MIN_VALUE;
    }

    public static int readInt(ByteArrayList key, int at) {
        return (int) INTS.get(key.elements(), at);
    }
}
