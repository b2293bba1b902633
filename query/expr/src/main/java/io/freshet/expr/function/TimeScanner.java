package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.function.ScannedTime.Slot;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.TimeZones;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads text by a template, for {@code to_date} and {@code to_timestamp}. Unless FX says otherwise, it is loose about separators. */
final class TimeScanner {
    private static final Pattern NUMBER = Pattern.compile("\\s*+([+-]?\\d+)");
    private static final Pattern THOUSANDS = Pattern.compile("\\s*+([+-]?\\d{1,6}),\\s*+([+-]\\d{1,2}|\\d{1,3})");
    private static final Pattern NUMERIC_FIELD = Pattern.compile("I?Y+|Y,YYY|[CIJQW]+|I?D+|HH.*|M[MIS]|S+|US|FF.|TZM");
    private static final Pattern GREGORIAN_FIELD = Pattern.compile("D+|MM|MON.*|RM|W+|Y.*");
    private static final List<String> ROMAN =
            List.of("XII", "XI", "X", "IX", "VIII", "VII", "VI", "V", "IV", "III", "II", "I");
    private static final int MAX_ABBREVIATION = 10;

    private final String text;
    private final ScannedTime time;
    private final @Nullable String session;
    private int at;
    private boolean exact;

    /** Spaces and separators passed since the last field, less those of the template. */
    private int spare;

    /** Whether the number that is being read ends at the first other character, and not after its usual width. */
    private boolean delimited;

    private TimeScanner(String text, @Nullable String session) {
        this.session = session;
        this.text = text;
        this.time = new ScannedTime(text);
    }

    static ScannedTime scan(String text, List<TimeTemplate.Part> template, @Nullable String session) {
        TimeScanner scanner = new TimeScanner(text, session);
        for (int i = 0; i < template.size() && scanner.at < text.length(); i++) {
            TimeTemplate.Part part = template.get(i);
            if (part.field().isEmpty() ? i == 0 : !part.field().equals("FX")) {
                scanner.skipSpaces();
            }
            if (part.field().isEmpty()) {
                part.text().codePoints().forEach(c -> scanner.skipLiteral(!part.quoted() && isSeparator(c)));
            } else {
                scanner.read(part, i + 1 == template.size() || !startsWithDigit(template.get(i + 1)));
            }
        }
        return scanner.time;
    }

    private static boolean startsWithDigit(TimeTemplate.Part part) {
        return part.field().isEmpty()
                ? !part.text().isEmpty() && Ascii.isDigit(part.text().charAt(0))
                : NUMERIC_FIELD.matcher(part.field()).matches();
    }

    private void read(TimeTemplate.Part part, boolean beforeSeparator) {
        String field = part.field();
        delimited = beforeSeparator || part.compact() || !part.ordinal().isEmpty();
        if (field.startsWith("I") || GREGORIAN_FIELD.matcher(field).matches()) {
            time.useIsoWeeks(field.startsWith("I"));
        }
        readField(field);
        for (int i = 0;
                i < part.ordinal().length() && NUMERIC_FIELD.matcher(field).matches();
                i++) {
            skipCharacter();
        }
        spare = exact ? spare : 0;
        skipSpaces();
    }

    private void readField(String field) {
        switch (field) {
            case "FX" -> exact = true;
            case "YYYY", "IYYY", "YYY", "IYY", "YY", "IY", "Y", "I" -> {
                int start = at;
                int year = number(field, field.length());
                boolean whole = field.length() == 4 || at - start >= 4 || year >= 1000;
                time.setYear(
                        field,
                        year,
                        year + (whole ? 0 : year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000),
                        field.length());
            }
            case "Y,YYY" -> {
                Matcher parts = take(THOUSANDS, text.length(), field);
                int year = Integer.parseInt(parts.group(1)) * 1000 + Integer.parseInt(parts.group(2));
                time.setYear(field, year, year, 4);
            }
            case "CC" -> time.set(Slot.CENTURY, field, number(field, 2));
            case "BC", "AD", "B.C.", "A.D." -> time.set(Slot.BEFORE_CHRIST, field, either(field, "AD", "BC"));
            case "J" -> time.set(Slot.JULIAN, field, number(field, 1));
            case "Q" -> number(field, 1);
            case "MM" -> time.set(Slot.MONTH, field, number(field, 2));
            case "MONTH", "MON" ->
                time.set(
                        Slot.MONTH,
                        field,
                        1 + name(field, Stream.of(Month.values()).map(Month::name), field.equals("MON")));
            case "RM" -> time.set(Slot.MONTH, field, 12 - name(field, ROMAN.stream(), false));
            case "WW", "IW" -> time.set(Slot.WEEK, field, number(field, 2));
            case "W" -> time.set(Slot.WEEK_OF_MONTH, field, number(field, 1));
            case "DD" -> time.set(Slot.DAY, field, number(field, 2));
            case "DDD", "IDDD" -> time.set(Slot.DAY_OF_YEAR, field, number(field, 3));
            case "D" -> time.set(Slot.WEEKDAY, field, number(field, 1));
            case "ID" -> {
                int fromMonday = number(field, 1);
                time.set(Slot.WEEKDAY, field, fromMonday, fromMonday < 7 ? fromMonday + 1 : 1);
            }
            case "DAY", "DY" -> {
                int fromSunday =
                        (1 + name(field, Stream.of(DayOfWeek.values()).map(DayOfWeek::name), field.equals("DY"))) % 7;
                time.set(Slot.WEEKDAY, field, fromSunday, fromSunday + 1);
            }
            case "TZH", "TZM", "TZ", "OF" -> readZone(field);
            default -> readClock(field);
        }
    }

