package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Times;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads text by a template, for {@code to_date} and {@code to_timestamp}. Like PostgreSQL, it is loose about separators. */
final class TimeScanner {
    private static final Pattern NUMBER = Pattern.compile("[+-]?\\d+");

    private final String text;
    private int at;
    /** Spaces passed since the last field, which stand in for as many of the template's separators. */
    private int spareSpaces;

    private int year;
    private int month;
    private int day;
    private int dayOfYear;
    private boolean isoYear;
    private int isoWeek;
    private int isoDay;
    private int hour;
    private int minute;
    private int second;
    private long micros;
    private int precision = 6;
    private boolean twelveHourClock;
    private boolean afternoon;
    private int zoneSign = 1;
    private long zoneMinutes;
    private boolean hasOffset;

    TimeScanner(String text, List<TimeTemplate.Part> template) {
        this.text = text;
        skipSpaces();
        for (int i = 0; i < template.size() && at < text.length(); i++) {
            TimeTemplate.Part part = template.get(i);
            if (part.field().isEmpty()) {
                part.text().chars().forEach(this::skipLiteral);
            } else {
                boolean delimited = i + 1 == template.size() || !startsWithDigit(template.get(i + 1));
                skipSpaces();
                readField(
                        part.field(),
                        delimited || part.compact() || !part.ordinal().isEmpty());
                at = Math.min(text.length(), at + part.ordinal().length());
                spareSpaces = 0;
                skipSpaces();
            }
        }
        if (twelveHourClock && (hour < 1 || hour > 12)) {
            throw invalid("the hour of a 12-hour clock");
        }
        hour = twelveHourClock ? hour % 12 + (afternoon ? 12 : 0) : hour;
    }

    long date() {
        if (hour < 0
                || hour > 23
                || minute < 0
                || minute > 59
                || second < 0
                || second > 59
                || micros < 0
                || micros >= MICROS_PER_SECOND) {
            throw outOfRange();
        }
        try {
            int fullYear = year < 0 ? year + 1 : year;
            LocalDate date = isoYear
                    ? isoDate(fullYear)
                    : dayOfYear != 0
                            ? LocalDate.ofYearDay(fullYear, dayOfYear)
                            : LocalDate.of(fullYear, month == 0 ? 1 : month, day == 0 ? 1 : day);
            return Times.checkedDate(Times.days(date));
        } catch (DateTimeException _) {
            throw outOfRange();
        }
    }

    private LocalDate isoDate(int fullYear) {
        if (month != 0 || day != 0 || dayOfYear != 0) {
            throw new SqlException(SqlState.INVALID_DATETIME_FORMAT, "invalid combination of date conventions");
        }
        if (isoWeek == 0) {
            return LocalDate.of(fullYear, 1, 1);
        }
        return LocalDate.of(fullYear, 1, 4)
                .with(DayOfWeek.MONDAY)
                .plusWeeks(isoWeek - 1L)
                .plusDays(Math.clamp(isoDay, 1, 7) - 1L);
    }

    /** @param assumed the zone, unless the text gives an offset */
    long timestamp(ZoneId assumed) {
        long minutes = hour * 60L + minute - zoneSign * zoneMinutes;
        long read = Times.timestamp(date(), minutes * MICROS_PER_MINUTE + second * MICROS_PER_SECOND + micros);
        return Times.round(hasOffset ? read : TimeFunctions.toInstant(read, assumed), precision);
    }

    private static boolean startsWithDigit(TimeTemplate.Part part) {
        return part.field().isEmpty()
                ? part.text().matches("\\d.*")
                : part.field().matches("I?Y+|I[WD]|D+|HH.*|M[MIS]|SS|US|FF.|TZM");
    }

