package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Times;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** Arithmetic on dates, times, timestamps and intervals.  */
final class TimeOperators {
    static final List<String> TIMESTAMPS = List.of("timestamp", "timestamptz");

    private TimeOperators() {}

    static void define(Library library) {
        library.strict(
                "+(#, interval) #",
                TIMESTAMPS,
                a -> Datum.of(TimeFunctions.plusIn(a.zone(), a.word(0), a.interval(1))));
        library.strict(
                "+(interval, #) #",
                TIMESTAMPS,
                a -> Datum.of(TimeFunctions.plusIn(a.zone(), a.word(1), a.interval(0))));
        library.strict(
                "-(#, interval) #",
                TIMESTAMPS,
                a -> Datum.of(
                        TimeFunctions.plusIn(a.zone(), a.word(0), a.interval(1).negate())));
        library.strict(
                "-(#, #) interval",
                TIMESTAMPS,
                a -> between(a.word(0), a.word(1)).toDatum());
        defineDates(library);
        defineTimes(library);
        for (String type : TIMESTAMPS) {
            for (String ends :
                    List.of("#, #, #, #", "#, interval, #, interval", "#, #, #, interval", "#, interval, #, #")) {
                library.takingNulls(
                        ("overlaps(" + ends + ") bool").replace("#", type), a -> overlaps(period(a, 0), period(a, 2)));
            }
        }
        library.strict(Builtins.DEADLINE + "(#, interval, int4, #) #", TIMESTAMPS, TimeOperators::deadline);
        library.strict(
                "+(interval, interval) interval",
                a -> a.interval(0).plus(a.interval(1)).toDatum());
        library.strict(
                "-(interval, interval) interval",
                a -> a.interval(0).minus(a.interval(1)).toDatum());
        library.strict("-(interval) interval", a -> a.interval(0).negate().toDatum());
        library.strict(
                "*(interval, float8) interval",
                a -> a.interval(0).times(a.real(1)).toDatum());
        library.strict(
                "*(float8, interval) interval",
                a -> a.interval(1).times(a.real(0)).toDatum());
        library.strict(
                "/(interval, float8) interval",
                a -> a.interval(0).dividedBy(a.real(1)).toDatum());
    }

    private static void defineDates(Library library) {
        library.words("+(date, int4) date", TimeOperators::plusDays);
        library.words("+(int4, date) date", (days, date) -> plusDays(date, days));
        library.words("-(date, int4) date", (date, days) -> plusDays(date, -days));
        library.words("- " + Builtins.DATE_DIFFERENCE + "(date, date) int4", (left, right) -> {
            if (!Times.isFinite(left) || !Times.isFinite(right)) {
                throw Errors.datetimeOverflow("cannot subtract infinite dates");
            }
            return left - right;
        });
        library.words("+(date, time) timestamp", Times::timestamp);
        library.words("+(time, date) timestamp", (time, date) -> Times.timestamp(date, time));
        library.strict("+(date, interval) timestamp", a -> Datum.of(plus(midnight(a, 0), a.interval(1))));
        library.strict("+(interval, date) timestamp", a -> Datum.of(plus(midnight(a, 1), a.interval(0))));
        library.strict(
                "-(date, interval) timestamp",
                a -> Datum.of(plus(midnight(a, 0), a.interval(1).negate())));
    }

    private static void defineTimes(Library library) {
        library.strict("+(time, interval) time", a -> Datum.of(Times.timeOf(a.word(0) + finiteMicros(a.interval(1)))));
        library.strict("+(interval, time) time", a -> Datum.of(Times.timeOf(a.word(1) + finiteMicros(a.interval(0)))));
        library.strict("-(time, interval) time", a -> Datum.of(Times.timeOf(a.word(0) - finiteMicros(a.interval(1)))));
        library.strict(
                "-(time, time) interval",
                a -> Interval.of(0, 0, a.word(0) - a.word(1)).toDatum());
    }

    /** The ends of a period that are known, in order. */
    private static long[] period(Arguments a, int first) {
        boolean byLength = a.type(first + 1).kind() == TypeKind.INTERVAL;
        return IntStream.of(first, first + 1)
                .filter(end -> !a.isNull(end) && !(byLength && a.isNull(first)))
                .mapToLong(end -> byLength && end > first
                        ? TimeFunctions.plusIn(a.zone(), a.word(first), a.interval(end))
                        : a.word(end))
                .sorted()
                .toArray();
    }

    private static Datum overlaps(long[] first, long[] second) {
        if (first.length == 0 || second.length == 0) {
            return Datum.NULL;
        }
        if (first[0] > second[0]) {
            return overlaps(second, first);
        }
        if (first[0] < second[0] && second[0] < first[first.length - 1]) {
            return Datum.TRUE;
        }
        return first.length + second.length < 4 ? Datum.NULL : Datum.of(first[0] == second[0]);
    }

    private static Datum deadline(Arguments a) {
        long start = a.word(0);
        Interval span = a.interval(1);
        if (!span.isFinite()) {
            long end = span.signum() * a.word(2) > 0 ? Times.INFINITY : Times.NEGATIVE_INFINITY;
            return Times.isFinite(start) || start == end ? Datum.of(end) : a.get(3);
        }
        if (!Times.isFinite(start)) {
            return a.get(0);
        }
        long days = Times.dayOf(start) + a.word(2) * span.spanDays();
        long farthest = Long.MAX_VALUE / MICROS_PER_DAY - 2;
        return Datum.of(Math.clamp(days, -farthest, farthest) * MICROS_PER_DAY
                + Times.timeOf(start)
                + a.word(2) * Times.timeOf(span.micros()));
    }

    private static long midnight(Arguments a, int index) {
        return Times.timestamp(a.word(index), 0);
    }

    private static long plusDays(long date, long days) {
        return Times.isFinite(date) ? Times.checkedDate(date + days) : date;
    }

    /** Adds the months, keeping within the month reached, then the days, then the time. */
    static long plus(long timestamp, Interval span) {
        if (!span.isFinite()) {
            long infinity = span.signum() > 0 ? Times.INFINITY : Times.NEGATIVE_INFINITY;
            if (!Times.isFinite(timestamp) && timestamp != infinity) {
                throw Times.timestampOutOfRange();
            }
            return infinity;
        }
        long result = timestamp;
        if (Times.isFinite(timestamp) && span.months() != 0) {
            LocalDate date = Times.date(Times.dayOf(result)).plusMonths(span.months());
            result = Times.timestamp(Times.days(date), Times.timeOf(result));
        }
        if (Times.isFinite(timestamp) && span.days() != 0) {
            result = Times.timestamp(Times.dayOf(result) + span.days(), Times.timeOf(result));
        }
        return Times.plusMicros(result, span.micros());
    }

    /** {@code later - earlier}, in days and time. */
    static Interval between(long later, long earlier) {
        if (!Times.isFinite(later) || !Times.isFinite(earlier)) {
            if (later == earlier) {
                throw Interval.outOfRange();
            }
            return Interval.infinity(Long.compare(later, earlier));
        }
        long micros = Interval.of(0, 0, later).minus(Interval.of(0, 0, earlier)).micros();
        return Interval.of(0, micros / MICROS_PER_DAY, micros % MICROS_PER_DAY);
    }

    /** The time of day that a span moves a clock by. */
    static long timeOf(Interval span) {
        return Times.timeOf(finiteMicros(span));
    }

    private static long finiteMicros(Interval span) {
        if (!span.isFinite()) {
            throw Errors.datetimeOverflow("a time cannot take an infinite interval");
        }
        return span.micros();
    }
}
