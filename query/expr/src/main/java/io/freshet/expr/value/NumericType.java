package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** {@code numeric}. {@link Numerics} has its encoding. */
record NumericType(SqlType type) implements ValueType {
    private static final String DIGITS = "\\d++(?:_\\d++)*+";
    private static final Pattern DECIMAL =
            Pattern.compile("[+-]?+(?:%1$s\\.?+(?:%1$s)?+|\\.%1$s)(?:[eE][+-]?+%1$s)?+".formatted(DIGITS));

    // The binary form is a count of base-10000 digits, the first one's weight, a sign, the scale, and the digits.
    private static final int BINARY_HEADER = 8;
    private static final int POSITIVE = 0;
    private static final int NEGATIVE = 0x4000;
    private static final int NAN = 0xC000;
    private static final int INFINITY = 0xD000;
    private static final int NEGATIVE_INFINITY = 0xF000;

    @Override
    public Datum parse(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return parse(utf8, 0, utf8.length);
    }

    @Override
    public Datum parse(byte[] utf8, int offset, int length) {
        long plain = Integers.parsePlain(utf8, offset, length, true);
        return fit(
                plain != Numerics.NO_WORD ? Datum.of(plain) : parseAnySpelling(Utf8.decode(utf8, offset, length)),
                false);
    }

    private static Datum parseAnySpelling(String text) {
        String number = Ascii.trim(text);
        if (DECIMAL.matcher(number).matches()) {
            if (number.length() > 2 * Numerics.MAX_WHOLE_DIGITS) {
                throw Numerics.overflow();
            }
            Numerics.charge(number.length());
            try {
                return Numerics.of(new BigDecimal(number.replace("_", "")));
            } catch (NumberFormatException _) {
                throw Numerics.overflow();
            }
        }
        BigInteger whole = Integers.parse(number);
        if (whole != null) {
            return Numerics.of(new BigDecimal(whole));
        }
        double special = FloatType.nonFinite(number);
        if (special == 0) {
            throw Errors.invalidSyntax("numeric", text);
        }
        return Numerics.nonFinite(special);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return type.hasModifier() ? Numerics.fit(value, type) : value;
    }

    @Override
    public String format(Datum value) {
        return Numerics.isFinite(value)
                ? Numerics.decimal(value).toPlainString()
                : Double.toString(Numerics.magnitudeClass(value));
    }

    @Override
    public Datum receive(byte[] binary) {
        ByteBuffer in = ByteBuffer.wrap(binary);
        if (binary.length < BINARY_HEADER || binary.length != BINARY_HEADER + 2 * in.getChar()) {
            throw Errors.invalidBinary("numeric");
        }
        int weight = in.getShort();
        int sign = in.getChar();
        int scale = in.getChar();
        Datum value = switch (sign) {
            case NAN -> Numerics.NAN;
            case INFINITY -> Numerics.INFINITY;
            case NEGATIVE_INFINITY -> Numerics.NEGATIVE_INFINITY;
            case POSITIVE -> Numerics.of(receiveDigits(in, weight, scale));
            case NEGATIVE -> Numerics.of(receiveDigits(in, weight, scale).negate());
            default -> throw Errors.invalidBinary("numeric");
        };
        return fit(value, false);
    }

    private static BigDecimal receiveDigits(ByteBuffer in, int weight, int scale) {
        int count = in.remaining() / 2;
        StringBuilder digits = new StringBuilder("0");
        while (in.hasRemaining()) {
            int group = in.getChar();
            if (group > 9999) {
                throw Errors.invalidBinary("numeric");
            }
            digits.append(Ascii.padded(group, 4));
        }
        if (scale > Numerics.MAX_SCALE) {
            throw Errors.invalidBinary("numeric");
        }
        return new BigDecimal(digits.toString())
                .scaleByPowerOfTen(4 * (weight + 1 - count))
                .setScale(scale, RoundingMode.DOWN);
    }

    @Override
    public byte[] send(Datum value) {
        if (!Numerics.isFinite(value)) {
            // PostgreSQL's infinities carry a scale of 32, a leftover of its storage format.
            int infinity = value.equals(Numerics.INFINITY) ? INFINITY : NEGATIVE_INFINITY;
            return value.equals(Numerics.NAN) ? encode(0, NAN, 0, 0, "") : encode(0, infinity, 32, 0, "");
        }
        BigDecimal decimal = Numerics.decimal(value);
        int weight = Numerics.weight(decimal);
        int count = decimal.signum() == 0
                ? 0
                : weight + 1 + Math.ceilDiv(decimal.stripTrailingZeros().scale(), 4);
        String digits = decimal.abs()
                .movePointRight(4 * (count - weight - 1))
                .toBigInteger()
                .toString();
        return encode(weight, decimal.signum() < 0 ? NEGATIVE : POSITIVE, decimal.scale(), count, digits);
    }

    /** Writes the decimal digits as {@code count} groups of four, of which the first may be short. */
    private static byte[] encode(int weight, int sign, int scale, int count, String digits) {
        ByteBuffer out = ByteBuffer.allocate(BINARY_HEADER + 2 * count);
        out.putShort((short) count)
                .putShort((short) weight)
                .putShort((short) sign)
                .putShort((short) scale);
        for (int end = digits.length() - 4 * (count - 1); out.hasRemaining(); end += 4) {
            out.putShort((short) Integer.parseInt(digits, Math.max(0, end - 4), end, 10));
        }
        return out.array();
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        if (Numerics.isFinite(value)) {
            out.append(format(value));
        } else {
            JsonText.appendString(format(value), out);
        }
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        if (value instanceof Datum.Word(long word)) {
            long digits = Numerics.unscaled(word);
            SortKeys.appendDecimal(Long.signum(digits), Long.toString(Math.abs(digits)), Numerics.scale(word), out);
        } else if (Numerics.isFinite(value)) {
            SortKeys.appendDecimal(Numerics.decimal(value), out);
        } else {
            // Finite keys start with 1, 2 or 3, and the byte of a non-finite value is -1, 1 or 2.
            out.add((byte) (2 + 2 * value.bytes()[0]));
        }
    }

    @Override
    public Datum key(Datum value) {
        if (value instanceof Datum.Word(long word)) {
            return Datum.of(Numerics.trimWord(word));
        }
        return Numerics.isFinite(value) ? Numerics.of(Numerics.decimal(value).stripTrailingZeros()) : value;
    }
}
