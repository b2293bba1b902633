package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.TimeZones;
import io.freshet.expr.value.Times;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields that a template found in a text, and the date and time that they make. A field that is 0 counts as absent. */
final class ScannedTime {
    enum Slot {
        YEAR,
        CENTURY,
        BEFORE_CHRIST,
        JULIAN,
        MONTH,
        WEEK,
        WEEK_OF_MONTH,
        DAY,
        DAY_OF_YEAR,
        /** From 1 for Sunday. */
        WEEKDAY,
        HOUR,
        AFTERNOON,
        MINUTE,
        SECOND,
        SECOND_OF_DAY,
        MILLISECOND,
        MICROSECOND,
        ZONE_HOURS,
        ZONE_MINUTES
    }

    boolean twelveHours;
    int precision = 6;

    /** 0 unless an offset was read. */
    int zoneSign;

    @Nullable
    ZoneId zone;

    private final String text;
    private final Map<Slot, Integer> slots = new EnumMap<>(Slot.class);
    private @Nullable Boolean isoWeeks;
    private int yearDigits;

    ScannedTime(String text) {
        this.text = text;
    }

    void set(Slot slot, String field, int value) {
        set(slot, field, value, value);
    }

    /** A field may come again only if it is {@code written} as the value that the first one gave. */
    void set(Slot slot, String field, int written, int value) {
        if (get(slot) != 0 && get(slot) != written) {
            throw malformed("conflicting values for \"" + field + "\" field in formatting string");
        }
        slots.put(slot, value);
    }

    void setYear(String field, int written, int year, int digits) {
        set(Slot.YEAR, field, written, year);
        yearDigits = digits;
    }

    void useIsoWeeks(boolean iso) {
        if (isoWeeks != null && isoWeeks != iso) {
            throw malformed("invalid combination of date conventions");
        }
        isoWeeks = iso;
    }

    long date() {
        clock();
        return Times.checkedDate(days());
    }

    /** @param assumed the zone, unless the text gives one */
    long timestamp(ZoneId assumed) {
        long micros = clock();
        long days = days();
        long offset = zoneSign != 0
                ? zoneSign * (get(Slot.ZONE_HOURS) * 60L + get(Slot.ZONE_MINUTES)) * Times.MICROS_PER_MINUTE
                : TimeZones.offsetAtLocal(zone != null ? zone : assumed, Times.checkedDate(days), micros);
        return Times.round(Times.timestamp(days, micros - offset), precision);
    }

    private long clock() {
        int ofDay = get(Slot.SECOND_OF_DAY);
        int hour = or(Slot.HOUR, ofDay / 3600);
        int minute = or(Slot.MINUTE, ofDay / 60 % 60);
        int second = or(Slot.SECOND, ofDay % 60);
        if (twelveHours && (hour < 1 || hour > 12)) {
            throw malformed("hour \"" + hour + "\" is invalid for the 12-hour clock");
        }
        hour = twelveHours ? hour % 12 + 12 * get(Slot.AFTERNOON) : hour;
        long micros = get(Slot.MILLISECOND) * 1000L + get(Slot.MICROSECOND);
        if (!isBelow(hour, 24)
                || !isBelow(minute, 60)
                || !isBelow(second, 60)
                || !isBelow(micros, Times.MICROS_PER_SECOND)) {
            throw outOfRange();
        }
        if (zoneSign != 0 && !(isBelow(get(Slot.ZONE_HOURS), 16) && isBelow(get(Slot.ZONE_MINUTES), 60))) {
            throw Errors.zoneOutOfRange(text);
        }
        return ((hour * 60L + minute) * 60 + second) * Times.MICROS_PER_SECOND + micros;
    }

    private long days() {
        try {
            return Times.days(localDate());
        } catch (DateTimeException | ArithmeticException _) {
            throw outOfRange();
        }
    }

    /** Each kind of field refines what the kinds before it have given. */
    private LocalDate localDate() {
        boolean iso = Boolean.TRUE.equals(isoWeeks);
        int year = year();
        LocalDate date =
                get(Slot.JULIAN) != 0 ? Times.date(get(Slot.JULIAN) - Times.JULIAN_EPOCH) : LocalDate.of(year, 1, 1);
        int week = get(Slot.WEEK);
        if (iso && week != 0) {
            int weekday = or(Slot.WEEKDAY, 2);
            date = firstIsoMonday(date.getYear()).plusWeeks(week - 1L).plusDays(weekday > 1 ? weekday - 2 : 6);
        }
        int dayOfYear = !iso && week != 0 ? firstDayOf(week) : get(Slot.DAY_OF_YEAR);
        int month = or(Slot.MONTH, date.getMonthValue());
        int day =
                get(Slot.WEEK_OF_MONTH) != 0 ? firstDayOf(get(Slot.WEEK_OF_MONTH)) : or(Slot.DAY, date.getDayOfMonth());
        if (dayOfYear != 0 && (month <= 1 || day <= 1)) {
            if (date.getYear() == 0 && get(Slot.BEFORE_CHRIST) == 0) {
                throw malformed("cannot calculate day of year without year information");
            }
            if (iso) {
                return firstIsoMonday(date.getYear()).plusDays(dayOfYear - 1L);
            }
            LocalDate counted = LocalDate.ofYearDay(date.getYear(), dayOfYear);
            month = month <= 1 ? counted.getMonthValue() : month;
            day = day <= 1 ? counted.getDayOfMonth() : day;
        }
        // Without a year, a day that its month lacks runs over into the next.
        boolean hasYear = get(Slot.YEAR) != 0 || get(Slot.CENTURY) != 0 || get(Slot.JULIAN) != 0;
        return hasYear || day < 1 || day > 31
                ? LocalDate.of(date.getYear(), month, day)
                : LocalDate.of(date.getYear(), month, 1).plusDays(day - 1L);
    }

    /** The year before 1 AD is 0. */
    private int year() {
        int sign = get(Slot.BEFORE_CHRIST) == 0 ? 1 : -1;
        int century = sign * get(Slot.CENTURY);
        int year = get(Slot.YEAR);
        if (century == 0 || (year != 0 && yearDigits > 2)) {
            return sign * year < 0 ? sign * year + 1 : sign * year;
        }
        int ofCentury = year == 0 ? (century > 0 ? 1 : 100) : year % 100 == 0 ? 100 : year % 100;
        return century > 0
                ? Math.multiplyExact(century - 1, 100) + ofCentury
                : Math.multiplyExact(century + 1, 100) - ofCentury + 1;
    }

    private static int firstDayOf(int week) {
        return Math.addExact(Math.multiplyExact(week - 1, 7), 1);
    }

    private static LocalDate firstIsoMonday(int year) {
        return LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY);
    }

    private int get(Slot slot) {
        return slots.getOrDefault(slot, 0);
    }

    private int or(Slot slot, int absent) {
        return get(slot) != 0 ? get(slot) : absent;
    }

    private static boolean isBelow(long value, long limit) {
        return value >= 0 && value < limit;
    }

    static SqlException malformed(String message) {
        return new SqlException(SqlState.INVALID_DATETIME_FORMAT, message);
    }

    SqlException outOfRange() {
        return Errors.datetimeOverflow("date/time field value out of range: \"" + text + "\"");
    }
}
