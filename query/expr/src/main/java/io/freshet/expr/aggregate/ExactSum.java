package io.freshet.expr.aggregate;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.function.Supplier;

/**
 * The state of {@code sum} and {@code avg} over any summable type, with retraction. It knows what PostgreSQL's result
 * depends on: the largest scale still present, and any NaN or infinity. Keep one as scratch space, and each group's
 * state in its row: {@link #clear}, {@link #addState}, {@link #add}..., {@link #writeState}.
 *
 * <p>Values are totalled as integers in buckets: numerics by scale, floats by binary exponent, and intervals by field.
 * So a sum of floats is exact too, and is rounded once, when it is read.
 */
public final class ExactSum {
    // These keys are above every scale and exponent.
    private static final int NAN = Integer.MAX_VALUE;
    private static final int INFINITY = NAN - 1;
    private static final int NEGATIVE_INFINITY = NAN - 2;
    private static final int NEGATIVE_ZERO = NAN - 3;

    private static final int MONTHS = 0;
    private static final int DAYS = 1;
    private static final int MICROS = 2;
    private static final int FRACTION_BITS = 52;

    /** Enough digits that rounding to them, and then to a double, is as good as rounding once. */
    static final MathContext BEFORE_FLOAT = new MathContext(60);

    private final TypeKind kind;
    private final Buckets buckets = new Buckets();
    private final RowBuilder state = new RowBuilder();

    public ExactSum(SqlType argumentType) {
        this.kind = argumentType.kind();
    }

    public void clear() {
        buckets.clear();
    }

    /** Adds a value {@code times} times, which is negative to retract. NULL is skipped; an ERROR must not be passed. */
    public void add(Vector values, int row, long times) {
        if (values.tag(row) == RowFormat.WORD) {
            addWord(values.word(row), times);
        } else {
            add(Datum.of(values, row), times);
        }
    }

    public void add(Datum value, long times) {
        if (value instanceof Datum.Word(long word)) {
            addWord(word, times);
        } else if (!value.isNull()) {
            addBytes(value, times);
        }
    }

    private void addBytes(Datum value, long times) {
        if (kind == TypeKind.INTERVAL) {
            addInterval(Interval.of(value), times);
        } else if (Numerics.isFinite(value)) {
            BigDecimal decimal = Numerics.decimal(value);
            buckets.add(decimal.scale(), 1, decimal.unscaledValue(), times);
        } else {
            addNonFinite(Numerics.magnitudeClass(value), times);
        }
    }

    /** Adds the exact square of a number, for {@link Variance}. */
    public void addSquare(Datum value, long times) {
        ExactSum one = new ExactSum(SqlType.of(kind));
        one.add(value, 1);
        if (!one.isEmpty()) {
            int key = one.buckets.key(0);
            buckets.add(
                    key < NEGATIVE_ZERO ? 2 * key : key, 1, one.buckets.total(0).pow(2), times);
        }
    }

    private void addWord(long word, long times) {
        if (kind == TypeKind.NUMERIC) {
            buckets.add(Numerics.scale(word), 1, Numerics.unscaled(word), times);
        } else if (kind.isFloat()) {
            addFloat(Double.longBitsToDouble(word), times);
        } else {
            buckets.add(0, 1, word, times);
        }
    }

    private void addFloat(double value, long times) {
        if (!Double.isFinite(value)) {
            addNonFinite(value, times);
        } else if (value == 0) {
            buckets.add(1 / value < 0 ? NEGATIVE_ZERO : 0, 1, 0, times);
        } else {
            int exponent = Math.getExponent(value) - FRACTION_BITS;
            buckets.add(exponent, 1, (long) Math.scalb(value, -exponent), times);
        }
    }

    private void addInterval(Interval span, long times) {
        if (span.isFinite()) {
            buckets.add(MONTHS, 1, span.months(), times);
            buckets.add(DAYS, 0, span.days(), times);
            buckets.add(MICROS, 0, span.micros(), times);
        } else {
            addNonFinite(span.signum(), times);
        }
    }

    private void addNonFinite(double sign, long times) {
        buckets.add(Double.isNaN(sign) ? NAN : sign > 0 ? INFINITY : NEGATIVE_INFINITY, 1, 0, times);
    }

    /** Adds, {@code times} times, the state whose bytes {@link #writeState} put at {@code offset}. */
    public void addState(byte[] bytes, int offset, int length, long times) {
        buckets.addWritten(bytes, offset, length, times);
    }

