package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Reads the spelling that programs send, {@code 2027-01-04[ 12:30:00[.123456][Z|+01[:30]]]}, without the general parser. */
final class IsoTimestamps {
    /** The result for any other spelling, and for a field out of range. */
    static final long NO_MATCH = Long.MIN_VALUE;

    private static final int DATE_LENGTH = 10;
    private static final int SECONDS_LENGTH = 19;
    private static final int MICROS_LENGTH = 26;
    private static final int HOURS_LENGTH = "+00".length();
    private static final int MINUTES_LENGTH = "+00:00".length();
    /** It makes any field that it is part of negative. */
    private static final int NOT_DIGITS = -1_000_000;

    private IsoTimestamps() {}

    static long parse(String text, @Nullable ZoneId assumed) {
        byte[] utf8 = text.getBytes(UTF_8);
        return parse(utf8, 0, utf8.length, assumed);
    }

    /** @param assumed the zone of a text that names no offset, which matches only in UTC; null if any offset is to be ignored */
    static long parse(byte[] text, int start, int length, @Nullable ZoneId assumed) {
        int end = start + length;
        int sign = Math.min(end, start + SECONDS_LENGTH);
        while (sign < end && text[sign] != '+' && text[sign] != '-' && text[sign] != 'Z') {
            sign++;
        }
        long local = local(text, start, sign - start);
        if (sign == end) {
            return assumed == null || assumed.equals(ZoneOffset.UTC) ? local : NO_MATCH;
        }
        long offset = offset(text, sign, end - sign);
        return local == NO_MATCH || offset == NO_MATCH ? NO_MATCH : assumed == null ? local : local - offset;
    }

    private static long offset(byte[] text, int at, int length) {
        if (text[at] == 'Z') {
            return length == 1 ? 0 : NO_MATCH;
        }
        if (length != HOURS_LENGTH && length != MINUTES_LENGTH) {
            return NO_MATCH;
        }
        int hours = pair(text, at + 1);
        int minutes = length == HOURS_LENGTH ? 0 : pairAfter(':', text, at + HOURS_LENGTH);
        if ((hours | minutes) < 0 || hours > 15 || minutes > 59) {
            return NO_MATCH;
        }
        return (text[at] == '+' ? 1 : -1) * (hours * MICROS_PER_HOUR + minutes * MICROS_PER_MINUTE);
    }

    private static long local(byte[] text, int at, int length) {
        if (length != DATE_LENGTH && (length < SECONDS_LENGTH || length > MICROS_LENGTH)) {
            return NO_MATCH;
        }
        int year = pair(text, at) * 100 + pair(text, at + 2);
        int month = pairAfter('-', text, at + 4);
        int day = pairAfter('-', text, at + 7);
        long micros = length == DATE_LENGTH ? 0 : timeOfDay(text, at, length);
        if (micros == NO_MATCH
                || year < 1
                || month < 1
                || month > 12
                || day < 1
                || day > Month.of(month).length(Year.isLeap(year))) {
            return NO_MATCH;
        }
        return Times.days(LocalDate.of(year, month, day)) * MICROS_PER_DAY + micros;
    }

    private static long timeOfDay(byte[] text, int at, int length) {
        int hour = pairAfter(text[at + DATE_LENGTH] == 'T' ? 'T' : ' ', text, at + DATE_LENGTH);
        int minute = pairAfter(':', text, at + 13);
        int second = pairAfter(':', text, at + 16);
        int fraction = length == SECONDS_LENGTH ? 0 : fraction(text, at, length);
        return (hour | minute | second | fraction) < 0 || hour > 23 || minute > 59 || second > 59
                ? NO_MATCH
                : ((hour * 60L + minute) * 60 + second) * MICROS_PER_SECOND + fraction;
    }

    private static int fraction(byte[] text, int at, int length) {
        int micros = 0;
        for (int i = SECONDS_LENGTH + 1; i < MICROS_LENGTH; i++) {
            if (i < length && !Ascii.isDigit(text[at + i])) {
                return NOT_DIGITS;
            }
            micros = micros * 10 + (i < length ? text[at + i] - '0' : 0);
        }
        return text[at + SECONDS_LENGTH] == '.' ? micros : NOT_DIGITS;
    }

    private static int pairAfter(char mark, byte[] text, int at) {
        return text[at] == mark ? pair(text, at + 1) : NOT_DIGITS;
    }

    private static int pair(byte[] text, int at) {
        return Ascii.isDigit(text[at]) && Ascii.isDigit(text[at + 1])
                ? (text[at] - '0') * 10 + (text[at + 1] - '0')
                : NOT_DIGITS;
    }
}
