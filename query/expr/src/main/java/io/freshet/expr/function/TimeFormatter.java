package io.freshet.expr.function;

import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_MINUTE;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.SessionZones;
import io.freshet.expr.value.TimeUnit;
import io.freshet.expr.value.Times;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code to_char} of timestamps and intervals, in English. */
final class TimeFormatter {
    private static final List<String> ROMAN_MONTHS =
            List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
    private static final int NAME_WIDTH = 9;

    private TimeFormatter() {}

    /**
     * Null for an empty template, as in PostgreSQL.
     *
     * @param zone null for a timestamp without time zone
     * @param zoneName the session's name for the zone; null for UTC
     */
    static @Nullable String format(
            long timestamp, @Nullable ZoneId zone, @Nullable String zoneName, List<TimeTemplate.Part> template) {
        long local = zone == null ? timestamp : TimeFunctions.toLocal(timestamp, zone);
        String offset = Times.formatOffset(local - timestamp, true).substring(0, "+00:00".length());
        return join(template, Times.timeOf(local), part -> switch (part.field()) {
            case "TZ" -> zone == null ? "" : inCaseOf(part, SessionZones.abbreviation(zoneName, timestamp));
            case "OF" -> (part.compact() ? offset.replaceFirst("^(.)0", "$1") : offset).replace(":00", "");
            case "TZH" -> offset.substring(0, 3);
            case "TZM" -> offset.substring(4);
            default -> dateField(part, Times.dayOf(local));
        });
    }

    static @Nullable String format(Interval span, List<TimeTemplate.Part> template) {
        return join(template, span.micros(), part -> switch (part.field()) {
            case "YYYY" -> number(part, span.months() / 12, 4);
            case "YY" -> number(part, span.months() / 12 % 100, 2);
            case "MM" -> number(part, span.months() % 12, 2);
            case "DD" -> number(part, span.days(), span.days() < 0 ? 1 : 2);
            case "DDD" -> {
                long days = (long) span.months() * Interval.DAYS_PER_MONTH + span.days();
                yield number(part, days, days < 0 ? 2 : 3);
            }
            default -> throw SqlException.unsupported(part.field() + " in an interval's template");
        });
    }

    private static @Nullable String join(
            List<TimeTemplate.Part> template, long micros, Function<TimeTemplate.Part, String> otherFields) {
        StringBuilder out = new StringBuilder();
        for (TimeTemplate.Part part : template) {
            String clock = clockField(part, micros);
            out.append(clock != null ? clock : otherFields.apply(part));
        }
        return template.isEmpty() ? null : out.toString();
    }

