package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Floats;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.TimeZones;
import io.freshet.expr.value.Times;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds dates and times from their parts, changes their zones, and evens out intervals. */
final class TimeFunctions {
    private static final String DATE_AND_TIME = "int4, int4, int4, int4, int4, float8";

    private TimeFunctions() {}

    static void define(Library library) {
        library.strict(
                "isfinite(#) bool",
                List.of("date", "timestamp", "timestamptz"),
                a -> Datum.of(Times.isFinite(a.word(0))));
        library.strict("isfinite(interval) bool", a -> Datum.of(a.interval(0).isFinite()));
        library.strict(
                "age(#, #) interval",
                TimeOperators.TIMESTAMPS,
                a -> age(toLocal(a.word(0), a.zone()), toLocal(a.word(1), a.zone()))
                        .toDatum());
        library.strict(
                "justify_hours(interval) interval",
                a -> justify(a.interval(0), true, false).toDatum());
        library.strict(
                "justify_days(interval) interval",
                a -> justify(a.interval(0), false, true).toDatum());
        library.strict(
                "justify_interval(interval) interval",
                a -> justify(a.interval(0), true, true).toDatum());
        defineConstructors(library);
        defineZones(library);
    }

    private static void defineConstructors(Library library) {
        library.strict("make_date(int4, int4, int4) date", a -> Datum.of(makeDate(a)));
        library.strict("make_time(int4, int4, float8) time", a -> Datum.of(makeTime(a, 0)));
        library.strict(
                "make_#(" + DATE_AND_TIME + ") #",
                TimeOperators.TIMESTAMPS,
                a -> Datum.of(toInstant(makeTimestamp(a), a.zone())));
        library.strict(
                "make_timestamptz(" + DATE_AND_TIME + ", text) timestamptz",
                a -> Datum.of(toInstant(makeTimestamp(a), zoneOrIsoOffset(a.text(6), a.zoneName()))));
        List<String> fields = List.of("int4", "int4", "int4", "int4", "int4", "int4", "float8");
        for (int count = 0; count <= fields.size(); count++) {
            String parameters = String.join(", ", fields.subList(0, count));
            library.strict(
                    "make_interval(" + parameters + ") interval",
                    a -> makeInterval(a).toDatum());
        }
        library.word("to_timestamp(float8) timestamptz", seconds -> ofUnixSeconds(FloatFunctions.real(seconds)));
    }

    private static void defineZones(Library library) {
        for (String zone : List.of("", ", text")) {
            library.strict(
                    "date_add(timestamptz, interval" + zone + ") timestamptz",
                    a -> Datum.of(plusIn(a.count() > 2 ? calendar(a, 2) : a.zone(), a.word(0), a.interval(1))));
            library.strict(
                    "date_subtract(timestamptz, interval" + zone + ") timestamptz",
                    a -> Datum.of(plusIn(
                            a.count() > 2 ? calendar(a, 2) : a.zone(),
                            a.word(0),
                            a.interval(1).negate())));
        }
        library.strict(
                "timezone(text, timestamptz) timestamp",
                a -> Times.isFinite(a.word(1)) ? Datum.of(toLocal(a.word(1), zone(a, 0))) : a.get(1));
        library.strict(
                "timezone(text, timestamp) timestamptz",
                a -> Times.isFinite(a.word(1)) ? Datum.of(toInstant(a.word(1), zone(a, 0))) : a.get(1));
        library.strict(
                "timezone(interval, timestamptz) timestamp", a -> Datum.of(Times.plusMicros(a.word(1), offset(a))));
        library.strict(
                "timezone(interval, timestamp) timestamptz", a -> Datum.of(Times.plusMicros(a.word(1), -offset(a))));
    }

    static ZoneId calendar(Arguments a, int index) {
        return a.remembered(a.text(index), name -> TimeZones.calendarNamed(name, a.zoneName()));
    }

    private static ZoneId zone(Arguments a, int index) {
        return a.remembered(a.text(index), name -> TimeZones.named(name, a.zoneName()));
    }

    /** Here alone a bare offset counts east as positive, and needs its sign. */
    private static ZoneId zoneOrIsoOffset(String name, @Nullable String session) {
        if (name.matches("\\d.*")) {
            throw Errors.invalidParameter("invalid input syntax for type numeric time zone: \"" + name + "\"");
        }
        ZoneId offset = TimeZones.isoOffset(
                name, () -> Errors.invalidParameter("numeric time zone \"" + name + "\" out of range"));
        return offset != null ? offset : TimeZones.named(name, session);
    }

    /** Adds the months and then the days on the zone's calendar, and then the time. */
    static long plusIn(ZoneId zone, long instant, Interval span) {
        if (zone.equals(ZoneOffset.UTC) || !Times.isFinite(instant) || !span.isFinite()) {
            return TimeOperators.plus(instant, span);
        }
        long result = instant;
        for (Interval part : List.of(Interval.of(span.months(), 0, 0), Interval.of(0, span.days(), 0))) {
            result = part.signum() == 0 ? result : toInstant(TimeOperators.plus(toLocal(result, zone), part), zone);
        }
        return Times.plusMicros(result, span.micros());
    }

