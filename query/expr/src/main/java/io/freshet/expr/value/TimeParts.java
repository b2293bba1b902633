package io.freshet.expr.value;

import io.freshet.core.SqlException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the parts of a date and time in whatever order they are written, and decides which number is which as PostgreSQL
 * does under {@code DateStyle = MDY}. A number that is out of range is a {@link DateTimeException} or {@link NumberFormatException}.
 */
final class TimeParts {
    enum Part {
        YEAR,
        MONTH,
        DAY,
        DAY_OF_YEAR,
        CLOCK,
        ZONE,
        DAYLIGHT,
        DAYLIGHT_SUFFIX,
        MERIDIEM,
        ERA,
        WEEKDAY
    }

    private static final Set<Part> DATE = EnumSet.of(Part.YEAR, Part.MONTH, Part.DAY);
    private static final Pattern CLOCK = Pattern.compile("(\\d++):(\\d*+)(?::(\\d*+))?+(\\.\\d*+)?+");
    private static final Pattern NUMBER = Pattern.compile("(\\d++)(\\.\\d*+)?+");

    /** The character after each part is a separator, whatever it is. */
    private static final Pattern DATE_PART = Pattern.compile("[^a-z\\d]*+(\\d++|[a-z]++).?+");

    private final Supplier<SqlException> malformed;
    private final Set<Part> seen = EnumSet.noneOf(Part.class);
    private int year;
    private int month;
    private int day;
    private int dayOfYear;
    private boolean shortYear;
    private boolean namedMonth;
    private boolean julian;
    private int hour;
    private int minute;
    private int second;
    private long fraction;

    TimeParts(Supplier<SqlException> malformed) {
        this.malformed = malformed;
    }

    void require(boolean wellFormed) {
        if (!wellFormed) {
            throw malformed.get();
        }
    }

    /** Each part may be given once. */
    void claim(Part... parts) {
        for (Part part : parts) {
            require(seen.add(part));
        }
    }

    boolean has(Part part) {
        return seen.contains(part);
    }

    boolean hasWholeDate() {
        return seen.containsAll(DATE);
    }

    boolean hasNoDate() {
        return Collections.disjoint(seen, DATE);
    }

    void addMonthName(int named) {
        // In "8 Jan" the number was first taken for the month.
        boolean wasDay = has(Part.MONTH) && !namedMonth && month >= 1 && month <= 31;
        claim(wasDay ? Part.DAY : Part.MONTH);
        day = wasDay ? month : day;
        month = named;
        namedMonth = true;
    }

    /** A whole date with separators. Nothing but a zone may come before it. */
    void addDate(String field) {
        List<String> parts = new ArrayList<>();
        Matcher part = DATE_PART.matcher(field);
        for (int at = 0; at < field.length(); at = part.end()) {
            require(part.region(at, field.length()).lookingAt());
            parts.add(part.group(1));
        }
        boolean named = false;
        for (String word : parts) {
            if (Ascii.isLetter(word.charAt(0))) {
                month = TimeFields.month(word);
                require(month > 0);
                claim(Part.MONTH);
                named = true;
            }
        }
        for (String digits : parts) {
            if (Ascii.isDigit(digits.charAt(0))) {
                addNumber(digits, named);
            }
        }
        require(hasWholeDate()
                && seen.stream()
                        .allMatch(each -> DATE.contains(each) || each == Part.DAY_OF_YEAR || each == Part.ZONE));
    }

    void addNumber(String field) {
        addNumber(field, namedMonth);
    }

    private void addNumber(String field, boolean afterName) {
        Matcher number = number(field);
        int value = Integer.parseInt(number.group(1));
        boolean isLong = field.length() > 2;
        fraction = number.group(2) == null ? fraction : DateTimeParser.fractionMicros(number.group(2));
        if (hasWholeDate()) {
            addPackedClock(field);
        } else if (has(Part.YEAR) && !has(Part.MONTH) && field.length() == 3 && value >= 1 && value <= 366) {
            claim(Part.DAY_OF_YEAR, Part.MONTH, Part.DAY);
            dayOfYear = value;
        } else if (!has(Part.YEAR) && (has(Part.DAY) || (isLong && (!has(Part.MONTH) || afterName)))) {
            claim(Part.YEAR);
            year = value;
            shortYear = !isLong;
        } else if (!has(Part.MONTH)) {
            claim(Part.MONTH);
            month = value;
        } else {
            claim(Part.DAY);
            day = value;
        }
    }

