package io.freshet.expr.value;

import io.freshet.core.SqlException;
import java.time.LocalDate;

/**
 * The words of dates, times and timestamps, and their calendar, which is Gregorian throughout. Years are counted as
 * {@code java.time} counts them: year 0 is 1 BC.
 */
public final class Times {
    public static final long MICROS_PER_SECOND = 1_000_000;
    public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
    public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
    public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

    /** The date or timestamp {@code infinity}. */
    public static final long INFINITY = Long.MAX_VALUE;

    public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;

    /** The Julian day number of 2000-01-01. Day zero is the earliest date. */
    public static final long JULIAN_EPOCH = 2_451_545;

    private static final long UNIX_DAYS = 10_957;
    /** The timestamp of 1970-01-01. */
    public static final long UNIX_EPOCH = -UNIX_DAYS * MICROS_PER_DAY;

    private static final long END_OF_DATES = days(LocalDate.of(5_874_898, 1, 1));
    public static final long END_OF_TIMESTAMPS = days(LocalDate.of(294_277, 1, 1));

    private Times() {}

    public static boolean isFinite(long dateOrTimestamp) {
        return dateOrTimestamp != INFINITY && dateOrTimestamp != NEGATIVE_INFINITY;
    }

    public static long days(LocalDate date) {
        return date.toEpochDay() - UNIX_DAYS;
    }

    public static LocalDate date(long days) {
        return LocalDate.ofEpochDay(days + UNIX_DAYS);
    }

    /** The date of a timestamp. */
    public static long dayOf(long timestamp) {
        return isFinite(timestamp) ? Math.floorDiv(timestamp, MICROS_PER_DAY) : timestamp;
    }

    /** The time of a finite timestamp. */
    public static long timeOf(long timestamp) {
        return Math.floorMod(timestamp, MICROS_PER_DAY);
    }

    /** The timestamp that is {@code micros} after the start of a date. */
    public static long timestamp(long days, long micros) {
        if (!isFinite(days)) {
            return days;
        }
        long day = days + Math.floorDiv(micros, MICROS_PER_DAY);
        if (day < -JULIAN_EPOCH || day >= END_OF_TIMESTAMPS) {
            throw timestampOutOfRange();
        }
        return day * MICROS_PER_DAY + timeOf(micros);
    }

    /** A timestamp moved by some microseconds. An infinite one stays where it is. */
    public static long plusMicros(long timestamp, long micros) {
        if (!isFinite(timestamp)) {
            return timestamp;
        }
        long sum = timestamp + micros;
        boolean wrapped = ((timestamp ^ sum) & (micros ^ sum)) < 0;
        if (wrapped || sum < -JULIAN_EPOCH * MICROS_PER_DAY || sum >= END_OF_TIMESTAMPS * MICROS_PER_DAY) {
            throw timestampOutOfRange();
        }
        return sum;
    }

    public static long checkedDate(long days) {
        if (days < -JULIAN_EPOCH || days >= END_OF_DATES) {
            throw Errors.datetimeOverflow("date out of range");
        }
        return days;
    }

    public static SqlException timestampOutOfRange() {
        return Errors.datetimeOverflow("timestamp out of range");
    }

    /** The year as it is written, without its BC. */
    public static int yearOfEra(LocalDate date) {
        return date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
    }

    /** Rounds half away from zero to so many digits after the seconds' point. */
    public static long round(long micros, int precision) {
        long unit = Math.powExact(10L, 6 - precision);
        return Math.addExact(micros, Long.signum(micros) * (unit / 2)) / unit * unit;
    }

    static String formatInfinity(long dateOrTimestamp) {
        return dateOrTimestamp > 0 ? "infinity" : "-infinity";
    }

    /** Writes a date, then {@code rest}, then any BC. */
    static String format(long days, String rest) {
        LocalDate date = date(days);
        StringBuilder out = new StringBuilder(Ascii.padded(yearOfEra(date), 4));
        appendTwoDigits(date.getMonthValue(), out.append('-'));
        appendTwoDigits(date.getDayOfMonth(), out.append('-'));
        return out.append(rest).append(date.getYear() > 0 ? "" : " BC").toString();
    }

    /** Writes the magnitude of a span as hours, minutes and seconds, with no trailing zero after the point. */
    static String formatClock(long micros) {
        StringBuilder out = new StringBuilder();
        appendTwoDigits(Math.abs(micros / MICROS_PER_HOUR), out);
        appendTwoDigits(Math.abs(micros / MICROS_PER_MINUTE % 60), out.append(':'));
        appendTwoDigits(Math.abs(micros / MICROS_PER_SECOND % 60), out.append(':'));
        long fraction = Math.abs(micros % MICROS_PER_SECOND);
        if (fraction != 0) {
            out.append('.');
            for (long unit = MICROS_PER_SECOND / 10; fraction != 0; fraction %= unit, unit /= 10) {
                out.append(fraction / unit);
            }
        }
        return out.toString();
    }

    /** Writes how far a zone is ahead of UTC, without seconds or minutes that are zero. */
    public static String formatOffset(long micros, boolean alwaysMinutes) {
        if (micros == 0) {
            return alwaysMinutes ? "+00:00" : "+00";
        }
        int length = micros % MICROS_PER_MINUTE != 0 ? 8 : alwaysMinutes || micros % MICROS_PER_HOUR != 0 ? 5 : 2;
        return (micros < 0 ? "-" : "+") + formatClock(micros).substring(0, length);
    }

    private static void appendTwoDigits(long number, StringBuilder out) {
        out.append(number < 10 ? "0" : "").append(number);
    }
}
