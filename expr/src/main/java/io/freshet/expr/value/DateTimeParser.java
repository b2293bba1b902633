package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_DAY;
import static io.freshet.expr.value.Times.MICROS_PER_HOUR;
import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.TypeKind;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads dates, times and timestamps in the many spellings that PostgreSQL takes. */
final class DateTimeParser {
    private static final int MAX_LENGTH = 256;
    private static final Pattern TOKEN = Pattern.compile("""
            (?<clock>\\d++:[\\d:.]*+)
            | (?<date>\\d++(?:-\\d[\\d-]*+ | /\\d[\\d/]*+ | \\.\\d++\\.[\\d.]*+
                | -[a-z][a-z\\d-]*+ | /[a-z][a-z\\d/]*+ | \\.[a-z][a-z\\d.]*+)
              | (?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*+[-/.][\\d/.-]++)
            | (?<number>\\d++(?![-/])(?:\\.\\d*+)?+)
            | (?<offset>[+-]\\s*+\\d[\\d:]*+)
            | (?<julian>j\\d++)
            | (?<word>t(?=\\d) | [+-]?+[a-z]++(?:[-+/\\d][a-z\\d+/_:-]*+)?+)
            | [\\s\\p{Punct}&&[^+-]]
            """, Pattern.COMMENTS);
    private static final Pattern CLOCK = Pattern.compile("(\\d++):(\\d*+)(?::(\\d*+))?+(\\.\\d*+)?+");
    private static final Pattern PACKED_CLOCK = Pattern.compile("(\\d\\d)(\\d\\d)(\\d\\d)?+(\\.\\d*+)?+");
    private static final Pattern OFFSET =
            Pattern.compile("([+-])\\s*+(?:(\\d+)(\\d\\d)|(\\d++)(?::(\\d*+)(?::(\\d*+))?+)?+)");
    private static final Pattern DATE_PART = Pattern.compile("[a-z\\d]++");
    private static final Pattern WEEKDAY =
            Pattern.compile("sun(day)?|mon(day)?|tue(s|sday)?|wed(s|nesday)?|thu(r|rs|rsday)?|fri(day)?|sat(urday)?");

    private final String text;
    private final TypeKind kind;
    private final DateFields date = new DateFields();
    private boolean hasClock;
    private long micros;
    private @Nullable ZoneId zone;
    /** Its own abbreviations come before those that are the same in every session. */
    private ZoneId sessionZone = ZoneOffset.UTC;

    private @Nullable String meridiem;
    private long infinity;
    private long days;

    private DateTimeParser(String text, TypeKind kind) {
        this.text = text;
        this.kind = kind;
    }

    static long date(String text) {
        long iso = IsoTimestamps.parse(text, false);
        if (iso != IsoTimestamps.NO_MATCH) {
            return Times.dayOf(iso);
        }
        long days = new DateTimeParser(text, TypeKind.DATE).parse().days;
        return Times.isFinite(days) ? Times.checkedDate(days) : days;
    }

    static long time(String text) {
        return new DateTimeParser(text, TypeKind.TIME).parse().micros;
    }

    /** @param assumed the zone of a time that names none; null for a timestamp without time zone */
    static long timestamp(String text, @Nullable ZoneId assumed) {
        boolean zoned = assumed != null;
        long iso = IsoTimestamps.parse(text, zoned);
        if (iso != IsoTimestamps.NO_MATCH
                && (assumed == null || assumed.equals(ZoneOffset.UTC) || IsoTimestamps.hasOffset(text))) {
            return iso;
        }
        DateTimeParser parsed = new DateTimeParser(text, zoned ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP);
        parsed.sessionZone = assumed == null ? ZoneOffset.UTC : assumed;
        var _ = parsed.parse();
        ZoneId zone = parsed.zone != null ? parsed.zone : assumed;
        long offset = zoned && zone != null && Times.isFinite(parsed.days)
                ? TimeZones.offsetAtLocal(zone, parsed.days, parsed.micros)
                : 0;
        return Times.timestamp(parsed.days, parsed.micros - offset);
    }

    private DateTimeParser parse() {
        require(text.length() <= MAX_LENGTH);
        try {
            Matcher token = TOKEN.matcher(Ascii.lower(text));
            for (int at = 0; at < text.length(); at = token.end()) {
                require(token.region(at, text.length()).lookingAt());
                read(token);
            }
            finish();
            return this;
        } catch (DateTimeException | NumberFormatException _) {
            throw fieldOutOfRange();
        }
    }

    private void read(Matcher token) {
        String field = token.group();
        if (token.group("clock") != null) {
            readClock(CLOCK.matcher(field));
        } else if (token.group("date") != null) {
            readDate(field);
        } else if (token.group("number") != null) {
            readNumber(field);
        } else if (token.group("offset") != null) {
            readOffset(field);
        } else if (token.group("julian") != null) {
            require(date.set(Times.date(Integer.parseInt(field.substring(1)) - Times.JULIAN_EPOCH)));
        } else if (token.group("word") != null) {
            readWord(field);
        }
    }

