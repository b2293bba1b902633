package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.TimeFields.Field;
import io.freshet.expr.value.TimeFields.Shape;
import io.freshet.expr.value.TimeParts.Part;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads dates, times and timestamps in the many spellings that PostgreSQL takes. */
final class DateTimeParser {
    private static final int ROOM = 153;

    private static final Pattern WEEKDAY = Pattern.compile(TimeFields.WEEKDAYS);

    /** What a word says about the field after it. */
    private enum Prefix {
        NONE,
        JULIAN,
        CLOCK,
        OTHER
    }

    private final String text;
    private final boolean timeOnly;
    private final List<Field> fields;
    private final TimeParts parts;
    private final @Nullable String session;
    private Prefix prefix = Prefix.NONE;
    private @Nullable ZoneId zone;

    /** Whether the zone was given by its full name, and not by an offset or abbreviation. */
    private boolean named;

    private boolean afternoon;
    private boolean beforeChrist;
    private @Nullable Long special;
    private long days;
    private long micros;

    private DateTimeParser(String text, TypeKind kind, @Nullable String session) {
        this.text = text;
        this.timeOnly = kind == TypeKind.TIME;
        this.fields = TimeFields.of(text, ROOM, kind);
        this.parts = new TimeParts(() -> Errors.invalidDatetime(kind, text));
        this.session = session;
    }

    static long date(String text) {
        long iso = IsoTimestamps.parse(text, null);
        if (iso != IsoTimestamps.NO_MATCH) {
            return Times.dayOf(iso);
        }
        long days = new DateTimeParser(text, TypeKind.DATE, null).parse().days;
        return Times.isFinite(days) ? Times.checkedDate(days) : days;
    }

    static long time(String text) {
        return new DateTimeParser(text, TypeKind.TIME, null).parse().micros;
    }

    /**
     * Reads either kind of timestamp.
     *
     * @param assumed the zone of a time that names none; null for a timestamp without time zone
     * @param session that zone's name, which decides what abbreviations mean; null for UTC
     */
    static long timestamp(String text, @Nullable ZoneId assumed, @Nullable String session) {
        boolean zoned = assumed != null;
        long iso = IsoTimestamps.parse(text, assumed);
        if (iso != IsoTimestamps.NO_MATCH) {
            return iso;
        }
        DateTimeParser parsed =
                new DateTimeParser(text, zoned ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP, session).parse();
        ZoneId zone = parsed.zone != null ? parsed.zone : assumed;
        long offset = zoned && zone != null && Times.isFinite(parsed.days)
                ? TimeZones.offsetAtLocal(zone, parsed.days, parsed.micros)
                : 0;
        return Times.timestamp(parsed.days, parsed.micros - offset);
    }

