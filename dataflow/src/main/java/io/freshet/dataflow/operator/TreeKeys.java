package io.freshet.dataflow.operator;

import io.freshet.dataflow.state.SortedBag;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/**
 * Builds the keys of sorted bags that hold many groups: the group's number, then bytes that sort, then perhaps an encoded
 * row and its length. The row breaks the remaining ties, and can be read back from the key's end.
 */
public final class TreeKeys {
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

    public static int rowLength(ByteArrayList key) {
        int length = 0;
        for (int at = key.size() - Integer.BYTES; at < key.size(); at++) {
            length = length << Byte.SIZE | (key.getByte(at) & 0xFF);
        }
        return length;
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

    public static void appendInt(ByteArrayList key, int value) {
        for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            key.add((byte) (value >>> shift));
        }
    }
}
