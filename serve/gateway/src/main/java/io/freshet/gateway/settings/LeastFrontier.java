package io.freshet.gateway.settings;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The value of {@code freshet.min_frontier}.
 *
 * @param places by source, a set of GTIDs, whose position only that source's log can tell
 */
record LeastFrontier(Frontier positions, SortedMap<String, String> places) {
    /** A set has commas of its own, and only its first part comes after a source's name. */
    private static final Pattern GTIDS = Pattern.compile(
            "(?:(?<source>[^:]+):\\s*)?(?<part>\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}:[\\w:-]+)");

    static LeastFrontier parse(String text) {
        List<String> positions = new ArrayList<>();
        SortedMap<String, List<String>> parts = new TreeMap<>();
        String source = null;
        for (String entry : text.split(",", -1)) {
            Matcher gtids = GTIDS.matcher(entry.strip());
            if (!gtids.matches()) {
                positions.add(entry);
                source = null;
                continue;
            }
            source = gtids.group("source") == null
                    ? source
                    : gtids.group("source").strip();
            if (source == null) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "a set of GTIDs in freshet.min_frontier needs its source's name and a colon before it");
            }
            parts.computeIfAbsent(source, _ -> new ArrayList<>()).add(gtids.group("part"));
        }
        SortedMap<String, String> places = new TreeMap<>();
        parts.forEach((name, own) -> places.put(name, String.join(",", own)));
        return new LeastFrontier(Frontier.parse(String.join(",", positions)), places);
    }

    List<String> sources() {
        return Stream.concat(positions.withoutTime().withoutLabels().sources().stream(), places.keySet().stream())
                .toList();
    }

    @Override
    public String toString() {
        return Stream.concat(
                        Stream.of(positions.toString()).filter(text -> !text.isEmpty()),
                        places.entrySet().stream().map(LeastFrontier::entryOf))
                .collect(Collectors.joining(","));
    }

    private static String entryOf(Map.Entry<String, String> place) {
        return place.getKey() + ":" + place.getValue();
    }
}