    /** The microseconds in a fraction of a second that starts with its point, or in none. */
    static long fractionMicros(@Nullable String fraction) {
        return fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * MICROS_PER_SECOND);
    }

    private DateTimeParser parse() {
        try {
            for (int i = 0; i < fields.size(); i++) {
                String field = fields.get(i).text();
                switch (fields.get(i).shape()) {
                    case DATE -> readSeparated(field, i == 0);
                    case NUMBER -> readNumber(field, i == 0);
                    case SIGNED -> readOffset(field);
                    case WORD -> readWord(field);
                    case CLOCK -> {
                        endPrefix();
                        parts.addClock(field);
                    }
                }
            }
            finish();
            return this;
        } catch (DateTimeException | NumberFormatException _) {
            throw Errors.datetimeOverflow("date/time field value out of range: \"" + text + "\"");
        }
    }

    private void finish() {
        parts.require(prefix == Prefix.NONE);
        if (special != null) {
            days = special;
            return;
        }
        days = parts.days(beforeChrist);
        if (parts.has(Part.MERIDIEM)) {
            parts.applyMeridiem(afternoon);
        }
        if (timeOnly) {
            parts.checkClock();
        }
        micros = parts.micros();
        boolean needsDate =
                !timeOnly || (named && zone != null && !zone.getRules().isFixedOffset());
        parts.require((!timeOnly || parts.has(Part.CLOCK)) && (!needsDate || parts.hasWholeDate()));
        parts.require(!parts.has(Part.DAYLIGHT_SUFFIX) || (!named && zone instanceof ZoneOffset));
    }

    /** A date, the name of a zone, or a time or Julian day with an offset. */
    private void readSeparated(String field, boolean first) {
        boolean isDate = timeOnly
                ? first
                        && fields.size() > 1
                        && (fields.getLast().shape() == Shape.DATE
                                || fields.get(1).shape() == Shape.CLOCK)
                : prefix == Prefix.NONE && !parts.has(Part.DAY);
        int minus = field.indexOf('-');
        if (isDate) {
            parts.addDate(field);
        } else if (!Ascii.isDigit(field.charAt(0)) && (timeOnly || prefix == Prefix.NONE)) {
            named = true;
            setZone(TimeZones.fullyNamed(field, session));
        } else if (prefix == Prefix.JULIAN && !timeOnly) {
            parts.require(minus > 0 && field.lastIndexOf('.', minus) < 0);
            readOffset(field.substring(minus));
            parts.addJulian(field.substring(0, minus) + ".");
            prefix = Prefix.NONE;
        } else {
            if (!timeOnly) {
                endPrefix();
            }
            parts.require(minus > 0 && !parts.has(Part.CLOCK));
            readOffset(field.substring(minus));
            readPacked(field.substring(0, minus));
        }
    }

    private void readNumber(String field, boolean first) {
        int point = field.indexOf('.');
        if (prefix == Prefix.JULIAN) {
            prefix = Prefix.NONE;
            parts.addJulian(point == 0 ? "0" + field : field);
        } else if (prefix != Prefix.NONE) {
            endPrefix();
            parts.addPackedClock(field);
        } else if (point >= 0 && (timeOnly ? first && fields.getLast().shape() == Shape.DATE : parts.hasNoDate())) {
            parts.addDate(field);
        } else if (timeOnly || point > 2 || (field.length() >= 6 && (parts.hasNoDate() || !parts.has(Part.CLOCK)))) {
            readPacked(field);
        } else {
            parts.addNumber(field);
        }
    }

    private void readPacked(String field) {
        if (timeOnly) {
            parts.addPackedClock(field);
        } else {
            parts.addPacked(field);
        }
    }

    private void endPrefix() {
        parts.require(prefix == Prefix.NONE || prefix == Prefix.CLOCK);
        prefix = Prefix.NONE;
    }

    private void readWord(String word) {
        TimeZones.Abbreviation abbreviation = TimeZones.abbreviation(word, session);
        if (abbreviation != null) {
            setZone(abbreviation.zone());
            if (abbreviation.daylight() || !(abbreviation.zone() instanceof ZoneOffset)) {
                parts.claim(Part.DAYLIGHT);
            }
            return;
        }
        switch (word) {
            case "at", "on" -> {}
            case "dst" -> {
                parts.claim(Part.DAYLIGHT, Part.DAYLIGHT_SUFFIX);
                zone = zone instanceof ZoneOffset standard
                        ? ZoneOffset.ofTotalSeconds(standard.getTotalSeconds() + 3600)
                        : zone;
            }
            case "ad", "bc" -> {
                parts.claim(Part.ERA);
                beforeChrist = word.equals("bc");
            }
            case "am", "pm" -> {
                parts.claim(Part.MERIDIEM);
                afternoon = word.equals("pm");
            }
            case "t", "j", "jd", "julian", "y", "m", "d", "h", "mm", "s", "dow", "doy", "isodow", "isoyear" -> {
                parts.require(prefix == Prefix.NONE && (!word.equals("t") || timeOnly || parts.hasWholeDate()));
                prefix = word.equals("t") ? Prefix.CLOCK : word.startsWith("j") ? Prefix.JULIAN : Prefix.OTHER;
            }
            case "epoch", "infinity", "+infinity", "-infinity" -> {
                parts.require(!timeOnly);
                parts.claim(Part.YEAR, Part.MONTH, Part.DAY, Part.CLOCK);
                setZone(ZoneOffset.UTC);
                special = word.equals("epoch")
                        ? Times.days(LocalDate.EPOCH)
                        : word.startsWith("-") ? Times.NEGATIVE_INFINITY : Times.INFINITY;
            }
            case "allballs" -> {
                parts.addClock("0:0");
                setZone(ZoneOffset.UTC);
            }
            case "now", "today", "tomorrow", "yesterday" ->
                throw SqlException.unsupported("\"" + word + "\" within a value");
            default -> readName(word);
        }
    }

    private void readName(String word) {
        if (TimeFields.month(word) > 0) {
            parts.require(!timeOnly);
            parts.addMonthName(TimeFields.month(word));
        } else if (WEEKDAY.matcher(word).matches()) {
            parts.require(!timeOnly);
            parts.claim(Part.WEEKDAY);
        } else {
            named = true;
            setZone(ZoneDatabase.find(word, ZoneSetting.of(session).version()));
            parts.require(zone != null);
        }
    }

    private void readOffset(String field) {
        setZone(TimeZones.isoOffset(field, () -> Errors.zoneOutOfRange(text)));
        parts.require(zone != null);
    }

    private void setZone(@Nullable ZoneId given) {
        parts.claim(Part.ZONE);
        zone = given;
    }
}
