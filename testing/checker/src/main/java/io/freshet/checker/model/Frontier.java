package io.freshet.checker.model;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A position for each of some sources. The checker has its own, so that it shares no mistake with the engine's.
 *
 * @param guards the entries that guard resuming. They are only ever passed back, and take no part in any comparison.
 */
public record Frontier(SortedMap<String, Long> positions, Map<String, Long> guards) {
    public static final Frontier EMPTY = new Frontier(Collections.emptySortedMap());

    public Frontier(SortedMap<String, Long> positions) {
        this(positions, Map.of());
    }

    /** Takes only the documented form, with the names in alphabetical order. */
    public static Frontier parse(String text) {
        SortedMap<String, Long> positions = new TreeMap<>();
        for (String entry : text.isEmpty() ? new String[0] : text.split(",", -1)) {
            int colon = entry.indexOf(':');
            String source = entry.substring(0, Math.max(0, colon));
            // A commit's position comes before its source's life, whatever that source is called.
            boolean isInOrder = positions.isEmpty()
                    || positions.lastKey().compareTo(source) < 0
                    || (positions.size() == 1 && source.equals("freshet.life." + positions.firstKey()));
            if (source.isEmpty() || !isInOrder) {
                throw new IllegalArgumentException("not a frontier: " + text);
            }
            positions.put(source, Long.parseLong(entry.substring(colon + 1)));
        }
        SortedMap<String, Long> guards = positions.subMap("freshet", "freshet/");
        Map<String, Long> kept = Map.copyOf(guards);
        guards.clear();
        return new Frontier(positions, kept);
    }

    public static Frontier of(String source, long position) {
        return new Frontier(new TreeMap<>(Map.of(source, position)));
    }

    /** The source's position, or 0 if it has none. */
    public long at(String source) {
        return positions.getOrDefault(source, 0L);
    }

    /** Whether this is at or after the other on every source that they share. */
    public boolean covers(Frontier other) {
        return positions.entrySet().stream().allMatch(entry -> entry.getValue() >= other.at(entry.getKey()));
    }

    public Frontier join(Frontier other) {
        SortedMap<String, Long> joined = new TreeMap<>(positions);
        other.positions.forEach((source, position) -> joined.merge(source, position, Math::max));
        return new Frontier(joined);
    }

    public Frontier restrict(Collection<String> sources) {
        SortedMap<String, Long> kept = new TreeMap<>(positions);
        kept.keySet().retainAll(sources);
        return new Frontier(kept);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Frontier that && positions.equals(that.positions);
    }

    @Override
    public int hashCode() {
        return positions.hashCode();
    }

    @Override
    public String toString() {
        SortedMap<String, Long> entries = new TreeMap<>(positions);
        entries.putAll(guards);
        return entries.entrySet().stream()
                .map(entry -> entry.getKey() + ":" + entry.getValue())
                .collect(Collectors.joining(","));
    }
}
