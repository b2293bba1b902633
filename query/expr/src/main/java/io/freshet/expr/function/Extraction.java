package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.TimeUnit;
import io.freshet.expr.value.Times;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.EnumSet;
import java.util.OptionalDouble;
import java.util.Set;

/** {@code extract}, which gives a numeric, and {@code date_part}, which gives the same as a float, rounded as PostgreSQL's arithmetic on floats does. */
final class Extraction {
    private static final Set<TimeUnit> CLOCK_UNITS = EnumSet.range(TimeUnit.MICROSECOND, TimeUnit.HOUR);
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long SECONDS_PER_YEAR = 31_557_600;

    private static final double MILLION = 1e6;

    /** A field that PostgreSQL rounds more than once, or nothing for any other. */
    private interface Inexact {
        OptionalDouble of(TimeUnit unit, Arguments a);
    }

    private Extraction() {}

    static void define(Library library) {
        library.strict("extract(text, date) numeric", a -> {
            TimeUnit unit = unit(a);
            if (CLOCK_UNITS.contains(unit) || unit == TimeUnit.TIMEZONE) {
                throw unsupported(a);
            }
            return Times.isFinite(a.word(1)) ? Numerics.of(ofDate(unit, a.word(1)), 0) : ofInfinity(unit, a.word(1));
        });
        library.strict("date_part(text, date) float8", a -> toFloat(ofTimestamp(a, Times.timestamp(a.word(1), 0))));
        for (String type : TimeOperators.TIMESTAMPS) {
            defineBoth(library, type, a -> ofTimestamp(a, a.word(1)), Extraction::inexactOfTimestamp);
        }
        defineBoth(library, "time", Extraction::ofTime, (unit, a) -> inexactOfClock(unit, a.word(1)));
        defineBoth(library, "interval", Extraction::ofInterval, Extraction::inexactOfInterval);
    }

    private static void defineBoth(Library library, String type, Body.RowFunction extract, Inexact inexact) {
        library.strict("extract(text, " + type + ") numeric", extract);
        library.strict("date_part(text, " + type + ") float8", a -> toFloat(extract.apply(a)));
        library.strict("date_part@8(text, " + type + ") float8", a -> {
            OptionalDouble field = inexact.of(unit(a), a);
            return field.isPresent() ? Datum.ofDouble(field.getAsDouble()) : toFloat(extract.apply(a));
        });
    }

    private static OptionalDouble inexactOfTimestamp(TimeUnit unit, Arguments a) {
        long timestamp = a.word(1);
        if (!Times.isFinite(timestamp)) {
            return OptionalDouble.empty();
        }
        if (unit == TimeUnit.EPOCH) {
            boolean fits = timestamp < Long.MAX_VALUE + Times.UNIX_EPOCH;
            return OptionalDouble.of(
                    (fits ? (double) (timestamp - Times.UNIX_EPOCH) : (double) timestamp - (double) Times.UNIX_EPOCH)
                            / MILLION);
        }
        long local = TimeFunctions.toLocal(timestamp, a.zone());
        long time = Times.timeOf(local);
        return unit == TimeUnit.JULIAN
                ? OptionalDouble.of((double) ofDate(unit, Times.dayOf(local)) + inUnits(time, 1) / SECONDS_PER_DAY)
                : inexactOfClock(unit, time);
    }

    private static OptionalDouble inexactOfInterval(TimeUnit unit, Arguments a) {
        Interval span = a.interval(1);
        if (!span.isFinite()) {
            return OptionalDouble.empty();
        }
        long years = span.months() / 12;
        long months = span.months() % 12;
        return unit == TimeUnit.EPOCH
                ? OptionalDouble.of((double) span.micros() / MILLION
                        + (double) (years * SECONDS_PER_YEAR)
                        + (double) (months * Interval.DAYS_PER_MONTH * SECONDS_PER_DAY)
                        + (double) (span.days() * SECONDS_PER_DAY))
                : inexactOfClock(unit, span.micros());
    }

    private static OptionalDouble inexactOfClock(TimeUnit unit, long micros) {
        return switch (unit) {
            case MILLISECOND -> OptionalDouble.of(inUnits(micros % MICROS_PER_MINUTE, 1000));
            case SECOND -> OptionalDouble.of(inUnits(micros % MICROS_PER_MINUTE, 1));
            case EPOCH -> OptionalDouble.of((double) micros / MILLION);
            default -> OptionalDouble.empty();
        };
    }

    /** The whole seconds plus the rounded fraction. */
    private static double inUnits(long micros, int perSecond) {
        long whole = micros / Times.MICROS_PER_SECOND * perSecond;
        return (double) whole + (double) (micros % Times.MICROS_PER_SECOND) / (MILLION / perSecond);
    }

    private static Datum toFloat(Datum numeric) {
        return numeric.isNull() ? numeric : Datum.ofDouble(NumberConversions.toDouble(numeric));
    }

    static TimeUnit unit(Arguments a) {
        TimeUnit unit = TimeUnit.find(a.text(0));
        if (unit == null) {
            throw unrecognised(a);
        }
        return unit;
    }

    static SqlException unrecognised(Arguments a) {
        return Errors.invalidParameter("unit \"" + a.text(0) + "\" not recognized for type " + a.type(1));
    }

