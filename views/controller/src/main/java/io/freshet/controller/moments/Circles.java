package io.freshet.controller.moments;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Divides many sources into circles, each of which gets moments of its own. Every view's sources are within one circle.
 * A source is in at most two, since each holds its commits and steps its views.
 */
final class Circles {
    /** So few sources delay each other less than more moments would cost. */
    static final int SMALL = 6;

    private final List<Set<String>> circles = new ArrayList<>();
    private final Map<String, Long> readers = new HashMap<>();

    private Circles() {}

    /** {@code views} says how many read each set of sources. */
    static List<Set<String>> of(List<String> sources, Map<List<String>, Long> views) {
        Circles all = new Circles();
        views.forEach((set, count) -> set.forEach(source -> all.readers.merge(source, count, Long::sum)));
        Stream.concat(views.keySet().stream(), sources.stream().map(List::of))
                .map(set -> set.stream().filter(sources::contains).toList())
                .sorted(Comparator.comparingInt((List<String> set) -> -set.size())
                        .thenComparing(List::toString))
                .forEach(all::add);
        sources.forEach(all::joinIfInMany);
        while (all.joinClosest()) {
            // Each turn leaves one circle fewer.
        }
        return all.circles;
    }

    private void add(Collection<String> sources) {
        if (circles.stream().noneMatch(circle -> circle.containsAll(sources))) {
            circles.removeIf(sources::containsAll);
            circles.add(new TreeSet<>(sources));
        }
    }

    private void joinIfInMany(String source) {
        List<Set<String>> own =
                circles.stream().filter(circle -> circle.contains(source)).toList();
        if (own.size() > 2) {
            add(union(own));
        }
    }

    /** Of the pairs that would still be small, joins the one whose common sources have the most views. */
    private boolean joinClosest() {
        Set<String> best = null;
        long most = -1;
        for (int first = 0; first < circles.size(); first++) {
            Set<String> one = circles.get(first);
            for (Set<String> other : circles.subList(0, first)) {
                List<String> common = one.stream().filter(other::contains).toList();
                long views = common.stream()
                        .mapToLong(source -> readers.getOrDefault(source, 0L))
                        .sum();
                if (views > most && one.size() + other.size() - common.size() <= SMALL) {
                    best = union(List.of(one, other));
                    most = views;
                }
            }
        }
        if (best != null) {
            add(best);
        }
        return best != null;
    }

    private static Set<String> union(List<Set<String>> some) {
        Set<String> all = new TreeSet<>();
        some.forEach(all::addAll);
        return all;
    }
}
