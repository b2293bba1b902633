package io.freshet.expr.value;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.nio.ByteOrder;

/** Pieces of sort keys: strings of bytes whose unsigned order is SQL's, and of which none begins another. */
final class SortKeys {
    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long ONES = 0x0101010101010101L;

    private SortKeys() {}

    static void appendLong(long value, ByteArrayList out) {
        int at = out.size();
        out.size(at + Long.BYTES);
        BIG_ENDIAN.set(out.elements(), at, value ^ Long.MIN_VALUE);
    }

    /** Ends with a 0, which is freed for that by writing 0 and 1 as (1, 0) and (1, 1). */
    static void appendBytes(byte[] bytes, int offset, int length, ByteArrayList out) {
        int plain = offset;
        while (plain + Long.BYTES <= offset + length && !hasByteBelowTwo((long) BIG_ENDIAN.get(bytes, plain))) {
            plain += Long.BYTES;
        }
        out.addElements(out.size(), bytes, offset, plain - offset);
        for (int i = plain; i < offset + length; i++) {
            if (bytes[i] == 0 || bytes[i] == 1) {
                out.add((byte) 1);
            }
            out.add(bytes[i]);
        }
        out.add((byte) 0);
    }

    private static boolean hasByteBelowTwo(long bytes) {
        return ((bytes - 2 * ONES) & ~bytes & (ONES << 7)) != 0;
    }

    /** A sign, then the place of the first digit and the significant digits, inverted for a negative number. */
    static void appendDecimal(int signum, String digits, int scale, ByteArrayList out) {
        out.add((byte) (2 + signum));
        if (signum == 0) {
            return;
        }
        int start = out.size();
        int place = digits.length() - scale + (1 << 23);
        out.add((byte) (place >> 16));
        out.add((byte) (place >> 8));
        out.add((byte) place);
        int end = digits.length();
        while (digits.charAt(end - 1) == '0') {
            end--;
        }
        for (int i = 0; i < end; i++) {
            out.add((byte) digits.charAt(i));
        }
        out.add((byte) 0);
        if (signum < 0) {
            invert(out, start);
        }
    }

    static void appendDecimal(BigDecimal value, ByteArrayList out) {
        appendDecimal(value.signum(), value.unscaledValue().abs().toString(), value.scale(), out);
    }

    /** Reverses the order of the key that begins at {@code start}. */
    static void invert(ByteArrayList out, int start) {
        byte[] bytes = out.elements();
        for (int i = start; i < out.size(); i++) {
            bytes[i] = (byte) ~bytes[i];
        }
    }
}
