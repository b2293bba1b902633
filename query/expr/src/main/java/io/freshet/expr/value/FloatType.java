package io.freshet.expr.value;

import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/** {@code real} and {@code double precision}. NaN equals itself and is above everything; the two zeros are equal. */
record FloatType(boolean single) implements ValueType {
    private static final Pattern DECIMAL = Pattern.compile("[+-]?+(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?+\\d++)?+");
    private static final Pattern ZERO = Pattern.compile("[+-]?+[0.]++([eE].*)?+");

    static int compareWords(long left, long right) {
        // Adding zero turns -0 into 0.
        return Double.compare(Double.longBitsToDouble(left) + 0.0, Double.longBitsToDouble(right) + 0.0);
    }

    /** NaN or an infinity in any of its spellings, or else zero. */
    static double nonFinite(String text) {
        return switch (Ascii.lower(text)) {
            case "nan" -> Double.NaN;
            case "inf", "+inf", "infinity", "+infinity" -> Double.POSITIVE_INFINITY;
            case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
            default -> 0;
        };
    }

    @Override
    public Datum parse(String text) {
        String number = Ascii.trim(text);
        if (!DECIMAL.matcher(number).matches()) {
            double special = nonFinite(number);
            if (special == 0) {
                throw Errors.invalidSyntax(name(), text);
            }
            return Datum.ofDouble(special);
        }
        double value = single ? Float.parseFloat(number) : Double.parseDouble(number);
        if (Double.isInfinite(value) || (value == 0 && !ZERO.matcher(number).matches())) {
            throw Errors.outOfRange("\"" + text + "\" is out of range for type " + name());
        }
        return Datum.ofDouble(value);
    }

    @Override
    public String format(Datum datum) {
        double value = Double.longBitsToDouble(datum.word());
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        String sign = datum.word() < 0 ? "-" : "";
        BigDecimal digits = shortest(Math.abs(value));
        int exponent = digits.precision() - digits.scale() - 1;
        if (exponent >= -4 && exponent < (single ? 6 : 15)) {
            return sign + digits.toPlainString();
        }
        return sign
                + digits.movePointLeft(exponent).stripTrailingZeros().toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /**
     * The fewest digits that lie strictly nearer to this float than to its neighbours. Java's differ in two corners: it
     * accepts digits exactly halfway, as only large whole numbers can be, and it gives the tiniest floats two digits.
     */
    private BigDecimal shortest(double value) {
        double ulp = single ? Math.ulp((float) value) : Math.ulp(value);
        boolean subnormal = value != 0 && value < (single ? Float.MIN_NORMAL : Double.MIN_NORMAL);
        if (ulp < 2 && !subnormal) {
            return new BigDecimal(single ? Float.toString((float) value) : Double.toString(value)).stripTrailingZeros();
        }
        BigDecimal exact = new BigDecimal(value);
        BigDecimal below = exact.subtract(new BigDecimal(single ? Math.nextDown((float) value) : Math.nextDown(value)));
        for (int precision = 1; ; precision++) {
            BigDecimal rounded = exact.round(new MathContext(precision));
            BigDecimal error = rounded.subtract(exact).multiply(BigDecimal.TWO);
            if (error.abs().compareTo(error.signum() < 0 ? below : new BigDecimal(ulp)) < 0) {
                return rounded.stripTrailingZeros();
            }
        }
    }

    @Override
    public Datum receive(byte[] binary) {
        ByteBuffer in = Binary.exactly(binary, single ? Float.BYTES : Double.BYTES, name());
        return Datum.ofDouble(single ? in.getFloat() : in.getDouble());
    }

    @Override
    public byte[] send(Datum value) {
        return single
                ? Binary.integer(Float.floatToIntBits((float) Double.longBitsToDouble(value.word())), Float.BYTES)
                : Binary.integer(value.word(), Double.BYTES);
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        if (Double.isFinite(Double.longBitsToDouble(value.word()))) {
            out.append(format(value));
        } else {
            JsonText.appendString(format(value), out);
        }
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        long bits = key(value).word();
        SortKeys.appendLong(bits < 0 ? bits ^ Long.MAX_VALUE : bits, out);
    }

    @Override
    public Datum key(Datum value) {
        return Datum.ofDouble(Double.longBitsToDouble(value.word()) + 0.0);
    }

    private String name() {
        return single ? "real" : "double precision";
    }
}
