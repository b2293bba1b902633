package io.freshet.core;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads short runs of bytes as words. Most keys are a few bytes long, and a loop over those mispredicts its end. */
public final class Bytes {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A run up to this long is copied as if it were this long. */
    public static final int SHORT_RUN = 2 * Long.BYTES;

    private static final long ONES = 0x0101010101010101L;

    private Bytes() {}

    /** Whether two runs of the same length hold the same bytes. */
    public static boolean equal(byte[] one, int oneStart, byte[] other, int otherStart, int length) {
        if (length < Long.BYTES) {
            return shortWord(one, oneStart, length) == shortWord(other, otherStart, length);
        }
        if (length > 2 * Long.BYTES) {
            return Arrays.equals(one, oneStart, oneStart + length, other, otherStart, otherStart + length);
        }
        int last = length - Long.BYTES;
        return ((word(one, oneStart) ^ word(other, otherStart))
                        | (word(one, oneStart + last) ^ word(other, otherStart + last)))
                == 0;
    }

    /** Copies a run to the end of what a buffer holds. It may overwrite up to 16 bytes after that, if the buffer has them. */
    public static void append(byte[] from, int start, byte[] to, int end, int length) {
        if (length <= SHORT_RUN && start <= from.length - SHORT_RUN && end <= to.length - SHORT_RUN) {
            long first = word(from, start);
            long second = word(from, start + Long.BYTES);
            LONGS.set(to, end, first);
            LONGS.set(to, end + Long.BYTES, second);
        } else {
            System.arraycopy(from, start, to, end, length);
        }
    }

    /** The first place in {@code [from, to)} that has one of two ASCII characters, or else {@code to}. */
    public static int indexOfEither(byte[] bytes, int from, int to, char one, char other) {
        int at = from;
        for (; at <= to - Long.BYTES; at += Long.BYTES) {
            long word = word(bytes, at);
            long found = firstZero(word ^ (one * ONES)) | firstZero(word ^ (other * ONES));
            if (found != 0) {
                return at + Long.numberOfTrailingZeros(found) / Byte.SIZE;
            }
        }
        while (at < to && bytes[at] != one && bytes[at] != other) {
            at++;
        }
        return at;
    }

    /** Its lowest bit is in the word's first zero byte, if that has any. */
    private static long firstZero(long word) {
        return (word - ONES) & ~word & (ONES << (Byte.SIZE - 1));
    }

    /** Eight bytes, little-endian. */
    static long word(byte[] bytes, int start) {
        return (long) LONGS.get(bytes, start);
    }

    /** Fewer than eight bytes, little-endian and padded with zeros. */
    static long shortWord(byte[] bytes, int start, int length) {
        if (start <= bytes.length - Long.BYTES) {
            return word(bytes, start) & ((1L << (Byte.SIZE * length)) - 1);
        }
        long word = 0;
        for (int i = 0; i < length; i++) {
            word |= (bytes[start + i] & 0xFFL) << (Byte.SIZE * i);
        }
        return word;
    }
}
