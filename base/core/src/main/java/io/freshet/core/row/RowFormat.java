package io.freshet.core.row;

import io.freshet.core.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The encoding of one value. A row is its values end to end, so two rows are the same exactly when their bytes are, and
 * joining two rows is joining their bytes. A value starts with a header byte:
 *
 * <pre>
 * 0         NULL
 * 1 to 9    a word, in the fewest (0 to 8) little-endian two's-complement bytes
 * 10        bytes, after a 4-byte length (240 or more)
 * 11        an error, after a 4-byte length
 * 12        no value, but a whole bundle of rows that a source stores as one, after a 4-byte length
 * 13        no value, but the start of a patch, which stands for an update's new row on its way to a worker
 * 16 to 255 0 to 239 bytes
 * </pre>
 *
 * Methods take the offset of the header. Writers need {@link #SLACK} bytes of room beyond the payload.
 */
public final class RowFormat {
    /** The tag of SQL's NULL. */
    public static final byte NULL = 0;
    /** The tag of a value that is one {@code long}. */
    public static final byte WORD = 1;
    /** The tag of a value that is a string of bytes. */
    public static final byte BYTES = 2;
    /** The tag of a failed computation, whose bytes are {@link io.freshet.core.SqlError#toBytes}. */
    public static final byte ERROR = 3;

    /** The header of a bundle. No row starts with it. */
    public static final byte BUNDLE_HEADER = 12;

    /** The header of a patch. No row starts with it. */
    public static final byte PATCH_HEADER = 13;

    /** The room that writing a word, or the header of any value, may touch. */
    public static final int SLACK = 1 + Long.BYTES;

    static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int FIRST_WORD = 1;
    static final int LONG_BYTES = 10;
    private static final int ERROR_BYTES = 11;
    static final int FIRST_SHORT_BYTES = 16;
    private static final int MAX_SHORT_BYTES = 255 - FIRST_SHORT_BYTES;

    private RowFormat() {}

    public static byte tag(byte[] row, int at) {
        int header = row[at] & 0xFF;
        if (header < LONG_BYTES) {
            return header == 0 ? NULL : WORD;
        }
        return header == ERROR_BYTES ? ERROR : BYTES;
    }

    /** The offset of the next value. */
    public static int skip(byte[] row, int at) {
        int header = row[at] & 0xFF;
        if (header < LONG_BYTES) {
            return at + Math.max(header, 1);
        }
        return payloadOffset(row, at) + payloadLength(row, at);
    }

    /** The offset of the value that is {@code count} places on. */
    public static int skip(byte[] row, int at, int count) {
        int next = at;
        for (int i = 0; i < count; i++) {
            next = skip(row, next);
        }
        return next;
    }

    /** Reads a value whose tag is {@link #WORD}. */
    public static long word(byte[] row, int at) {
        int width = row[at] - FIRST_WORD;
        if (width == 0) {
            return 0;
        }
        if (at + SLACK <= row.length) {
            int unused = Long.SIZE - Byte.SIZE * width;
            return (long) LONGS.get(row, at + 1) << unused >> unused;
        }
        long word = row[at + width];
        for (int i = width - 1; i > 0; i--) {
            word = word << Byte.SIZE | (row[at + i] & 0xFF);
        }
        return word;
    }

    /** Where the bytes of a {@link #BYTES} or {@link #ERROR} value start. */
    public static int payloadOffset(byte[] row, int at) {
        return at + 1 + ((row[at] & 0xFF) >= FIRST_SHORT_BYTES ? 0 : Integer.BYTES);
    }

    /** The length of a {@link #BYTES} or {@link #ERROR} value. */
    public static int payloadLength(byte[] row, int at) {
        int header = row[at] & 0xFF;
        return header >= FIRST_SHORT_BYTES ? header - FIRST_SHORT_BYTES : (int) INTS.get(row, at + 1);
    }

    /** The length of a word's encoding. */
    public static int wordBytes(long word) {
        return word == 0 ? 1 : 1 + ((Long.SIZE + Byte.SIZE - Long.numberOfLeadingZeros(word ^ (word >> 63))) >>> 3);
    }

    /** Writes a word, and returns the offset after it. */
    public static int putWord(byte[] row, int at, long word) {
        int bytes = wordBytes(word);
        row[at] = (byte) (FIRST_WORD + bytes - 1);
        LONGS.set(row, at + 1, word);
        return at + bytes;
    }

    /** Writes a {@link #BYTES} or {@link #ERROR} value at the end of what a buffer holds, and returns the offset after it. */
    public static int putPayload(byte[] row, int at, byte tag, byte[] payload, int offset, int length) {
        if (tag == BYTES && length <= MAX_SHORT_BYTES) {
            row[at] = (byte) (FIRST_SHORT_BYTES + length);
        } else {
            row[at] = (byte) (tag == BYTES ? LONG_BYTES : ERROR_BYTES);
            INTS.set(row, at + 1, length);
        }
        int start = payloadOffset(row, at);
        Bytes.append(payload, offset, row, start, length);
        return start + length;
    }
}
