package io.freshet.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * One position for each of some sources, written {@code carriers:77,shipments:9100}. Frontiers are only partly ordered,
 * so they offer {@link #covers} rather than {@code compareTo}.
 *
 * @param sources in alphabetical order
 * @param positions one for each source; never modified
 */
public record Frontier(List<String> sources, long[] positions) {
    /** The frontier of a view that reads no source. */
    public static final Frontier EMPTY = new Frontier(List.of(), new long[0]);

    /** Time is one more source, for the views that use {@code now()}. Its position is microseconds since 1970. */
    public static final String TIME = "time";

    /** An entry that only clients see, which names a restored cluster's history. */
    public static final String HISTORY = "freshet";

    /** Another, with a digest of the role, settings and names that a subscription's rows depend on. */
    public static final String VIEWPOINT = "freshet.viewpoint";

    /** Begins the entry that goes with a commit's position, and names the life in which its source gave that. */
    private static final String LIFE = "freshet.life.";

    public Frontier {
        sources = List.copyOf(sources);
        if (sources.size() != positions.length) {
            throw new IllegalArgumentException("each source needs one position");
        }
        for (int i = 0; i < positions.length; i++) {
            if (positions[i] < 0 || (i > 0 && sources.get(i - 1).compareTo(sources.get(i)) >= 0)) {
                throw new IllegalArgumentException("sources must be in order, and positions not negative");
            }
        }
    }

    /** The name of the entry that has this source's life. */
    public static String lifeOf(String source) {
        return LIFE + source;
    }

    public static Frontier of(String source, long position) {
        return new Frontier(List.of(source), new long[] {position});
    }

    public static Frontier of(Map<String, Long> positions) {
        SortedMap<String, Long> sorted = new TreeMap<>(positions);
        return new Frontier(
                List.copyOf(sorted.keySet()),
                sorted.values().stream().mapToLong(Long::longValue).toArray());
    }

    /** Reads a client's frontier, with its entries in any order. Anything else is error 22023. */
    public static Frontier parse(String text) {
        if (text.isBlank()) {
            return EMPTY;
        }
        SortedMap<String, Long> entries = new TreeMap<>();
        for (String entry : text.split(",", -1)) {
            int colon = entry.indexOf(':');
            String source = entry.substring(0, Math.max(colon, 0)).strip();
            long position = parsePosition(entry.substring(colon + 1).strip());
            if (source.isEmpty() || position < 0 || entries.put(source, position) != null) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "invalid frontier \"" + text + "\": expected source:position once for each source");
            }
        }
        return of(entries);
    }

    private static long parsePosition(String digits) {
        try {
            return Long.parseLong(digits);
        } catch (NumberFormatException e) {
            return -1;
        }
    }

    public boolean has(String source) {
        return sources.contains(source);
    }

    public boolean hasAll(Collection<String> wanted) {
        return sources.containsAll(wanted);
    }

    /** The position of a source that this frontier has. */
    public long position(String source) {
        int index = sources.indexOf(source);
        Check.that(index >= 0, "frontier %s lacks source %s", this, source);
        return positions[index];
    }

    /** Whether this is at or after {@code other} on every source that the two share. */
    public boolean covers(Frontier other) {
        boolean isAlike = sources.equals(other.sources);
        for (int i = 0; i < positions.length; i++) {
            int theirs = isAlike ? i : other.sources.indexOf(sources.get(i));
            if (theirs >= 0 && other.positions[theirs] > positions[i]) {
                return false;
            }
        }
        return true;
    }

    /** This frontier without the sources that are not in {@code kept}. */
    public Frontier restrict(Collection<String> kept) {
        if (kept.containsAll(sources)) {
            return this;
        }
        List<String> names = new ArrayList<>(sources.size());
        long[] places = new long[positions.length];
        for (int i = 0; i < positions.length; i++) {
            if (kept.contains(sources.get(i))) {
                places[names.size()] = positions[i];
                names.add(sources.get(i));
            }
        }
        return new Frontier(names, Arrays.copyOf(places, names.size()));
    }

    /** The entries of the sources that take commits. */
    public Frontier withoutTime() {
        return without(TIME);
    }

    /** Without the entries that only clients see. */
    public Frontier withoutLabels() {
        return restrict(sources.stream()
                .filter(name -> !name.equals(HISTORY) && !name.equals(VIEWPOINT) && !name.startsWith(LIFE))
                .toList());
    }

    public Frontier without(String name) {
        return restrict(sources.stream().filter(source -> !source.equals(name)).toList());
    }

    /** The later position of each source that either frontier has. */
    public Frontier join(Frontier other) {
        if (hasAll(other.sources)) {
            long[] later = positions.clone();
            for (int i = 0; i < other.positions.length; i++) {
                int own = sources.indexOf(other.sources.get(i));
                later[own] = Math.max(later[own], other.positions[i]);
            }
            return new Frontier(sources, later);
        }

        SortedMap<String, Long> entries = toMap();
        other.toMap().forEach((source, position) -> entries.merge(source, position, Math::max));
        return of(entries);
    }

    /** A copy of the entries that the caller may change. */
    public SortedMap<String, Long> toMap() {
        SortedMap<String, Long> entries = new TreeMap<>();
        for (int i = 0; i < positions.length; i++) {
            entries.put(sources.get(i), positions[i]);
        }
        return entries;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Frontier that
                && Arrays.equals(positions, that.positions)
                && sources.equals(that.sources);
    }

    @Override
    public int hashCode() {
        return 31 * sources.hashCode() + Arrays.hashCode(positions);
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(",");
        for (int i = 0; i < positions.length; i++) {
            text.add(sources.get(i) + ":" + positions[i]);
        }
        return text.toString();
    }
}
