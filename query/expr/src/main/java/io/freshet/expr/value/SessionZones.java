package io.freshet.expr.value;

import io.freshet.expr.SqlType;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of the setting {@code TimeZone}. Unlike a zone in a timestamp, one is never an abbreviation. */
public final class SessionZones {
    private static final Pattern HOURS = Pattern.compile("[+-]?(?:\\d{1,3}\\.?\\d*|\\.\\d+)");
    private static final Pattern INTERVAL = Pattern.compile("(?i)interval\\s*'([^']*)'");
    /** POSIX counts west of Greenwich as positive. */
    private static final Pattern POSIX =
            Pattern.compile("(?:<[^>]*>|[A-Z]*)([+-]?)(\\d{1,2})(?::(\\d{1,2})(?::(\\d{1,2}))?)?");

    private SessionZones() {}

    /** The names of the zones that have rules, in order. */
    public static List<String> regions() {
        return ZoneDatabase.names();
    }

    /** The setting as {@code SHOW} gives it; 22023 if there is no such zone. */
    public static String spelling(String setting) {
        Matcher interval = INTERVAL.matcher(setting);
        ZoneId region = ZoneDatabase.find(Ascii.lower(setting));
        String name = region == null ? Ascii.upper(setting) : ZoneDatabase.nameOf(region);
        if (HOURS.matcher(setting).matches()) {
            name = ofOffset(((long) (Double.parseDouble(setting) * 3600)) * Times.MICROS_PER_SECOND);
        } else if (interval.matches()) {
            Interval span = Interval.of(ValueType.of(SqlType.INTERVAL).parse(interval.group(1)));
            name = span.months() == 0 && span.days() == 0 ? ofOffset(span.micros()) : name;
        }
        named(name);
        return name;
    }

    private static String ofOffset(long micros) {
        String east = Times.formatOffset(micros, false);
        return "<" + east + ">" + (micros < 0 ? "+" : "-") + east.substring(1);
    }

    /** A {@link #spelling}, or null if it is one of UTC's, by its offset and its abbreviation: plans for UTC name no zone, and so can be shared. */
    public static @Nullable String unlessUtc(String name) {
        return name.equals("UTC")
                        || (named(name).normalized().equals(ZoneOffset.UTC)
                                && abbreviation(name, 0).equals("UTC"))
                ? null
                : name;
    }

    /** What {@code to_char} writes for TZ.  */
    public static String abbreviation(@Nullable String zone, long instant) {
        String name = ZoneSetting.of(zone).name();
        if (zone == null || name == null) {
            return "UTC";
        }
        String word = posixWord(name);
        return word != null ? word : ZoneAbbreviations.at(named(zone), instant);
    }

    /** What a word in lower case means, if it is one of this zone's abbreviations. */
    static @Nullable ZoneId meaning(String word, String zone) {
        String name = ZoneSetting.of(zone).name();
        if (name == null) {
            return null;
        }
        ZoneAbbreviations.requireUndisputed(word, name);
        return word.matches("[a-z]+") && word.equalsIgnoreCase(posixWord(name))
                ? named(zone)
                : ZoneAbbreviations.meaning(word, named(zone));
    }

    /** What stands before the offset in a zone such as {@code EST5}, and is its only abbreviation; null for a region. */
    private static @Nullable String posixWord(String name) {
        Matcher posix = POSIX.matcher(name);
        return ZoneDatabase.find(Ascii.lower(name)) == null && posix.matches()
                ? name.substring(0, posix.start(1)).replaceAll("[<>]", "")
                : null;
    }

    /** The zone in which a type's values are read and written. */
    public static ZoneId of(SqlType type) {
        String name = type.zone();
        return name == null ? ZoneOffset.UTC : named(name);
    }

    /** The zone of a {@link #spelling}. */
    public static ZoneId named(String name) {
        ZoneSetting setting = ZoneSetting.of(name);
        ZoneId zone =
                setting.name() == null ? ZoneOffset.UTC : TimeZones.findFullyNamed(setting.name(), setting.version());
        if (zone == null) {
            throw Errors.invalidParameter("invalid value for parameter \"TimeZone\": \"" + name + "\"");
        }
        return zone;
    }
}
