package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.core.row.RowBuilder;
import io.freshet.expr.value.Interval;
import io.freshet.mysql.table.Column.Kind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;

/** MySQL's dates and times. A session's zone is UTC, and the log has no other. */
final class Times {
    private static final long SECOND = 1_000_000;
    private static final long DAY = 86_400 * SECOND;
    private static final long DAYS_BEFORE_2000 = LocalDate.of(2000, 1, 1).toEpochDay();
    private static final int DATE_LENGTH = "2000-01-01".length();
    private static final int FRACTION_DIGITS = 6;

    /** By the number of bytes in which the log has a fraction. */
    private static final int[] MICROS_IN_A_UNIT = {0, 10_000, 100, 1};

    private Times() {}

    static void addText(Kind kind, byte[] data, int at, int length, RowBuilder out) throws Unheld {
        int end = at + length;
        if (kind == Kind.TIME) {
            addSpan(data[at] == '-' ? -parseClock(data, at + 1, end) : parseClock(data, at, end), out);
        } else {
            long micros = length > DATE_LENGTH ? parseClock(data, at + DATE_LENGTH + 1, end) : 0;
            addDate(kind, digits(data, at, 4), digits(data, at + 5, 2), digits(data, at + 8, 2), micros, out);
        }
    }

    static void addLogged(Kind kind, byte[] data, int at, int length, RowBuilder out) throws Unheld {
        if (kind == Kind.DATE) {
            int packed = (int) Bytes.little(data, at, length);
            addDate(kind, packed >> 9, packed >> 5 & 15, packed & 31, 0, out);
            return;
        }
        int fractionBytes = length - (kind == Kind.TIME ? 3 : kind == Kind.TIMESTAMP ? 4 : 5);
        long all = Bytes.big(data, at, length) - (kind == Kind.TIMESTAMP ? 0 : 1L << (Byte.SIZE * length - 1));
        long whole = Math.abs(all) >> (Byte.SIZE * fractionBytes);
        long fraction = (Math.abs(all) - (whole << (Byte.SIZE * fractionBytes))) * MICROS_IN_A_UNIT[fractionBytes];
        if (kind == Kind.TIME) {
            addSpan(Long.signum(all) * (clock(whole >> 12, whole >> 6 & 63, whole & 63) + fraction), out);
        } else if (kind == Kind.DATETIME) {
            int months = (int) (whole >> 22);
            long micros = clock(whole >> 12 & 31, whole >> 6 & 63, whole & 63) + fraction;
            addDate(kind, months / 13, months % 13, (int) (whole >> 17 & 31), micros, out);
        } else if (whole == 0) {
            addDate(kind, 0, 0, 0, 0, out);
        } else {
            out.addWord(whole * SECOND + fraction - DAYS_BEFORE_2000 * DAY);
        }
    }

    private static void addDate(Kind kind, int year, int month, int day, long micros, RowBuilder out) throws Unheld {
        if (year < 1
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))) {
            throw new Unheld(
                    "is no date of the calendar", (year + "-" + month + "-" + day + " " + micros).getBytes(US_ASCII));
        }
        long days = LocalDate.of(year, month, day).toEpochDay() - DAYS_BEFORE_2000;
        out.addWord(kind == Kind.DATE ? days : days * DAY + micros);
    }

    private static void addSpan(long micros, RowBuilder out) {
        new Interval(0, 0, micros).toDatum().addTo(out);
    }

    private static long parseClock(byte[] data, int at, int end) {
        int hourDigits = data[at + 2] == ':' ? 2 : 3;
        int minutes = at + hourDigits + 1;
        long fraction = 0;
        for (int i = minutes + 6; i < minutes + 6 + FRACTION_DIGITS; i++) {
            fraction = 10 * fraction + (i < end ? data[i] - '0' : 0);
        }
        return clock(digits(data, at, hourDigits), digits(data, minutes, 2), digits(data, minutes + 3, 2)) + fraction;
    }

    private static long clock(long hours, long minutes, long seconds) {
        return ((hours * 60 + minutes) * 60 + seconds) * SECOND;
    }

    private static int digits(byte[] data, int at, int count) {
        int value = 0;
        for (int i = at; i < at + count; i++) {
            value = 10 * value + data[i] - '0';
        }
        return value;
    }
}