    private void finish() {
        if (meridiem != null) {
            if (micros >= 13 * MICROS_PER_HOUR) {
                throw fieldOutOfRange();
            }
            micros = micros % (12 * MICROS_PER_HOUR) + (meridiem.equals("pm") ? 12 * MICROS_PER_HOUR : 0);
        }
        require(kind == TypeKind.TIME ? hasClock && infinity == 0 : date.isComplete() || infinity != 0);
        days = date.isComplete() ? date.days() : infinity;
    }

    private void readClock(Matcher clock) {
        require(!hasClock && clock.matches());
        hasClock = true;
        // With a fraction, two fields are minutes and seconds.
        boolean noHour = clock.group(3) == null
                && clock.group(4) != null
                && clock.pattern().equals(CLOCK);
        long hour = noHour ? 0 : number(clock.group(1));
        long minute = number(clock.group(noHour ? 1 : 2));
        long second = number(clock.group(noHour ? 2 : 3));
        micros = ((hour * 60 + minute) * 60 + second) * MICROS_PER_SECOND + fractionMicros(clock.group(4));
        if (minute > 59 || second > 60 || micros > MICROS_PER_DAY) {
            throw fieldOutOfRange();
        }
    }

    /** The microseconds in a fraction of a second that starts with its point, or in none. */
    static long fractionMicros(@Nullable String fraction) {
        return fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * MICROS_PER_SECOND);
    }

    private static int number(@Nullable String digits) {
        return digits == null || digits.isEmpty() ? 0 : Integer.parseInt(digits);
    }

    private void readDate(String field) {
        int minus = field.indexOf('-');
        if (date.isComplete() && minus > 0) {
            readClock(PACKED_CLOCK.matcher(field.substring(0, minus)));
            readOffset(field.substring(minus));
            return;
        }
        List<String> parts =
                DATE_PART.matcher(field).results().map(MatchResult::group).toList();
        for (String part : parts) {
            if (Ascii.isLetter(part.charAt(0))) {
                require(monthNamed(part) > 0 && date.addMonthName(monthNamed(part)));
            }
        }
        for (String part : parts) {
            if (Ascii.isDigit(part.charAt(0))) {
                require(part.chars().allMatch(Ascii::isDigit) && date.addNumber(part));
            }
        }
        require(date.isComplete());
    }

    private void readNumber(String field) {
        if (date.isComplete() || kind == TypeKind.TIME) {
            readClock(PACKED_CLOCK.matcher(field));
        } else if (field.contains(".")) {
            readDate(field);
        } else {
            require((field.length() >= 6 && date.isEmpty()) ? date.addRunTogether(field) : date.addNumber(field));
        }
    }

    private void readOffset(String field) {
        Matcher offset = OFFSET.matcher(field);
        require(zone == null && offset.matches());
        boolean packed = offset.group(2) != null;
        int hours = number(offset.group(packed ? 2 : 4));
        int minutes = number(offset.group(packed ? 3 : 5));
        int seconds = number(offset.group(6));
        if (hours > 15 || minutes > 59 || seconds > 59) {
            throw Errors.zoneOutOfRange(text);
        }
        zone = ZoneOffset.ofTotalSeconds((field.startsWith("-") ? -1 : 1) * ((hours * 60 + minutes) * 60 + seconds));
    }

    private void readWord(String word) {
        switch (word) {
            case "t", "at", "on", "ad" -> {}
            case "bc" -> date.setBeforeChrist();
            case "am", "pm" -> {
                require(meridiem == null);
                meridiem = word;
            }
            case "infinity", "+infinity", "-infinity" -> {
                requireAlone(word);
                infinity = word.startsWith("-") ? Times.NEGATIVE_INFINITY : Times.INFINITY;
            }
            case "epoch" -> {
                requireAlone(word);
                require(date.set(LocalDate.EPOCH));
                zone = ZoneOffset.UTC;
            }
            case "allballs" -> readClock(CLOCK.matcher("0:0"));
            case "now", "today", "tomorrow", "yesterday" ->
                throw SqlException.unsupported("\"" + word + "\" within a value");
            default -> readName(word);
        }
    }

    private void readName(String word) {
        if (monthNamed(word) > 0) {
            require(date.addMonthName(monthNamed(word)));
        } else if (!WEEKDAY.matcher(word).matches()) {
            require(zone == null);
            ZoneId own = ZoneAbbreviations.meaning(word, sessionZone);
            zone = own != null ? own : word.contains("/") ? TimeZones.named(word) : TimeZones.find(word);
            require(zone != null);
        }
    }

    /** The month that has this name or abbreviation, or 0. */
    private static int monthNamed(String word) {
        for (Month month : Month.values()) {
            String name = Ascii.lower(month.name());
            if (name.startsWith(word) && (word.length() == 3 || word.equals(name) || word.equals("sept"))) {
                return month.getValue();
            }
        }
        return 0;
    }

    private void requireAlone(String word) {
        require(Ascii.trim(text).length() == word.length());
    }

    private void require(boolean wellFormed) {
        if (!wellFormed) {
            throw Errors.invalidDatetime(kind, text);
        }
    }

    private SqlException fieldOutOfRange() {
        return Errors.datetimeOverflow("date/time field value out of range: \"" + text + "\"");
    }
}
