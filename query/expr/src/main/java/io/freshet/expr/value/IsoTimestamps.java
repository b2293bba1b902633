package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** Reads the spelling that programs send, {@code 2027-01-04[ 12:30:00[.123456][Z|+01[:30]]]}, without the general parser. */
final class IsoTimestamps {
    /** The result for any other spelling, and for a field out of range. */
    static final long NO_MATCH = Long.MIN_VALUE;

    private static final String SHAPE = "0000-00-00 00:00:00.000000";
    private static final int DATE_LENGTH = 10;
    private static final int SECONDS_LENGTH = 19;

    private IsoTimestamps() {}

    /** Reads the text, and applies any offset only if {@code zoned}. */
    static long parse(String text, boolean zoned) {
        int sign = Math.max(text.lastIndexOf('+'), text.lastIndexOf('-'));
        if (sign < SECONDS_LENGTH) {
            boolean zulu = text.length() > SECONDS_LENGTH && text.endsWith("Z");
            return local(text, text.length() - (zulu ? 1 : 0));
        }
        int end = text.length();
        if ((end - sign != 3 && end - sign != 6) || !hasShape(text, sign + 1, end, "00:00")) {
            return NO_MATCH;
        }
        int hours = number(text, sign + 1, sign + 3, end);
        int minutes = number(text, sign + 4, sign + 6, end);
        long local = local(text, sign);
        if (local == NO_MATCH || hours > 15 || minutes > 59) {
            return NO_MATCH;
        }
        long offset = zoned ? hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE : 0;
        return text.charAt(sign) == '+' ? local - offset : local + offset;
    }

    /** Whether a text that has this spelling names its offset. */
    static boolean hasOffset(String text) {
        return text.endsWith("Z") || Math.max(text.lastIndexOf('+'), text.lastIndexOf('-')) >= SECONDS_LENGTH;
    }

    private static long local(String text, int end) {
        boolean wholeFields = end == DATE_LENGTH || (end >= SECONDS_LENGTH && end <= SHAPE.length());
        if (!wholeFields || !hasShape(text, 0, end, SHAPE)) {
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

    private static boolean hasShape(String text, int start, int end, String shape) {
        for (int i = start; i < end; i++) {
            char c = text.charAt(i);
            char expected = shape.charAt(i - start);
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