    /** YYYYMMDD or YYMMDD if there is no whole date yet, and otherwise a time. */
    void addPacked(String field) {
        int end = field.length();
        if (hasWholeDate() || end < 6 || !field.chars().allMatch(Ascii::isDigit)) {
            addPackedClock(field);
            return;
        }
        claim(Part.YEAR, Part.MONTH, Part.DAY);
        year = Integer.parseInt(field, 0, end - 4, 10);
        month = Integer.parseInt(field, end - 4, end - 2, 10);
        day = Integer.parseInt(field, end - 2, end, 10);
        shortYear = end == 6;
    }

    /** HHMM or HHMMSS. In a timestamp, what is too large carries over. */
    void addPackedClock(String field) {
        Matcher number = number(field);
        String digits = number.group(1);
        require(digits.length() == 4 || digits.length() == 6);
        claim(Part.CLOCK);
        hour = Integer.parseInt(digits, 0, 2, 10);
        minute = Integer.parseInt(digits, 2, 4, 10);
        second = numberOrZero(digits.substring(4));
        fraction = number.group(2) == null ? fraction : DateTimeParser.fractionMicros(number.group(2));
    }

    void addClock(String field) {
        Matcher clock = CLOCK.matcher(field);
        require(clock.matches());
        // With a fraction, two fields are minutes and seconds.
        boolean noHour = clock.group(3) == null && clock.group(4) != null;
        hour = noHour ? 0 : numberOrZero(clock.group(1));
        minute = numberOrZero(clock.group(noHour ? 1 : 2));
        second = numberOrZero(clock.group(noHour ? 2 : 3));
        fraction = DateTimeParser.fractionMicros(clock.group(4));
        checkClock();
        claim(Part.CLOCK);
    }

    /** A Julian day, whose fraction is the time. */
    void addJulian(String field) {
        Matcher number = number(field);
        LocalDate date = Times.date(Integer.parseInt(number.group(1)) - Times.JULIAN_EPOCH);
        claim(Part.YEAR, Part.MONTH, Part.DAY);
        year = date.getYear();
        month = date.getMonthValue();
        day = date.getDayOfMonth();
        julian = true;
        if (number.group(2) != null) {
            claim(Part.CLOCK);
            long micros = (long) (Double.parseDouble("0" + number.group(2)) * Times.MICROS_PER_DAY);
            hour = (int) (micros / Times.MICROS_PER_HOUR);
            fraction = micros % Times.MICROS_PER_HOUR;
        }
    }

    void applyMeridiem(boolean afternoon) {
        inRange(hour <= 12);
        hour = hour % 12 + (afternoon ? 12 : 0);
    }

    void checkClock() {
        inRange(hour <= 24 && minute <= 59 && second <= 60 && micros() <= Times.MICROS_PER_DAY);
    }

    long micros() {
        return ((hour * 60L + minute) * 60 + second) * Times.MICROS_PER_SECOND + fraction;
    }

    /** The date, or 0 if it isn't whole. Whatever there is of it is checked. */
    long days(boolean beforeChrist) {
        int fullYear = year;
        if (shortYear && !beforeChrist) {
            fullYear += year < 70 ? 2000 : 1900;
        } else if (has(Part.YEAR) && !julian) {
            inRange(year > 0);
            fullYear = beforeChrist ? 1 - year : year;
        }
        if (has(Part.DAY_OF_YEAR)) {
            return Times.days(LocalDate.of(fullYear, 1, 1)) + dayOfYear - 1;
        }
        inRange((!has(Part.MONTH) || (month >= 1 && month <= 12)) && (!has(Part.DAY) || (day >= 1 && day <= 31)));
        return hasWholeDate() ? Times.days(LocalDate.of(fullYear, month, day)) : 0;
    }

    private Matcher number(String field) {
        Matcher number = NUMBER.matcher(field);
        require(number.matches());
        return number;
    }

    static int numberOrZero(@Nullable String digits) {
        return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
    }

    private static void inRange(boolean holds) {
        if (!holds) {
            throw new DateTimeException("field out of range");
        }
    }
}
