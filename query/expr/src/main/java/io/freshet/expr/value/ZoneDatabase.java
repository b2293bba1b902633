package io.freshet.expr.value;

import com.ibm.icu.util.AnnualTimeZoneRule;
import com.ibm.icu.util.BasicTimeZone;
import com.ibm.icu.util.DateTimeRule;
import com.ibm.icu.util.TimeZone;
import com.ibm.icu.util.TimeZoneRule;
import com.ibm.icu.util.TimeZoneTransition;
import io.freshet.core.ClusterVersion;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The IANA zones, from the copy in ICU4J, so that every node of one build has the same rules whatever its JDK. The JDK's
 * own ids can't be given other rules, so these have a prefix.
 */
final class ZoneDatabase extends ZoneRulesProvider {
    private static final String PREFIX = "IANA/";

    /** By now every zone's transitions follow its yearly rules. */
    private static final long LAST_LISTED_MILLIS =
            Instant.parse("2101-01-01T00:00:00Z").toEpochMilli();

    /** ICU also has Java's old three-letter ids and System V's, which IANA lacks. */
    private static final Pattern NOT_IANA =
            Pattern.compile("(?!CET|EET|EST|GMT|HST|MET|MST|PRC|ROC|ROK|UCT|UTC|WET)[A-Z]{3}|SystemV/.*");

    private static final Map<String, String> NAMES = Stream.of(TimeZone.getAvailableIDs())
            .filter(NOT_IANA.asMatchPredicate().negate())
            .collect(Collectors.toUnmodifiableMap(Ascii::lower, name -> name));

    private static final Map<String, ZoneRules> RULES = new ConcurrentHashMap<>();

    /** Stands between a region's id and one of its abbreviations. */
    private static final char ABBREVIATED = '~';

    static {
        EarlierZones.ALL.stream()
                .filter(EarlierZones.Zone::existed)
                .forEach(zone -> RULES.put(idOf(zone), zone.rules()));
        registerProvider(new ZoneDatabase(
                Stream.concat(NAMES.values().stream().map(name -> PREFIX + name), RULES.keySet().stream())
                        .collect(Collectors.toSet())));
    }

    private final Set<String> ids;

    private ZoneDatabase(Set<String> ids) {
        this.ids = ids;
    }

    /** Makes a zone of what an abbreviation has meant in a region. It must be called once for each. */
    static ZoneId ofAbbreviation(ZoneId region, String word, ZoneRules meanings) {
        String id = region.getId() + ABBREVIATED + word;
        RULES.put(id, meanings);
        registerProvider(new ZoneDatabase(Set.of(id)));
        return ZoneId.of(id);
    }

    /** The region that a zone is an abbreviation of, or null. */
    static @Nullable ZoneId regionOf(ZoneId zone) {
        int end = zone.getId().indexOf(ABBREVIATED);
        return end < 0 ? null : ZoneId.of(zone.getId().substring(0, end));
    }

    static List<String> names() {
        return NAMES.values().stream().sorted().toList();
    }

    static @Nullable ZoneId find(String lowerCaseName) {
        return find(lowerCaseName, ClusterVersion.spoken());
    }

    /** A region as a cluster version has it. Two versions give equal ids if they have the same rules. */
    static @Nullable ZoneId find(String lowerCaseName, int version) {
        EarlierZones.Zone earlier = EarlierZones.find(lowerCaseName, version);
        if (earlier != null) {
            return earlier.existed() ? ZoneId.of(idOf(earlier)) : null;
        }
        String name = NAMES.get(lowerCaseName);
        return name == null ? null : ZoneId.of(PREFIX + name);
    }

    /** A zone's name as IANA spells it. */
    static String nameOf(ZoneId zone) {
        return zone.getId().substring(zone.getId().indexOf('/') + 1);
    }

    static String idOf(EarlierZones.Zone earlier) {
        return "IANA." + earlier.lastVersion() + "/" + earlier.name();
    }

    @Override
    protected Set<String> provideZoneIds() {
        return ids;
    }

    @Override
    protected ZoneRules provideRules(String id, boolean forCaching) {
        return RULES.computeIfAbsent(
                id,
                _ -> convert(
                        (BasicTimeZone) TimeZone.getTimeZone(id.substring(PREFIX.length()), TimeZone.TIMEZONE_ICU)));
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String id) {
        return new TreeMap<>(Map.of(TimeZone.getTZDataVersion(), provideRules(id, true)));
    }

    private static ZoneRules convert(BasicTimeZone zone) {
        List<ZoneOffsetTransition> standard = new ArrayList<>();
        List<ZoneOffsetTransition> wall = new ArrayList<>();
        TimeZoneTransition next = zone.getNextTransition(Long.MIN_VALUE / 2, false);
        for (;
                next != null && next.getTime() < LAST_LISTED_MILLIS;
                next = zone.getNextTransition(next.getTime(), false)) {
            add(standard, next.getTime(), standard(next.getFrom()), standard(next.getTo()));
            add(wall, next.getTime(), wall(next.getFrom()), wall(next.getTo()));
        }
        List<ZoneOffsetTransitionRule> yearly =
                next == null ? List.of() : List.of(yearly(next), yearly(zone.getNextTransition(next.getTime(), false)));
        TimeZoneRule first = zone.getTimeZoneRules()[0];
        return ZoneRules.of(standard(first), wall(first), standard, wall, yearly);
    }

    private static void add(List<ZoneOffsetTransition> transitions, long millis, ZoneOffset before, ZoneOffset after) {
        if (!before.equals(after)) {
            transitions.add(ZoneOffsetTransition.of(
                    LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), before), before, after));
        }
    }

    private static ZoneOffsetTransitionRule yearly(TimeZoneTransition example) {
        DateTimeRule rule = ((AnnualTimeZoneRule) example.getTo()).getRule();
        int week = rule.getRuleWeekInMonth();
        int firstDay = switch (rule.getDateRuleType()) {
            case DateTimeRule.DOW -> week > 0 ? 7 * week - 6 : 7 * week + 6;
            case DateTimeRule.DOW_LEQ_DOM -> rule.getRuleDayOfMonth() - 6;
            default -> rule.getRuleDayOfMonth();
        };
        LocalTime time = LocalTime.MIDNIGHT.plus(Duration.ofMillis(rule.getRuleMillisInDay()));
        return ZoneOffsetTransitionRule.of(
                Month.of(rule.getRuleMonth() + 1),
                firstDay,
                rule.getDateRuleType() == DateTimeRule.DOM ? null : DayOfWeek.SATURDAY.plus(rule.getRuleDayOfWeek()),
                time,
                rule.getRuleMillisInDay() > 0 && time.equals(LocalTime.MIDNIGHT),
                switch (rule.getTimeRuleType()) {
                    case DateTimeRule.UTC_TIME -> TimeDefinition.UTC;
                    case DateTimeRule.STANDARD_TIME -> TimeDefinition.STANDARD;
                    default -> TimeDefinition.WALL;
                },
                standard(example.getFrom()),
                wall(example.getFrom()),
                wall(example.getTo()));
    }

    private static ZoneOffset standard(TimeZoneRule rule) {
        return ZoneOffset.ofTotalSeconds(rule.getRawOffset() / 1000);
    }

    private static ZoneOffset wall(TimeZoneRule rule) {
        return ZoneOffset.ofTotalSeconds((rule.getRawOffset() + rule.getDSTSavings()) / 1000);
    }
}
