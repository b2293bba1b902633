package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A place in one layer of a spilled bag, or in the sum of several. It moves as a {@link SortedBag.Cursor} does. */
abstract class LayerCursor implements SortedBag.Cursor {
    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    // The entry, until the next move.
    byte[] key = new byte[TreePage.HEAD_BYTES];
    int length;
    long count;

    /** Eight bytes of a string, padded with zeros, as a number that sorts as they do. */
    static long wordOf(byte[] string, int length, int at) {
        int present = Math.clamp((long) length - at, 0, Long.BYTES);
        long word = 0;
        if (present > 0 && at + Long.BYTES <= string.length) {
            word = (long) BIG_ENDIAN.get(string, at) & -1L << (Byte.SIZE * (Long.BYTES - present));
        } else {
            for (int i = 0; i < present; i++) {
                word |= (string[at + i] & 0xFFL) << (Byte.SIZE * (Long.BYTES - 1 - i));
            }
        }
        return word ^ Long.MIN_VALUE;
    }

    static int prefixOf(byte[] string, int length) {
        return (int) ((wordOf(string, length, 0) ^ Long.MIN_VALUE) >>> Integer.SIZE);
    }

    @SuppressWarnings("ReferenceEquality") // Storing the same array again would cost the collector's write barrier.
    final void standAt(byte[] string, int stringLength, long itsCount) {
        if (key != string) {
            key = string;
        }
        length = stringLength;
        count = itsCount;
    }

    /** False if no entry has this {@link #prefix}. */
    boolean mayHave(int prefix) {
        return true;
    }

    final int compareTo(byte[] other, int otherLength) {
        return Arrays.compareUnsigned(key, 0, length, other, 0, otherLength);
    }

    @Override
    public final int prefix() {
        return prefixOf(key, length);
    }

    @Override
    public final long count() {
        return count;
    }

    @Override
    public final void copyKey(ByteArrayList out) {
        out.clear();
        out.addElements(0, key, 0, length);
    }
}