    private void readField(String field, boolean delimited) {
        switch (field) {
            case "YYYY" -> year = number(field, 4, delimited);
            case "YY" -> {
                int start = at;
                year = number(field, 2, delimited);
                year += at - start >= 4 ? 0 : year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
            }
            case "IYYY" -> {
                year = number(field, 4, delimited);
                isoYear = true;
            }
            case "IW" -> isoWeek = isoPart(field, 2, delimited);
            case "ID" -> isoDay = isoPart(field, 1, delimited);

            case "MM" -> month = number(field, 2, delimited);
            case "MONTH", "MON" ->
                month = 1 + name(field, Stream.of(Month.values()).map(Month::name), field.equals("MON"));
            case "DAY", "DY" -> name(field, Stream.of(DayOfWeek.values()).map(DayOfWeek::name), field.equals("DY"));
            case "DD" -> day = number(field, 2, delimited);
            case "DDD" -> dayOfYear = number(field, 3, delimited);
            case "HH", "HH12", "HH24" -> {
                hour = number(field, 2, delimited);
                twelveHourClock |= !field.equals("HH24");
            }
            case "MI" -> minute = number(field, 2, delimited);
            case "SS" -> second = number(field, 2, delimited);
            case "MS" -> micros += 1000 * fraction(field, 3, delimited);
            case "US", "FF6" -> micros += fraction(field, 6, delimited);
            case "FF1", "FF2", "FF3", "FF4", "FF5" -> {
                precision = field.charAt(2) - '0';
                int start = at;
                micros += number(field, precision, delimited) * Math.powExact(10L, Math.max(0, 6 - (at - start)));
            }
            case "AM", "PM" -> {
                afternoon = name(field, Stream.of("AM", "PM"), false) == 1;
                twelveHourClock = true;
            }
            case "TZH" -> readZoneHours(field, delimited);
            case "OF" -> {
                readZoneHours(field, delimited);
                if (text.startsWith(":", at)) {
                    at++;
                    zoneMinutes += zonePart(number(field, 2, delimited), 59);
                }
            }
            case "TZM" -> zoneMinutes += zonePart(number(field, 2, delimited), 59);
            default -> throw SqlException.unsupported(field + " in a template for input");
        }
    }

    private int number(String field, int width, boolean delimited) {
        Matcher number =
                NUMBER.matcher(text).region(at, delimited ? text.length() : Math.min(text.length(), at + width));
        if (!number.lookingAt() || (!delimited && number.end() - at < width)) {
            throw invalid(field);
        }
        at = number.end();
        try {
            return Integer.parseInt(number.group());
        } catch (NumberFormatException _) {
            throw outOfRange();
        }
    }

    private int isoPart(String field, int width, boolean delimited) {
        if (!isoYear) {
            throw SqlException.unsupported(field + " before IYYY in a template for input");
        }
        return number(field, width, delimited);
    }

    private long fraction(String field, int digits, boolean delimited) {
        int start = at;
        return number(field, digits, delimited) * Math.powExact(10L, Math.max(0, digits - (at - start)));
    }

    private void readZoneHours(String field, boolean delimited) {
        // A separator in the template may have taken the sign.
        boolean taken = text.startsWith("-", at - 1);
        zoneSign = taken || text.startsWith("-", at) ? -1 : 1;
        at += text.startsWith("-", at) || text.startsWith("+", at) ? 1 : 0;
        zoneMinutes += 60 * zonePart(number(field, 2, delimited), 15);
    }

    private long zonePart(int value, int most) {
        hasOffset = true;
        if (value < 0 || value > most) {
            throw Errors.zoneOutOfRange(text);
        }
        return value;
    }

    /** Takes one of the names, and returns its index. */
    private int name(String field, Stream<String> fullNames, boolean abbreviated) {
        List<String> names =
                fullNames.map(name -> abbreviated ? name.substring(0, 3) : name).toList();
        for (int i = 0; i < names.size(); i++) {
            if (text.regionMatches(true, at, names.get(i), 0, names.get(i).length())) {
                at += names.get(i).length();
                return i;
            }
        }
        throw invalid(field);
    }

    private void skipLiteral(int c) {
        if (at == text.length()) {
            return;
        }
        if (isSeparator(c)) {
            if (isSeparator(text.charAt(at))) {
                at++;
            } else {
                spareSpaces--;
            }
        } else if (spareSpaces > 0) {
            spareSpaces--;
        } else {
            at++;
        }
    }

    private static boolean isSeparator(int c) {
        return c < 127 && !Ascii.isLetter(c) && !Ascii.isDigit(c);
    }

    private void skipSpaces() {
        for (; at < text.length() && Ascii.isSpace(text.charAt(at)); at++) {
            spareSpaces++;
        }
    }

    private SqlException invalid(String field) {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT, "invalid value for " + field + " in \"" + text + "\"");
    }

    private SqlException outOfRange() {
        return Errors.datetimeOverflow("date/time field value out of range: \"" + text + "\"");
    }
}
