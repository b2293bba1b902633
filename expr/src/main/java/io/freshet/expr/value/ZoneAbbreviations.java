package io.freshet.expr.value;

import io.freshet.core.SqlException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** IANA's abbreviations for the regions' times, such as CEST. ICU's copy of the rules lacks them, and Joda-Time's has them. */
final class ZoneAbbreviations {
    /** After this, every zone only repeats its yearly rules. */
    private static final long LAST_MILLIS =
            Instant.parse("2040-01-01T00:00:00Z").toEpochMilli();

    private static final Map<ZoneId, Map<String, ZoneOffset>> LATEST_MEANINGS = new ConcurrentHashMap<>();

    private ZoneAbbreviations() {}

    /** Refuses an instant at which the two copies of the rules disagree. */
    static String at(ZoneId region, long instant) {
        DateTimeZone rules = rulesOf(region);
        long millis = Math.floorDiv(instant, 1000) - Times.UNIX_EPOCH / 1000;
        long offset = TimeZones.offsetAtInstant(region, instant);
        if (rules == null || rules.getOffset(millis) * 1000L != offset) {
            throw SqlException.unsupported("TZ in a template for this time in " + ZoneDatabase.nameOf(region)
                    + ", where OF gives the offset,");
        }
        String name = rules.getNameKey(millis);
        return name.matches("[A-Za-z]+")
                ? name
                : Times.formatOffset(offset, false).replace(":", "");
    }

    /** What a word in lower case has last meant in a zone, if it is one of the zone's abbreviations. */
    static @Nullable ZoneOffset meaning(String word, ZoneId zone) {
        return zone instanceof ZoneOffset
                ? null
                : LATEST_MEANINGS
                        .computeIfAbsent(zone, ZoneAbbreviations::meanings)
                        .get(word);
    }

    private static Map<String, ZoneOffset> meanings(ZoneId region) {
        Map<String, ZoneOffset> meanings = new HashMap<>();
        DateTimeZone rules = rulesOf(region);
        for (long at = Long.MIN_VALUE / 2; rules != null && at < LAST_MILLIS; ) {
            meanings.put(Ascii.lower(rules.getNameKey(at)), ZoneOffset.ofTotalSeconds(rules.getOffset(at) / 1000));
            long next = rules.nextTransition(at);
            at = next == at ? LAST_MILLIS : next;
        }
        return meanings;
    }

    private static @Nullable DateTimeZone rulesOf(ZoneId region) {
        return DateTimeZone.getProvider().getZone(ZoneDatabase.nameOf(region));
    }
}
