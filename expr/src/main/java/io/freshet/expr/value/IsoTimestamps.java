package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Reads the spelling that programs send, {@code 2027-01-04[ 12:30:00[.123456][Z|+00]]}, without the general parser. */
final class IsoTimestamps {
    /** The result for any other spelling, and for a field out of range. */
    static final long NO_MATCH = Long.MIN_VALUE;

    private static final String SHAPE = "0000-00-00 00:00:00.000000";
    private static final int DATE_LENGTH = 10;
    private static final int SECONDS_LENGTH = 19;

    private IsoTimestamps() {}

    static long parse(String text) {
        int end = text.length();
        if (end > SECONDS_LENGTH) {
            end -= text.endsWith("Z") ? 1 : text.endsWith("+00") ? 3 : 0;
        }
        if (!hasShape(text, end)) {
            return NO_MATCH;
        }
        int year = number(text, 0, 4, end);
        int month = number(text, 5, 7, end);
        int day = number(text, 8, 10, end);
        int hour = number(text, 11, 13, end);
        int minute = number(text, 14, 16, end);
        int second = number(text, 17, 19, end);
        if (year < 1 || month < 1 || month > 12 || hour > 23 || minute > 59 || second > 59) {
            return NO_MATCH;
        }
        if (day < 1 || day > Month.of(month).length(Year.isLeap(year))) {
            return NO_MATCH;
        }
        long micros = ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND + number(text, 20, 26, end);
        return Times.days(LocalDate.of(year, month, day)) * MICROS_PER_DAY + micros;
    }

    private static boolean hasShape(String text, int end) {
        if (end != DATE_LENGTH && (end < SECONDS_LENGTH || end > SHAPE.length())) {
            return false;
        }
        for (int i = 0; i < end; i++) {
            char c = text.charAt(i);
            char expected = SHAPE.charAt(i);
            if (expected == '0' ? !Ascii.isDigit(c) : c != expected && !(i == DATE_LENGTH && c == 'T')) {
                return false;
            }
        }
        return true;
    }

    /** The digits from {@code from} to {@code to}, where those past {@code end} are zeros. */
    private static int number(String text, int from, int to, int end) {
        int number = 0;
        for (int i = from; i < to; i++) {
            number = number * 10 + (i < end ? text.charAt(i) - '0' : 0);
        }
        return number;
    }
}
