package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.expr.Resources;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** IANA's abbreviations for the regions' times, such as CEST. ICU's copy of the rules lacks them, and Joda-Time's has them. */
final class ZoneAbbreviations {
    /** After this, every zone only repeats its yearly rules. */
    private static final long LAST_MILLIS =
            Instant.parse("2040-01-01T00:00:00Z").toEpochMilli();

    /**
     * For each word, the zones in which its meaning depends on how the server's zone data was compiled: with the early histories of
     * zones that have been alike since 1970, or with negative daylight saving.
     */
    private static final Map<String, List<String>> DISPUTED =
            Resources.lines(ZoneAbbreviations.class, "disputed-abbreviations.txt").stream()
                    .map(line -> List.of(line.split(" ")))
                    .collect(Collectors.toMap(List::getFirst, words -> words.subList(1, words.size())));

    /** IANA has GMT as their negative daylight saving since 1971, and as their standard time before. Joda-Time's copy does not. */
    private static final Set<String> IRISH = Set.of("Europe/Dublin", "Eire");

    private static final Map<ZoneId, Meanings> MEANINGS = new ConcurrentHashMap<>();

    private static final Map<ZoneId, DateTimeZone> EARLIER = new ConcurrentHashMap<>();

    /** @param changed the words that have stood for two offsets, or for both standard and summer time */
    private record Meanings(Map<String, ZoneId> zones, Set<String> changed) {}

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

    /** What a word in lower case means at each time, if it is one of a zone's abbreviations: what it last meant, or else first will. */
    static @Nullable ZoneId meaning(String word, ZoneId zone) {
        return of(zone).zones().get(word);
    }

    /** Refuses a word in lower case that servers read differently in sessions of this zone. */
    static void requireUndisputed(String word, String zone) {
        if (DISPUTED.getOrDefault(word, List.of()).contains(zone)) {
            throw SqlException.unsupported("the abbreviation " + Ascii.upper(word) + " in a session of " + zone
                    + ", where a region or an offset can stand for it,");
        }
    }

    /** Whether a word in lower case has meant several things in a zone. */
    static boolean hasChanged(String word, ZoneId zone) {
        return of(zone).changed().contains(word);
    }

    private static Meanings of(ZoneId zone) {
        return zone instanceof ZoneOffset
                ? new Meanings(Map.of(), Set.of())
                : MEANINGS.computeIfAbsent(zone, ZoneAbbreviations::meanings);
    }

    private static Meanings meanings(ZoneId region) {
        Map<String, Boolean> wasStandard = new HashMap<>();
        Set<String> changed = new HashSet<>();
        Map<String, ZoneOffset> latest = new HashMap<>();
        Map<String, List<ZoneOffsetTransition>> changes = new HashMap<>();
        DateTimeZone rules = rulesOf(region);
        for (long at = Long.MIN_VALUE / 2; rules != null && at < LAST_MILLIS; ) {
            // PostgreSQL looks a word up in capitals, so it never finds one such as ChST.
            String name = rules.getNameKey(at);
            String word = name.equals(Ascii.upper(name)) ? Ascii.lower(name) : name;
            ZoneOffset offset = ZoneOffset.ofTotalSeconds(rules.getOffset(at) / 1000);
            ZoneOffset before = latest.put(word, offset);
            if (before != null && !before.equals(offset) && word.matches("[a-z]+")) {
                changes.computeIfAbsent(word, _ -> new ArrayList<>())
                        .add(ZoneOffsetTransition.of(
                                LocalDateTime.ofInstant(Instant.ofEpochMilli(at), before), before, offset));
            }
            boolean isStandard = rules.isStandardOffset(at);
            if (wasStandard.computeIfAbsent(word, _ -> isStandard) != isStandard) {
                changed.add(word);
            }
            long next = rules.nextTransition(at);
            at = next == at ? LAST_MILLIS : next;
        }
        Map<String, ZoneId> meanings = new HashMap<>(latest);
        changes.forEach((word, transitions) -> {
            ZoneOffset first = transitions.getFirst().getOffsetBefore();
            meanings.put(
                    word,
                    ZoneDatabase.ofAbbreviation(
                            region, word, ZoneRules.of(first, first, transitions, transitions, List.of())));
        });
        changed.addAll(changes.keySet());
        if (IRISH.contains(ZoneDatabase.nameOf(region))) {
            changed.add("gmt");
        }
        return new Meanings(meanings, changed);
    }

    private static @Nullable DateTimeZone rulesOf(ZoneId region) {
        for (EarlierZones.Zone earlier : EarlierZones.ALL) {
            if (region.getId().equals(ZoneDatabase.idOf(earlier))) {
                return EARLIER.computeIfAbsent(region, _ -> earlier.abbreviations());
            }
        }
        return DateTimeZone.getProvider().getZone(ZoneDatabase.nameOf(region));
    }
}
