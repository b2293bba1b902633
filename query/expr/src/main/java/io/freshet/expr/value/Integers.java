package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.expr.TypeKind;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The ranges and spellings of the integer types. */
public final class Integers {
    private static final int DIGITS_THAT_FIT = 18;

    private Integers() {}

    public static boolean fits(long value, TypeKind kind) {
        return switch (kind) {
            case INT2 -> value == (short) value;
            case INT4 -> value == (int) value;
            case OID -> value >>> Integer.SIZE == 0;
            default -> true;
        };
    }

    /** The value, if the type holds it. */
    public static long checked(long value, TypeKind kind) {
        if (!fits(value, kind)) {
            throw outOfRange(kind);
        }
        return value;
    }

    public static long checked(BigInteger value, TypeKind kind) {
        if (value.bitLength() >= Long.SIZE) {
            throw outOfRange(kind);
        }
        return checked(value.longValue(), kind);
    }

    public static SqlException outOfRange(TypeKind kind) {
        return Errors.outOfRange(kind.sqlName() + " out of range");
    }

    /** Reads a sign, an optional 0x, 0o or 0b, and digits with single underscores between; null for anything else. */
    public static @Nullable BigInteger parse(String text) {
        int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
        int radix = radix(text, start);
        String digits = text.substring(radix == 10 ? start : start + 2);
        boolean valid = !digits.isEmpty()
                && !digits.endsWith("_")
                && !digits.contains("__")
                && !(radix == 10 && digits.startsWith("_"))
                && digits.chars().allMatch(c -> c == '_' || (c < 128 && Character.digit(c, radix) >= 0));
        if (!valid) {
            return null;
        }
        if (digits.length() > Numerics.MAX_WHOLE_DIGITS) {
            throw Numerics.overflow();
        }
        BigInteger value = new BigInteger(digits.replace("_", ""), radix);
        return text.startsWith("-") ? value.negate() : value;
    }

    private static int radix(String text, int start) {
        if (text.length() < start + 2 || text.charAt(start) != '0') {
            return 10;
        }
        return switch (Ascii.lower(text.charAt(start + 1))) {
            case 'x' -> 16;
            case 'o' -> 8;
            case 'b' -> 2;
            default -> 10;
        };
    }

    /**
     * The common spelling of a number, a minus sign and a few digits with or without a point, as a numeric word; or
     * {@link Numerics#NO_WORD} for any other. This is what keeps loading fast.
     */
    static long parsePlain(byte[] text, int offset, int length, boolean allowPoint) {
        int start = length > 0 && text[offset] == '-' ? offset + 1 : offset;
        int end = offset + length;
        if (end == start || end - start > DIGITS_THAT_FIT) {
            return Numerics.NO_WORD;
        }
        long digits = 0;
        int scale = 0;
        for (int i = start; i < end; i++) {
            byte c = text[i];
            if (Ascii.isDigit(c)) {
                digits = digits * 10 + (c - '0');
            } else if (c == '.' && allowPoint && scale == 0 && i < end - 1) {
                scale = end - 1 - i;
            } else {
                return Numerics.NO_WORD;
            }
        }
        return Numerics.pack(start == offset ? digits : -digits, scale);
    }
}