    static long toLocal(long instant, ZoneId zone) {
        return zone.equals(ZoneOffset.UTC)
                ? instant
                : Times.plusMicros(instant, TimeZones.offsetAtInstant(zone, instant));
    }

    static long toInstant(long local, ZoneId zone) {
        return zone.equals(ZoneOffset.UTC) ? local : Times.plusMicros(local, -TimeZones.offsetAtLocal(zone, 0, local));
    }

    private static long offset(Arguments a) {
        Interval offset = a.interval(0);
        if (Times.isFinite(a.word(1)) && (offset.months() != 0 || offset.days() != 0)) {
            throw Errors.invalidParameter("interval time zone must be finite, without months or days");
        }
        return offset.micros() / MICROS_PER_SECOND * MICROS_PER_SECOND;
    }

    private static long makeDate(Arguments a) {
        int year = a.integer(0);
        try {
            if (year != 0) {
                return Times.checkedDate(
                        Times.days(LocalDate.of(year < 0 ? year + 1 : year, a.integer(1), a.integer(2))));
            }
        } catch (DateTimeException _) {
            // Reported below, as year zero is.
        }
        throw Errors.datetimeOverflow("date field value out of range: " + year + "-" + a.word(1) + "-" + a.word(2));
    }

    private static long makeTime(Arguments a, int first) {
        long hour = a.word(first);
        long minute = a.word(first + 1);
        double secondMicros = Math.rint(a.real(first + 2) * MICROS_PER_SECOND);
        long micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + (long) secondMicros;
        boolean valid = hour >= 0
                && hour <= 24
                && minute >= 0
                && minute < 60
                && secondMicros >= 0
                && secondMicros <= MICROS_PER_MINUTE
                && micros <= MICROS_PER_DAY;
        if (!valid) {
            throw Errors.datetimeOverflow(
                    "time field value out of range: " + hour + ":" + minute + ":" + a.formatted(first + 2));
        }
        return micros;
    }

    private static long makeTimestamp(Arguments a) {
        return Times.timestamp(makeDate(a), makeTime(a, 3));
    }

    private static Interval makeInterval(Arguments a) {
        Interval whole = Interval.of(
                12L * a.integerOr(0, 0) + a.integerOr(1, 0),
                7L * a.integerOr(2, 0) + a.integerOr(3, 0),
                a.integerOr(4, 0) * MICROS_PER_HOUR + a.integerOr(5, 0) * MICROS_PER_MINUTE);
        double seconds = a.count() > 6 ? a.real(6) : 0;
        if (!Double.isFinite(seconds)) {
            throw Interval.outOfRange();
        }
        return whole.plus(Interval.of(0, 0, 1).times(Floats.inRange(seconds * MICROS_PER_SECOND, seconds, 1)));
    }

    private static long ofUnixSeconds(double seconds) {
        if (Double.isNaN(seconds)) {
            throw Errors.datetimeOverflow("timestamp cannot be NaN");
        }
        if (Double.isInfinite(seconds)) {
            return seconds > 0 ? Times.INFINITY : Times.NEGATIVE_INFINITY;
        }
        double micros = Math.rint((seconds + (double) Times.UNIX_EPOCH / MICROS_PER_SECOND) * MICROS_PER_SECOND);
        return Times.plusMicros(0, (long) micros);
    }

    /** Subtracts field by field, and borrows a month as the days of the earlier date's month. */
    private static Interval age(long later, long earlier) {
        if (!Times.isFinite(later) || !Times.isFinite(earlier)) {
            return TimeOperators.between(later, earlier);
        }
        if (later < earlier) {
            return age(earlier, later).negate();
        }
        LocalDate from = Times.date(Times.dayOf(earlier));
        LocalDate to = Times.date(Times.dayOf(later));
        long micros = Times.timeOf(later) - Times.timeOf(earlier);
        long days = to.getDayOfMonth() - from.getDayOfMonth() + Math.floorDiv(micros, MICROS_PER_DAY);
        long months = 12L * (to.getYear() - from.getYear()) + to.getMonthValue() - from.getMonthValue();
        return Interval.of(
                days < 0 ? months - 1 : months, days < 0 ? days + from.lengthOfMonth() : days, Times.timeOf(micros));
    }

    /** Carries 24 hours into a day, 30 days into a month, or both, and gives those fields one sign. */
    private static Interval justify(Interval span, boolean intoDays, boolean intoMonths) {
        if (!span.isFinite()) {
            return span;
        }
        long days = span.days() + (intoMonths ? (long) span.months() * Interval.DAYS_PER_MONTH : 0);
        long micros = span.micros();
        if (intoDays) {
            days += Math.floorDiv(micros, MICROS_PER_DAY);
            micros = Times.timeOf(micros);
            if (days < 0 && micros > 0) {
                days++;
                micros -= MICROS_PER_DAY;
            }
        }
        return intoMonths
                ? Interval.of(days / Interval.DAYS_PER_MONTH, days % Interval.DAYS_PER_MONTH, micros)
                : Interval.of(span.months(), days, micros);
    }
}
