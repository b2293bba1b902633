package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;

/**
 * The encoding of {@code numeric}. A value is its unscaled digits and its scale, which is never negative. It is a WORD
 * whenever the digits fit 59 bits and the scale 5, so each (digits, scale) has one encoding. Otherwise it is BYTES: two
 * of scale and then the digits in two's complement, or a single byte for NaN and the infinities.
 */
public final class Numerics {
    public static final Datum NAN = Datum.of(new byte[] {2});
    public static final Datum INFINITY = Datum.of(new byte[] {1});
    public static final Datum NEGATIVE_INFINITY = Datum.of(new byte[] {-1});

    /** What word arithmetic gives when the result needs BYTES. It is no value's word. */
    public static final long NO_WORD = Long.MIN_VALUE;

    /** How many digits of a double can be trusted. */
    public static final int FLOAT8_DIGITS = 15;

    public static final int MAX_SCALE = 16_383;
    public static final int MAX_WHOLE_DIGITS = 131_072;

    private static final int SCALE_BITS = 5;
    private static final int MAX_WORD_SCALE = (1 << SCALE_BITS) - 1;
    private static final long WORD_DIGITS_LIMIT = 1L << (Long.SIZE - 1 - SCALE_BITS);
    private static final int MAX_LONG_DIGITS = 18;
    private static final int LONG_NUMBER_DIGITS = 100;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, n -> n * 10).limit(MAX_LONG_DIGITS + 1).toArray();

    private Numerics() {}

    public static long unscaled(long word) {
        return word >> SCALE_BITS;
    }

    public static int scale(long word) {
        return (int) word & MAX_WORD_SCALE;
    }

    /** The word for {@code unscaled} / 10^{@code scale}, or {@link #NO_WORD}. */
    public static long pack(long unscaled, int scale) {
        boolean fits = unscaled > -WORD_DIGITS_LIMIT && unscaled < WORD_DIGITS_LIMIT && scale <= MAX_WORD_SCALE;
        return fits ? unscaled << SCALE_BITS | scale : NO_WORD;
    }

    public static Datum of(long unscaled, int scale) {
        long word = pack(unscaled, scale);
        return word != NO_WORD ? Datum.of(word) : of(BigDecimal.valueOf(unscaled, scale));
    }

    /** The value, at its own scale; 22003 if it has more digits than the type holds. */
    public static Datum of(BigDecimal value) {
        if (charged(value).scale() > MAX_SCALE
                || (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_WHOLE_DIGITS)) {
            throw overflow();
        }
        BigDecimal scaled = value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
        BigInteger digits = scaled.unscaledValue();
        long word = digits.bitLength() < Long.SIZE ? pack(digits.longValue(), scaled.scale()) : NO_WORD;
        if (word != NO_WORD) {
            return Datum.of(word);
        }
        byte[] bytes = digits.toByteArray();
        return Datum.of(ByteBuffer.allocate(Short.BYTES + bytes.length)
                .putShort((short) scaled.scale())
                .put(bytes)
                .array());
    }

    /** Keeps only this many digits. */
    public static Datum ofFloat(double value, int digits) {
        return Double.isFinite(value)
                ? of(new BigDecimal(value, new MathContext(digits, RoundingMode.HALF_EVEN)).stripTrailingZeros())
                : nonFinite(value);
    }

    public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        BigDecimal product = left.multiply(right);
        return product.setScale(Math.min(product.scale(), MAX_SCALE), RoundingMode.HALF_UP);
    }

    public static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Errors.divisionByZero();
        }
        return dividend.divide(divisor, 0, RoundingMode.DOWN);
    }

    public static BigDecimal remainder(BigDecimal dividend, BigDecimal divisor) {
        return dividend.subtract(quotient(dividend, divisor).multiply(divisor));
    }

    public static SqlException overflow() {
        return Errors.outOfRange("value overflows numeric format");
    }

    public static boolean isFinite(Datum value) {
        return value instanceof Datum.Word || value.bytes().length > 1;
    }

    /** A finite value. */
    public static BigDecimal decimal(Datum value) {
        if (value instanceof Datum.Word(long word)) {
            return BigDecimal.valueOf(unscaled(word), scale(word));
        }
        byte[] bytes = value.bytes();
        BigInteger digits = new BigInteger(bytes, Short.BYTES, bytes.length - Short.BYTES);
        return charged(new BigDecimal(digits, ByteBuffer.wrap(bytes).getShort()));
    }

    /** The value, after the effort of one operation on it has been counted. */
    public static BigDecimal charged(BigDecimal value) {
        charge(value.unscaledValue().bitLength() / 3 + Math.abs((long) value.scale()));
        return value;
    }

    /** Multiplying, dividing, reading and writing a long number take up to the square of its length. */
    public static void charge(long digits) {
        long counted = Math.min(digits, MAX_WHOLE_DIGITS);
        if (counted >= LONG_NUMBER_DIGITS) {
            Effort.spend(counted * counted / 8);
        }
    }

    /** NaN or an infinity as the same double, and a finite value as its sign: all that decides a non-finite result. */
    public static double magnitudeClass(Datum value) {
        if (isFinite(value)) {
            return decimal(value).signum();
        }
        return value.equals(NAN) ? Double.NaN : value.bytes()[0] * Double.POSITIVE_INFINITY;
    }

    /** NaN or an infinity. */
    public static Datum nonFinite(double value) {
        if (Double.isNaN(value)) {
            return NAN;
        }
        return value > 0 ? INFINITY : NEGATIVE_INFINITY;
    }

    /** The word at another scale, rounded half away from zero, or {@link #NO_WORD}. */
    public static long rescale(long word, int scale) {
        int shift = scale - scale(word);
        if (shift == 0) {
            return word;
        }
        if (scale < 0 || Math.abs(shift) > MAX_LONG_DIGITS) {
            return NO_WORD;
        }
        long factor = POWERS_OF_TEN[Math.abs(shift)];
        long digits = unscaled(word);
        return shift > 0
                ? packProduct(digits, factor, scale)
                : pack((digits + Long.signum(digits) * (factor / 2)) / factor, scale);
    }

    /** The sum, or {@link #NO_WORD}. */
    public static long addWords(long left, long right) {
        int scale = Math.max(scale(left), scale(right));
        long a = rescale(left, scale);
        long b = rescale(right, scale);
        return a == NO_WORD || b == NO_WORD ? NO_WORD : pack(unscaled(a) + unscaled(b), scale);
    }

    public static long negateWord(long word) {
        return pack(-unscaled(word), scale(word));
    }

    /** The product, or {@link #NO_WORD}. */
    public static long multiplyWords(long left, long right) {
        return packProduct(unscaled(left), unscaled(right), scale(left) + scale(right));
    }

    private static long packProduct(long a, long b, int scale) {
        long product = a * b;
        return Math.multiplyHigh(a, b) == product >> (Long.SIZE - 1) ? pack(product, scale) : NO_WORD;
    }

    public static int compareWords(long left, long right) {
        int scale = Math.max(scale(left), scale(right));
        long a = rescale(left, scale);
        long b = rescale(right, scale);
        if (a != NO_WORD && b != NO_WORD) {
            return Long.compare(a, b);
        }
        return decimal(Datum.of(left)).compareTo(decimal(Datum.of(right)));
    }

    /** The word without trailing zeros after the point. */
    public static long trimWord(long word) {
        long digits = unscaled(word);
        int scale = scale(word);
        while (scale > 0 && digits % 10 == 0) {
            digits /= 10;
            scale--;
        }
        return pack(digits, scale);
    }

    /** The word as {@code numeric(precision, scale)} holds it, or {@link #NO_WORD} if that takes {@link #fit}. */
    public static long fitWord(long word, int precision, int scale) {
        long rounded = rescale(word, scale);
        boolean fits = precision > MAX_LONG_DIGITS || Math.abs(unscaled(rounded)) < POWERS_OF_TEN[precision];
        return fits ? rounded : NO_WORD;
    }

    /** Rounds to the scale of a {@code numeric(p, s)}, and checks its precision. */
    static Datum fit(Datum value, SqlType type) {
        long word = value instanceof Datum.Word(long given)
                ? fitWord(given, type.numericPrecision(), type.numericScale())
                : NO_WORD;
        if (word != NO_WORD) {
            return Datum.of(word);
        }
        if (value.equals(NAN)) {
            return value;
        }
        if (isFinite(value)) {
            BigDecimal rounded = decimal(value).setScale(type.numericScale(), RoundingMode.HALF_UP);
            if (rounded.precision() <= type.numericPrecision()) {
                return of(rounded);
            }
        }
        throw Errors.outOfRange("numeric field overflow");
    }

    /**
     * The quotient at PostgreSQL's scale: about 16 significant digits, judged from the operands' leading base-10000
     * digits, and no less than either operand's scale.
     */
    public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Errors.divisionByZero();
        }
        int weight = weight(dividend) - weight(divisor) - (leadingGroup(dividend) <= leadingGroup(divisor) ? 1 : 0);
        return dividend.divide(divisor, resultScale(4 * weight, dividend, divisor), RoundingMode.HALF_UP);
    }

    /** The square root, rounded to the scale. */
    public static BigDecimal sqrt(BigDecimal value, int scale) {
        BigInteger digits = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
        return new BigDecimal(digits, scale + 1).setScale(scale, RoundingMode.HALF_UP);
    }

    /** The scale of an inexact result whose first digit is near 10^{@code exponent}. */
    public static int resultScale(int exponent, BigDecimal operand, BigDecimal otherOperand) {
        return Math.clamp(Math.max(16 - exponent, Math.max(operand.scale(), otherOperand.scale())), 0, 1000);
    }

    /** The power of 10000 of the leading base-10000 digit. */
    public static int weight(BigDecimal value) {
        return value.signum() == 0 ? 0 : Math.floorDiv(value.precision() - value.scale() - 1, 4);
    }

    private static int leadingGroup(BigDecimal value) {
        return value.abs().movePointLeft(4 * weight(value)).intValue();
    }
}
