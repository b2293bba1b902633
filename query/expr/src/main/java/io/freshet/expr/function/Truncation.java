package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.TimeUnit;
import io.freshet.expr.value.TimeZones;
import io.freshet.expr.value.Times;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.IsoFields;

/** {@code date_trunc} and {@code date_bin}. */
final class Truncation {
    private Truncation() {}

    static void define(Library library) {
        library.strict("date_trunc(text, #) #", TimeOperators.TIMESTAMPS, a -> Datum.of(truncateInZone(a, a.zone())));
        library.strict(
                "date_trunc(text, timestamptz, text) timestamptz",
                a -> Datum.of(truncateInZone(a, TimeFunctions.calendar(a, 2))));
        library.strict(
                "date_trunc(text, interval) interval", a -> truncateInterval(a).toDatum());
        library.strict(
                "date_bin(interval, #, #) #",
                TimeOperators.TIMESTAMPS,
                a -> Datum.of(bin(a.interval(0), a.word(1), a.word(2))));
    }

    private static TimeUnit unit(Arguments a) {
        TimeUnit unit = Extraction.unit(a);
        return switch (unit) {
            case DOW, ISODOW, DOY, ISOYEAR, JULIAN, EPOCH -> throw Extraction.unrecognised(a);
            case TIMEZONE -> throw Extraction.unsupported(a);
            default -> unit;
        };
    }

    /** The length of a unit that is shorter than a day; a day for the rest. */
    private static long micros(TimeUnit unit) {
        return switch (unit) {
            case MICROSECOND -> 1;
            case MILLISECOND -> 1000;
            case SECOND -> MICROS_PER_SECOND;
            case MINUTE -> MICROS_PER_MINUTE;
            case HOUR -> MICROS_PER_HOUR;
            default -> MICROS_PER_DAY;
        };
    }

    private static long truncate(TimeUnit unit, long timestamp) {
        if (!Times.isFinite(timestamp)) {
            return timestamp;
        }
        LocalDate date = Times.date(Times.dayOf(timestamp));
        int year = date.getYear();
        LocalDate start = switch (unit) {
            case WEEK -> date.with(DayOfWeek.MONDAY);
            case MONTH -> date.withDayOfMonth(1);
            case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
            case YEAR -> date.withDayOfYear(1);
            case DECADE -> LocalDate.ofYearDay(year - Math.floorMod(year, 10), 1);
            case CENTURY -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 100), 1);
            case MILLENNIUM -> LocalDate.ofYearDay(year - Math.floorMod(year - 1, 1000), 1);
            default -> date;
        };
        return Times.timestamp(Times.days(start), Times.timeOf(timestamp) / micros(unit) * micros(unit));
    }

    /** Within a day the zone's offset is kept, so that an hour that the clocks repeat stays two hours. */
    private static long truncateInZone(Arguments a, ZoneId zone) {
        TimeUnit unit = unit(a);
        long local = truncate(unit, TimeFunctions.toLocal(a.word(1), zone));
        return micros(unit) < MICROS_PER_DAY && !zone.equals(ZoneOffset.UTC)
                ? Times.plusMicros(local, -TimeZones.offsetAtInstant(zone, a.word(1)))
                : TimeFunctions.toInstant(local, zone);
    }

    private static Interval truncateInterval(Arguments a) {
        TimeUnit unit = unit(a);
        Interval span = a.interval(1);
        Interval truncated = switch (unit) {
            case WEEK -> throw Extraction.unsupported(a);
            case DAY -> new Interval(span.months(), span.days(), 0);
            case MONTH -> wholeMonths(span, 1);
            case QUARTER -> wholeMonths(span, 3);
            case YEAR -> wholeMonths(span, 12);
            case DECADE -> wholeMonths(span, 120);
            case CENTURY -> wholeMonths(span, 1200);
            case MILLENNIUM -> wholeMonths(span, 12_000);
            default -> new Interval(span.months(), span.days(), span.micros() / micros(unit) * micros(unit));
        };
        return span.isFinite() ? truncated : span;
    }

    private static Interval wholeMonths(Interval span, int multiple) {
        return new Interval(span.months() / multiple * multiple, 0, 0);
    }

    private static long bin(Interval stride, long timestamp, long origin) {
        if (!Times.isFinite(timestamp)) {
            return timestamp;
        }
        if (!Times.isFinite(origin) || !stride.isFinite()) {
            throw Errors.datetimeOverflow("the origin and the stride must be finite");
        }
        if (stride.months() != 0) {
            throw SqlException.unsupported("binning into intervals of months or years");
        }
        try {
            long width = Math.addExact(Math.multiplyExact(MICROS_PER_DAY, stride.days()), stride.micros());
            if (width <= 0) {
                throw Errors.datetimeOverflow("stride must be greater than zero");
            }
            return Times.plusMicros(timestamp, -Math.floorMod(Math.subtractExact(timestamp, origin), width));
        } catch (ArithmeticException _) {
            throw Interval.outOfRange();
        }
    }
}
