package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import io.freshet.core.SqlException;
import io.freshet.expr.Resources;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Time zones by IANA name, abbreviation or offset. Their rules are in {@link ZoneDatabase}. */
public final class TimeZones {
    /** An abbreviation may stand for a region, whose offset has changed over the years. */
    public record Abbreviation(ZoneId zone, boolean daylight) {}

    private static final Pattern ISO_OFFSET = Pattern.compile("([+-])(\\d*+)(:(-?\\d++)?+(?::(-?\\d++)?+)?+)?+");
    private static final Pattern POSIX = Pattern.compile(
            "(?:<[^>]*+>|[^-+,\\d]*+)([+-]?+)(\\d{1,9})(?::(\\d{1,9})(?::(\\d{1,9}))?)?([^-+,:\\d].*)?");
    private static final int MAX_POSIX_HOURS = 167;

    /** PostgreSQL's default abbreviations, each with its offset in seconds or its region. */
    private static final Map<String, List<String>> ABBREVIATIONS =
            Resources.lines(TimeZones.class, "zone-abbreviations.txt").stream()
                    .map(line -> List.of(line.split(" ")))
                    .collect(Collectors.toMap(List::getFirst, words -> words));

    private TimeZones() {}

    /** The zone of this name or abbreviation, in any case; 22023 if there is none. */
    public static ZoneId named(String name, @Nullable String session) {
        Abbreviation abbreviation = abbreviation(Ascii.lower(name), session);
        return abbreviation != null ? abbreviation.zone : fullyNamed(name, session);
    }

    /** As {@link #named}, for counting days: an abbreviation that has had several meanings stands for its whole region. */
    public static ZoneId calendarNamed(String name, @Nullable String session) {
        String word = Ascii.lower(name);
        if (session != null && SessionZones.meaning(word, session) != null) {
            ZoneId region = SessionZones.named(session);
            return ZoneAbbreviations.hasChanged(word, region) ? region : named(name, session);
        }
        List<String> entry = ABBREVIATIONS.get(word);
        return entry != null && entry.get(1).contains("/") ? fullyNamed(entry.get(1), session) : named(name, session);
    }

    static ZoneId fullyNamed(String name, @Nullable String session) {
        ZoneId zone = findFullyNamed(name, ZoneSetting.of(session).version());
        if (zone == null) {
            throw Errors.invalidParameter("time zone \"" + name + "\" not recognized");
        }
        return zone;
    }

    /** A region, or a name with an offset as POSIX writes it, for which west of Greenwich is positive. */
    static @Nullable ZoneId findFullyNamed(String name, int version) {
        ZoneId region = ZoneDatabase.find(Ascii.lower(name), version);
        Matcher posix = POSIX.matcher(name);
        if (region != null || !posix.matches()) {
            return region;
        }
        int hours = Integer.parseInt(posix.group(2));
        int minutes = TimeParts.numberOrZero(posix.group(3));
        int seconds = TimeParts.numberOrZero(posix.group(4));
        if (hours > MAX_POSIX_HOURS || minutes > 59 || seconds > 60) {
            return null;
        }
        int west = (hours * 60 + minutes) * 60 + seconds;
        if (posix.group(5) != null || west > ZoneOffset.MAX.getTotalSeconds()) {
            throw SqlException.unsupported(
                    "the time zone \"" + name + "\", with rules of its own or over 18 hours from UTC,");
        }
        return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? west : -west);
    }

    /** The session's zone, where null is UTC, has the first say in what an abbreviation means. */
    public static @Nullable Abbreviation abbreviation(String lowerCase, @Nullable String session) {
        ZoneId own = session == null ? null : SessionZones.meaning(lowerCase, session);
        List<String> entry = ABBREVIATIONS.get(lowerCase);
        if (own != null || entry == null) {
            return own == null ? null : new Abbreviation(own, false);
        }
        String meaning = entry.get(1);
        ZoneId zone = meaning.contains("/")
                ? fullyNamed(meaning, session)
                : ZoneOffset.ofTotalSeconds(Integer.parseInt(meaning));
        zone = Objects.requireNonNullElse(ZoneAbbreviations.meaning(lowerCase, zone), zone);
        return new Abbreviation(zone, entry.size() > 2);
    }

    /** An offset such as {@code +05:30} or {@code -0800}, for which east is positive; null if the text is none. */
    public static @Nullable ZoneOffset isoOffset(String text, Supplier<SqlException> outOfRange) {
        Matcher offset = ISO_OFFSET.matcher(text);
        if (!offset.lookingAt()) {
            return null;
        }
        try {
            int first = TimeParts.numberOrZero(offset.group(2));
            boolean packed = offset.group(3) == null && offset.end() == text.length() && text.length() > 3;
            int minutes = packed ? first % 100 : TimeParts.numberOrZero(offset.group(4));
            int seconds = LocalTime.of(packed ? first / 100 : first, minutes, TimeParts.numberOrZero(offset.group(5)))
                    .toSecondOfDay();
            if (seconds >= 16 * 3600) {
                throw outOfRange.get();
            }
            return offset.end() < text.length()
                    ? null
                    : ZoneOffset.ofTotalSeconds(text.startsWith("-") ? -seconds : seconds);
        } catch (DateTimeException | NumberFormatException _) {
            throw outOfRange.get();
        }
    }

    /** How far the zone's clocks are ahead of UTC at an instant, in microseconds. */
    public static long offsetAtInstant(ZoneId zone, long timestamp) {
        return zone.getRules()
                        .getOffset(wallClock(0, timestamp).toInstant(ZoneOffset.UTC))
                        .getTotalSeconds()
                * MICROS_PER_SECOND;
    }

    /** The same for a time on the zone's clocks. One that they skip or repeat is read as the later instant. */
    public static long offsetAtLocal(ZoneId zone, long days, long micros) {
        LocalDateTime local = wallClock(days, micros);
        ZoneId region = ZoneDatabase.regionOf(zone);
        ZonedDateTime resolved = local.atZone(region == null ? zone : region).withLaterOffsetAtOverlap();
        if (region != null) {
            // An abbreviation has the meaning that it has when its region's clocks show that time.
            return zone.getRules().getOffset(resolved.toInstant()).getTotalSeconds() * MICROS_PER_SECOND;
        }
        long instant = resolved.toEpochSecond();
        return (local.toEpochSecond(ZoneOffset.UTC) - instant) * MICROS_PER_SECOND;
    }

    private static LocalDateTime wallClock(long days, long micros) {
        return Times.date(days).atStartOfDay().plusSeconds(Math.floorDiv(micros, MICROS_PER_SECOND));
    }
}
