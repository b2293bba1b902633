package io.freshet.expr.value;

import static io.freshet.expr.value.Times.MICROS_PER_SECOND;

import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Time zones by IANA name, common abbreviation or POSIX offset. Their rules are in {@link ZoneDatabase}. */
public final class TimeZones {
    private static final Pattern POSIX_OFFSET = Pattern.compile("(?:utc|gmt)?+([+-]?+)(\\d{1,2})(?::(\\d{1,2}))?");

    private TimeZones() {}

    /** The zone of this name, in any case; 22023 if there is none. */
    public static ZoneId named(String name) {
        ZoneId zone = find(Ascii.lower(name));
        if (zone == null) {
            throw Errors.invalidParameter("time zone \"" + name + "\" not recognized");
        }
        return zone;
    }

    static @Nullable ZoneId find(String lowerCaseName) {
        String abbreviated = abbreviation(lowerCaseName);
        ZoneId zone = abbreviated != null ? ZoneId.of(abbreviated) : ZoneDatabase.find(lowerCaseName);
        if (zone != null) {
            return zone;
        }
        Matcher posix = POSIX_OFFSET.matcher(lowerCaseName);
        if (!posix.matches()) {
            return null;
        }
        // POSIX counts west of Greenwich as positive.
        int minutes = Integer.parseInt(posix.group(2)) * 60
                + Integer.parseInt(Objects.requireNonNullElse(posix.group(3), "0"));
        int seconds = (posix.group(1).equals("-") ? 60 : -60) * minutes;
        return Math.abs(seconds) <= ZoneOffset.MAX.getTotalSeconds() ? ZoneOffset.ofTotalSeconds(seconds) : null;
    }

    private static @Nullable String abbreviation(String name) {
        return switch (name) {
            case "z", "zulu", "ut", "utc", "uct", "gmt", "wet" -> "Z";
            case "bst", "cet", "met", "mez", "wat" -> "+01";
            case "cest", "mest", "mesz", "eet", "ist", "sast" -> "+02";
            case "eest", "eat", "idt" -> "+03";
            case "pkt" -> "+05";
            case "awst", "hkt" -> "+08";
            case "jst", "kst" -> "+09";
            case "acst" -> "+09:30";
            case "aest" -> "+10";
            case "acdt" -> "+10:30";
            case "aedt" -> "+11";
            case "nzst" -> "+12";
            case "nzdt" -> "+13";
            case "ndt" -> "-02:30";
            case "adt", "brt" -> "-03";
            case "nst" -> "-03:30";
            case "ast", "edt" -> "-04";
            case "est", "cdt" -> "-05";
            case "cst", "mdt" -> "-06";
            case "mst", "pdt" -> "-07";
            case "pst", "akdt" -> "-08";
            case "akst" -> "-09";
            case "hst" -> "-10";
            default -> null;
        };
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
        long instant = local.atZone(zone).withLaterOffsetAtOverlap().toEpochSecond();
        return (local.toEpochSecond(ZoneOffset.UTC) - instant) * MICROS_PER_SECOND;
    }

    private static LocalDateTime wallClock(long days, long micros) {
        return Times.date(days).atStartOfDay().plusSeconds(Math.floorDiv(micros, MICROS_PER_SECOND));
    }
}