    private static @Nullable String clockField(TimeTemplate.Part part, long micros) {
        long hour = micros / MICROS_PER_HOUR;
        return switch (part.field()) {
            case "" -> part.text();
            case "FX" -> "";
            // PostgreSQL leaves room for a sign even when a negative hour is shown as 12.
            case "HH", "HH12" -> hour % 12 == 0 ? number(part, 12, hour < 0 ? 3 : 2) : number(part, hour % 12, 2);
            case "HH24" -> number(part, hour, 2);
            case "MI" -> number(part, micros / MICROS_PER_MINUTE % 60, 2);
            case "SS" -> number(part, micros / MICROS_PER_SECOND % 60, 2);
            case "SSSS", "SSSSS" -> number(part, micros / MICROS_PER_SECOND, 1);
            case "MS" -> fraction(micros, 3);
            case "US" -> fraction(micros, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
                fraction(micros, part.field().charAt(2) - '0');
            case "AM", "PM" -> inCaseOf(part, hour % 24 >= 12 ? "PM" : "AM");
            case "A.M.", "P.M." -> inCaseOf(part, hour % 24 >= 12 ? "P.M." : "A.M.");
            default -> null;
        };
    }

    private static String dateField(TimeTemplate.Part part, long days) {
        LocalDate date = Times.date(days);
        int year = Times.yearOfEra(date);
        int digits = part.field().length();
        return switch (part.field()) {
            case "YYYY", "YYY", "YY", "Y" -> lastDigits(part, year, digits);
            case "Y,YYY" -> year / 1000 + "," + Ascii.padded(year % 1000, 3) + ordinal(part, year);
            case "IYYY", "IYY", "IY", "I" ->
                lastDigits(part, Math.abs(Extraction.ofDate(TimeUnit.ISOYEAR, days)), digits);
            case "AD", "BC" -> inCaseOf(part, date.getYear() > 0 ? "AD" : "BC");
            case "A.D.", "B.C." -> inCaseOf(part, date.getYear() > 0 ? "A.D." : "B.C.");
            case "CC" -> number(part, Extraction.ofDate(TimeUnit.CENTURY, days), 2);
            case "Q" -> number(part, Extraction.ofDate(TimeUnit.QUARTER, days), 1);
            case "MONTH" -> name(part, date.getMonth().name(), NAME_WIDTH);
            case "MON" -> inCaseOf(part, date.getMonth().name().substring(0, 3));
            case "MM" -> number(part, date.getMonthValue(), 2);
            case "RM" -> name(part, ROMAN_MONTHS.get(date.getMonthValue() - 1), 4);
            case "DAY" -> name(part, date.getDayOfWeek().name(), NAME_WIDTH);
            case "DY" -> inCaseOf(part, date.getDayOfWeek().name().substring(0, 3));
            case "DDD" -> number(part, date.getDayOfYear(), 3);
            case "DD" -> number(part, date.getDayOfMonth(), 2);
            case "D" -> number(part, Extraction.ofDate(TimeUnit.DOW, days) + 1, 1);
            case "ID" -> number(part, date.getDayOfWeek().getValue(), 1);
            case "IDDD" ->
                number(
                        part,
                        7 * (Extraction.ofDate(TimeUnit.WEEK, days) - 1)
                                + date.getDayOfWeek().getValue(),
                        3);
            case "W" -> number(part, Math.ceilDiv(date.getDayOfMonth(), 7), 1);
            case "WW" -> number(part, Math.ceilDiv(date.getDayOfYear(), 7), 2);
            case "IW" -> number(part, Extraction.ofDate(TimeUnit.WEEK, days), 2);
            case "J" -> number(part, Extraction.ofDate(TimeUnit.JULIAN, days), 1);
            default -> throw new IllegalStateException("no such field: " + part.field());
        };
    }

    private static String lastDigits(TimeTemplate.Part part, long year, int digits) {
        return number(part, digits == 4 ? year : year % Math.powExact(10, digits), digits);
    }

    private static String fraction(long micros, int digits) {
        long value = micros % MICROS_PER_SECOND / Math.powExact(10, 6 - digits);
        return Ascii.padded(value, value < 0 ? digits - 1 : digits);
    }

    private static String number(TimeTemplate.Part part, long value, int width) {
        return Ascii.padded(value, part.compact() ? 0 : width) + ordinal(part, value);
    }

    private static String ordinal(TimeTemplate.Part part, long value) {
        return ordinal(part.ordinal(), value);
    }

    /** A number's English suffix, if the field is {@code TH} or {@code th}. */
    static String ordinal(String field, long value) {
        int last = Math.abs(value % 100) / 10 == 1 ? 0 : (int) Math.abs(value % 10);
        String suffix = List.of("th", "st", "nd", "rd").get(last <= 3 ? last : 0);
        return switch (field) {
            case "th" -> suffix;
            case "TH" -> Ascii.upper(suffix);
            default -> "";
        };
    }

    private static String name(TimeTemplate.Part part, String name, int width) {
        return inCaseOf(part, name) + " ".repeat(part.compact() ? 0 : width - name.length());
    }

    /** An upper-case name, in the case that the field was written in. */
    private static String inCaseOf(TimeTemplate.Part part, String name) {
        if (part.text().equals(part.field())) {
            return name;
        }
        return Character.isLowerCase(part.text().charAt(0))
                ? Ascii.lower(name)
                : name.charAt(0) + Ascii.lower(name.substring(1));
    }
}
