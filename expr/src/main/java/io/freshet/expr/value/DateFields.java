package io.freshet.expr.value;

import java.time.DateTimeException;
import java.time.LocalDate;

/**
 * Collects a date's parts in whatever order they are written, and decides which is which as PostgreSQL does under
 * {@code DateStyle = MDY}. Methods return false for a part that can't follow those before it.
 */
final class DateFields {
    private static final int UNSET = -1;
    private static final int MAX_YEAR = 9_999_999;

    private int year = UNSET;
    private int month = UNSET;
    private int day = UNSET;
    private int dayOfYear = UNSET;
    private boolean shortYear;
    private boolean namedMonth;
    private boolean exactYear;
    private boolean beforeChrist;

    boolean isEmpty() {
        return year == UNSET && month == UNSET && day == UNSET;
    }

    boolean isComplete() {
        return year != UNSET && month != UNSET && day != UNSET;
    }

    void setBeforeChrist() {
        beforeChrist = true;
    }

    boolean set(LocalDate date) {
        boolean wasEmpty = isEmpty();
        year = date.getYear();
        month = date.getMonthValue();
        day = date.getDayOfMonth();
        exactYear = true;
        return wasEmpty;
    }

    boolean addMonthName(int named) {
        if (month != UNSET) {
            // In "8 Jan" the number was first taken for the month.
            if (namedMonth || day != UNSET || month < 1 || month > 31) {
                return false;
            }
            day = month;
        }
        month = named;
        namedMonth = true;
        return true;
    }

    /** Takes YYYYMMDD or YYMMDD. */
    boolean addRunTogether(String digits) {
        int end = digits.length();
        boolean wasEmpty = isEmpty();
        setYear(digits.substring(0, end - 4));
        month = Integer.parseInt(digits, end - 4, end - 2, 10);
        day = Integer.parseInt(digits, end - 2, end, 10);
        return wasEmpty;
    }

    boolean addNumber(String digits) {
        int value = Integer.parseInt(digits);
        boolean isLong = digits.length() > 2;
        if (year != UNSET && month == UNSET && digits.length() == 3 && value >= 1 && value <= 366) {
            dayOfYear = value;
            month = 1;
            day = 1;
        } else if (year == UNSET && (day != UNSET || (isLong && (month == UNSET || namedMonth)))) {
            setYear(digits);
        } else if (month == UNSET) {
            month = value;
        } else if (day == UNSET) {
            day = value;
        } else {
            return false;
        }
        return true;
    }

    private void setYear(String digits) {
        year = Integer.parseInt(digits);
        shortYear = digits.length() <= 2;
    }

    /** @throws DateTimeException if the calendar has no such date */
    long days() {
        int fullYear = year;
        if (shortYear && !beforeChrist) {
            fullYear += year < 70 ? 2000 : 1900;
        } else if (!exactYear) {
            if (year == 0 || year > MAX_YEAR) {
                throw new DateTimeException("no such year");
            }
            fullYear = beforeChrist ? 1 - year : year;
        }
        return Times.days(LocalDate.of(fullYear, month, day)) + (dayOfYear == UNSET ? 0 : dayOfYear - 1);
    }
}