    static SqlException unsupported(Arguments a) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "unit \"" + a.text(0) + "\" not supported for type " + a.type(1));
    }

    private static Datum ofTimestamp(Arguments a, long timestamp) {
        TimeUnit unit = unit(a);
        if (!Times.isFinite(timestamp)) {
            return ofInfinity(unit, timestamp);
        }
        if (unit == TimeUnit.TIMEZONE && a.type(1).kind() != TypeKind.TIMESTAMPTZ) {
            throw unsupported(a);
        }
        long local = TimeFunctions.toLocal(timestamp, a.zone());
        long time = Times.timeOf(local);
        return switch (unit) {
            case TIMEZONE ->
                Numerics.of(ofOffset(Ascii.lower(a.text(0)), (local - timestamp) / Times.MICROS_PER_SECOND), 0);
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> ofClock(unit, time);
            case EPOCH ->
                Numerics.of(BigDecimal.valueOf(timestamp, 6).subtract(BigDecimal.valueOf(Times.UNIX_EPOCH, 6)));
            case JULIAN ->
                Numerics.of(Numerics.divide(BigDecimal.valueOf(time), BigDecimal.valueOf(MICROS_PER_DAY))
                        .add(BigDecimal.valueOf(ofDate(unit, Times.dayOf(local)))));
            default -> Numerics.of(ofDate(unit, Times.dayOf(local)), 0);
        };
    }

    private static long ofOffset(String field, long seconds) {
        return field.startsWith("timezone_h")
                ? seconds / 3600
                : field.startsWith("timezone_m") ? seconds / 60 % 60 : seconds;
    }

    /** Fields that only grow are infinite too; those that go round have no value. */
    private static Datum ofInfinity(TimeUnit unit, long sign) {
        return switch (unit) {
            case YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM, JULIAN, EPOCH -> Numerics.nonFinite((double) sign);
            default -> Datum.NULL;
        };
    }

    /** The field at the start of a day. */
    static long ofDate(TimeUnit unit, long days) {
        LocalDate date = Times.date(days);
        return switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR, TIMEZONE -> 0;
            case DAY -> date.getDayOfMonth();
            case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
            case MONTH -> date.getMonthValue();
            case QUARTER -> date.get(IsoFields.QUARTER_OF_YEAR);
            case YEAR -> skippingZero(date.getYear());
            case DECADE -> Math.floorDiv(date.getYear(), 10);
            case CENTURY -> skippingZero(Math.ceilDiv(date.getYear(), 100));
            case MILLENNIUM -> skippingZero(Math.ceilDiv(date.getYear(), 1000));
            case DOW -> date.getDayOfWeek().getValue() % 7;
            case ISODOW -> date.getDayOfWeek().getValue();
            case DOY -> date.getDayOfYear();
            case ISOYEAR -> skippingZero(date.get(IsoFields.WEEK_BASED_YEAR));
            case JULIAN -> days + Times.JULIAN_EPOCH;
            case EPOCH -> date.toEpochDay() * SECONDS_PER_DAY;
        };
    }

    private static int skippingZero(int ordinal) {
        return ordinal > 0 ? ordinal : ordinal - 1;
    }

    private static Datum ofClock(TimeUnit unit, long micros) {
        return switch (unit) {
            case MICROSECOND -> Numerics.of(micros % MICROS_PER_MINUTE, 0);
            case MILLISECOND -> Numerics.of(micros % MICROS_PER_MINUTE, 3);
            case SECOND -> Numerics.of(micros % MICROS_PER_MINUTE, 6);
            case MINUTE -> Numerics.of(micros / MICROS_PER_MINUTE % 60, 0);
            default -> Numerics.of(micros / MICROS_PER_HOUR, 0);
        };
    }

    private static Datum ofTime(Arguments a) {
        TimeUnit unit = unit(a);
        if (unit == TimeUnit.EPOCH) {
            return Numerics.of(a.word(1), 6);
        }
        if (!CLOCK_UNITS.contains(unit)) {
            throw unsupported(a);
        }
        return ofClock(unit, a.word(1));
    }

    private static Datum ofInterval(Arguments a) {
        TimeUnit unit = unit(a);
        Interval span = a.interval(1);
        int years = span.months() / 12;
        int months = span.months() % 12;
        Datum field = switch (unit) {
            case MICROSECOND, MILLISECOND, SECOND, MINUTE, HOUR -> ofClock(unit, span.micros());
            case DAY -> Numerics.of(span.days(), 0);
            case WEEK -> Numerics.of(span.days() / 7, 0);
            case MONTH -> Numerics.of(months, 0);
            case QUARTER -> Numerics.of(months / 3 + (span.months() < 0 ? -1 : 1), 0);
            case YEAR -> Numerics.of(years, 0);
            case DECADE -> Numerics.of(years / 10, 0);
            case CENTURY -> Numerics.of(years / 100, 0);
            case MILLENNIUM -> Numerics.of(years / 1000, 0);
            case EPOCH -> {
                long days = (long) months * Interval.DAYS_PER_MONTH + span.days();
                long seconds = years * SECONDS_PER_YEAR + days * SECONDS_PER_DAY;
                yield Numerics.of(BigDecimal.valueOf(span.micros(), 6).add(BigDecimal.valueOf(seconds)));
            }
            case DOW, ISODOW, DOY, ISOYEAR, JULIAN, TIMEZONE -> throw unsupported(a);
        };
        if (span.isFinite()) {
            return field;
        }
        return ofInfinity(unit == TimeUnit.HOUR || unit == TimeUnit.DAY ? TimeUnit.YEAR : unit, span.signum());
    }
}
