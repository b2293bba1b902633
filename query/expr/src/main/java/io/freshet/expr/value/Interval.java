package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A span of months, days and microseconds, which are kept apart because their lengths vary. For order and equality a
 * month is 30 days and a day 24 hours. The two values with every field at its extreme are the infinities.
 */
public record Interval(int months, int days, long micros) {
    public static final Interval INFINITY = new Interval(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
    public static final Interval NEGATIVE_INFINITY = new Interval(Integer.MIN_VALUE, Integer.MIN_VALUE, Long.MIN_VALUE);
    public static final int DAYS_PER_MONTH = 30;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int DAYS_AT = Long.BYTES;
    private static final int MONTHS_AT = DAYS_AT + Integer.BYTES;

    /** A finite interval; 22008 if the fields don't make one. */
    public static Interval of(long months, long days, long micros) {
        Interval interval = new Interval((int) months, (int) days, micros);
        if (interval.months != months || interval.days != days || !interval.isFinite()) {
            throw outOfRange();
        }
        return interval;
    }

    public static Interval of(Datum value) {
        return at(value.bytes(), 0);
    }

    /** The interval whose bytes start at {@code offset}. */
    public static Interval at(byte[] bytes, int offset) {
        return new Interval((int) INTS.get(bytes, offset + MONTHS_AT), (int) INTS.get(bytes, offset + DAYS_AT), (long)
                LONGS.get(bytes, offset));
    }

    public static Interval infinity(int sign) {
        return sign > 0 ? INFINITY : NEGATIVE_INFINITY;
    }

    public static SqlException outOfRange() {
        return Errors.datetimeOverflow("interval out of range");
    }

    public Datum toDatum() {
        byte[] bytes = new byte[TypeKind.INTERVAL.length()];
        LONGS.set(bytes, 0, micros);
        INTS.set(bytes, DAYS_AT, days);
        INTS.set(bytes, MONTHS_AT, months);
        return Datum.of(bytes);
    }

    public boolean isFinite() {
        return !equals(INFINITY) && !equals(NEGATIVE_INFINITY);
    }

    /** The whole days of the span, rounded down. What is left is {@code Times.timeOf(micros)}. */
    public long spanDays() {
        return (long) months * DAYS_PER_MONTH + days + Math.floorDiv(micros, MICROS_PER_DAY);
    }

    public int signum() {
        return spanDays() != 0 ? Long.signum(spanDays()) : Long.signum(Times.timeOf(micros));
    }

    public Interval negate() {
        return new Interval(0, 0, 0).minus(this);
    }

    public Interval plus(Interval other) {
        return combine(other, 1);
    }

    public Interval minus(Interval other) {
        return combine(other, -1);
    }

    private Interval combine(Interval other, int sign) {
        if (!other.isFinite()) {
            Interval result = infinity(sign * other.signum());
            if (!isFinite() && !equals(result)) {
                throw outOfRange();
            }
            return result;
        }
        if (!isFinite()) {
            return this;
        }
        try {
            long sum = sign > 0 ? Math.addExact(micros, other.micros) : Math.subtractExact(micros, other.micros);
            return of(months + (long) sign * other.months, days + (long) sign * other.days, sum);
        } catch (ArithmeticException _) {
            throw outOfRange();
        }
    }

    public Interval times(double factor) {
        if (Double.isNaN(factor)
                || ((!isFinite() || Double.isInfinite(factor)) && signum() * Math.signum(factor) == 0)) {
            throw outOfRange();
        }
        if (!isFinite() || Double.isInfinite(factor)) {
            return infinity(signum() * (int) Math.signum(factor));
        }
        if (months == 0 && days == 0 && Math.abs((double) micros * factor) < 0x1p62) {
            return new Interval(0, 0, (long) Math.rint((double) micros * factor));
        }
        return ofFractions(months * factor, days * factor, (double) micros * factor);
    }

    public Interval dividedBy(double divisor) {
        if (divisor == 0) {
            throw Errors.divisionByZero();
        }
        if (Double.isNaN(divisor) || (!isFinite() && Double.isInfinite(divisor))) {
            throw outOfRange();
        }
        if (!isFinite()) {
            return infinity(signum() * (int) Math.signum(divisor));
        }
        return ofFractions(months / divisor, days / divisor, (double) micros / divisor);
    }

    /** Fractions of months spill into days, and of days into time, each rounded to six places as PostgreSQL does. */
    private static Interval ofFractions(double months, double days, double micros) {
        double spilledDays = toSixPlaces(months % 1 * DAYS_PER_MONTH);
        double spilledSeconds = toSixPlaces((days % 1 + spilledDays - (long) spilledDays) * 86_400);
        long carriedDays = (long) (spilledSeconds / 86_400);
        double time = Math.rint(micros + (spilledSeconds - (double) carriedDays * 86_400) * MICROS_PER_SECOND);
        if (!(time >= -0x1p63 && time < 0x1p63) || (long) days != (int) days) {
            throw outOfRange();
        }
        return of((long) months, (long) days + carriedDays + (long) spilledDays, (long) time);
    }

    private static double toSixPlaces(double value) {
        return Math.rint(value * 1e6) / 1e6;
    }
}