    private void readClock(String field) {
        time.twelveHours |=
                field.equals("HH") || field.equals("HH12") || field.startsWith("A") || field.startsWith("P");
        switch (field) {
            case "HH", "HH12", "HH24" -> time.set(Slot.HOUR, field, number(field, 2));
            case "MI" -> time.set(Slot.MINUTE, field, number(field, 2));
            case "SS" -> time.set(Slot.SECOND, field, number(field, 2));
            case "SSSS", "SSSSS" -> time.set(Slot.SECOND_OF_DAY, field, number(field, field.length()));
            case "MS" -> readFraction(Slot.MILLISECOND, field, 3, 3);
            case "US" -> readFraction(Slot.MICROSECOND, field, 6, 6);
            case "AM", "PM", "A.M.", "P.M." -> time.set(Slot.AFTERNOON, field, either(field, "AM", "PM"));
            default -> {
                time.precision = field.charAt(2) - '0';
                readFraction(Slot.MICROSECOND, field, time.precision, 6);
            }
        }
    }

    private void readZone(String field) {
        if (field.equals("TZM")) {
            time.zoneSign = time.zoneSign == 0 ? 1 : time.zoneSign;
            time.set(Slot.ZONE_MINUTES, field, number(field, 2));
            return;
        }
        for (int end = Math.min(text.length(), at + MAX_ABBREVIATION); field.equals("TZ") && end > at; end--) {
            TimeZones.Abbreviation abbreviation = TimeZones.abbreviation(Ascii.lower(text.substring(at, end)), session);
            if (abbreviation != null) {
                time.zone = abbreviation.zone();
                time.zoneSign = 0;
                at = end;
                return;
            }
        }
        boolean signed = at < text.length() && "+- ".indexOf(text.charAt(at)) >= 0;
        // A separator in the template may have taken the sign.
        time.zoneSign = (signed ? text.startsWith("-", at++) : spare > 0 && text.startsWith("-", at - 1)) ? -1 : 1;
        time.set(Slot.ZONE_HOURS, field, number(field, 2));
        if (!field.equals("TZH") && text.startsWith(":", at)) {
            at++;
            time.set(Slot.ZONE_MINUTES, field, number(field, 2));
        }
    }

    private int number(String field, int width) {
        int start = at;
        while (start < text.length() && Ascii.isSpace(text.charAt(start))) {
            start++;
        }
        Matcher number = take(NUMBER, delimited ? text.length() : Math.min(text.length(), start + width), field);
        if (!delimited && at - start < width) {
            throw invalid(field);
        }
        try {
            return Integer.parseInt(number.group(1));
        } catch (NumberFormatException _) {
            throw time.outOfRange();
        }
    }

    private Matcher take(Pattern pattern, int limit, String field) {
        Matcher match = pattern.matcher(text).region(at, limit);
        if (!match.lookingAt()) {
            throw invalid(field);
        }
        at = match.end();
        return match;
    }

    private void readFraction(Slot slot, String field, int width, int digits) {
        int start = at;
        int written = number(field, width);
        time.set(slot, field, written, written * Math.powExact(10, Math.max(0, digits - (at - start))));
    }

    /** 0 or 1, for two abbreviations that have points if the field does. */
    private int either(String field, String first, String second) {
        return name(
                field,
                Stream.of(first, second).map(name -> field.contains(".") ? name.replaceAll("\\w", "$0.") : name),
                false);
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

    private void skipLiteral(boolean separator) {
        if (exact || (separator ? at < text.length() && isSeparator(text.charAt(at)) : spare <= 0)) {
            skipCharacter();
        } else {
            spare--;
        }
    }

    private void skipCharacter() {
        at = at < text.length() ? text.offsetByCodePoints(at, 1) : at;
    }

    private static boolean isSeparator(int c) {
        return c < 127 && !Ascii.isLetter(c) && !Ascii.isDigit(c);
    }

    private void skipSpaces() {
        for (; !exact && at < text.length() && Ascii.isSpace(text.charAt(at)); at++) {
            spare++;
        }
    }

    private SqlException invalid(String field) {
        return ScannedTime.malformed("invalid value for " + field + " in \"" + text + "\"");
    }
}