    /** Appends the state as one BYTES value. The same values give the same bytes, and no values give none. */
    public void writeState(RowBuilder row) {
        buckets.write(state.clear());
        row.addBytes(state.data(), 0, state.length());
    }

    /** Whether everything that was added has been retracted. */
    public boolean isEmpty() {
        return buckets.compact() == 0;
    }

    /** The number of values that are not NULL. */
    public long count() {
        long count = 0;
        for (int i = 0, size = buckets.compact(); i < size; i++) {
            count += buckets.count(i);
        }
        return count;
    }

    /** The sum, in its signature's type: NULL for no values, a {@link Datum.Failure} on overflow. */
    public Datum sum() {
        return result(() -> switch (kind) {
            case INT2, INT4 -> Datum.of(Integers.checked(decimal().toBigInteger(), TypeKind.INT8));
            case FLOAT4, FLOAT8 -> floatSum();
            case INTERVAL -> interval().toDatum();
            default -> isFinite() ? Numerics.of(decimal()) : Numerics.nonFinite(nonFinite());
        });
    }

    /** The mean, in its signature's type: NULL for no values, a {@link Datum.Failure} on overflow. */
    public Datum average() {
        BigDecimal count = BigDecimal.valueOf(count());
        return result(() -> switch (kind) {
            case FLOAT4, FLOAT8 ->
                isFinite()
                        ? finiteFloat(decimal().divide(count, BEFORE_FLOAT).doubleValue())
                        : Datum.ofDouble(nonFinite());
            case INTERVAL -> interval().dividedBy(count.doubleValue()).toDatum();
            default -> isFinite() ? Numerics.of(Numerics.divide(decimal(), count)) : Numerics.nonFinite(nonFinite());
        });
    }

    Datum result(Supplier<Datum> ofSomeValues) {
        try {
            return count() == 0 ? Datum.NULL : ofSomeValues.get();
        } catch (SqlException e) {
            return new Datum.Failure(e.error());
        }
    }

    private Datum floatSum() {
        if (!isFinite()) {
            return Datum.ofDouble(nonFinite());
        }
        if (buckets.key(0) == NEGATIVE_ZERO) {
            return Datum.ofDouble(-0.0);
        }
        return finiteFloat(
                kind == TypeKind.FLOAT4 ? decimal().floatValue() : decimal().doubleValue());
    }

    static Datum finiteFloat(double value) {
        if (Double.isInfinite(value)) {
            throw Errors.outOfRange("value out of range: overflow");
        }
        return Datum.ofDouble(value);
    }

    boolean isFloat() {
        return kind.isFloat();
    }

    boolean isFinite() {
        return nonFinite() == 0;
    }

    /** The sum of the values that aren't finite, or zero. */
    private double nonFinite() {
        double sum = 0;
        for (int i = 0, size = buckets.compact(); i < size; i++) {
            sum += switch (buckets.key(i)) {
                case NAN -> Double.NaN;
                case INFINITY -> Double.POSITIVE_INFINITY;
                case NEGATIVE_INFINITY -> Double.NEGATIVE_INFINITY;
                default -> 0;
            };
        }
        return sum;
    }

    /** The sum of the finite numbers. */
    BigDecimal decimal() {
        BigDecimal sum = BigDecimal.ZERO;
        for (int i = 0, size = buckets.compact(); i < size && buckets.key(i) < NEGATIVE_ZERO; i++) {
            BigInteger total = buckets.total(i);
            int key = buckets.key(i);
            if (!kind.isFloat()) {
                sum = sum.add(new BigDecimal(total, key));
            } else if (key >= 0) {
                sum = sum.add(new BigDecimal(total.shiftLeft(key)));
            } else {
                // 2^-n is 5^n / 10^n.
                sum = sum.add(
                        new BigDecimal(total.multiply(BigInteger.valueOf(5).pow(-key)), -key));
            }
        }
        return sum;
    }

    private Interval interval() {
        if (Double.isNaN(nonFinite())) {
            throw Interval.outOfRange();
        }
        if (!isFinite()) {
            return Interval.infinity(nonFinite() > 0 ? 1 : -1);
        }
        long[] fields = new long[MICROS + 1];
        for (int i = 0, size = buckets.compact(); i < size; i++) {
            if (buckets.total(i).bitLength() >= Long.SIZE) {
                throw Interval.outOfRange();
            }
            fields[buckets.key(i)] = buckets.total(i).longValue();
        }
        return Interval.of(fields[MONTHS], fields[DAYS], fields[MICROS]);
    }
}
