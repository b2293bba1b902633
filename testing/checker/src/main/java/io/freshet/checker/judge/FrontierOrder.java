package io.freshet.checker.judge;

import io.freshet.checker.model.Frontier;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds two frontiers that cross. They do if and only if they cross on some pair of sources. On each pair, frontiers
 * that don't cross form a chain, so a new one need only be compared with its neighbours.
 */
final class FrontierOrder {
    private static final int KEPT = 30_000;

    private final Map<List<String>, TreeSet<Frontier>> chains = new HashMap<>();

    /** Adds a frontier, and returns an earlier one that it crosses. */
    Optional<Frontier> add(Frontier frontier) {
        List<String> sources = List.copyOf(frontier.positions().keySet());
        for (int i = 0; i < sources.size(); i++) {
            for (int j = i + 1; j < sources.size(); j++) {
                Optional<Frontier> crossed = add(frontier, List.of(sources.get(i), sources.get(j)));
                if (crossed.isPresent()) {
                    return crossed;
                }
            }
        }
        return Optional.empty();
    }

    private Optional<Frontier> add(Frontier whole, List<String> pair) {
        TreeSet<Frontier> chain = chains.computeIfAbsent(
                pair,
                _ -> new TreeSet<>(Comparator.<Frontier>comparingLong(each -> each.at(pair.getFirst()))
                        .thenComparingLong(each -> each.at(pair.getLast()))));
        Frontier frontier = whole.restrict(pair);
        Optional<Frontier> crossed = Stream.of(chain.lower(frontier), chain.higher(frontier))
                .filter(Objects::nonNull)
                .filter(other -> !other.covers(frontier) && !frontier.covers(other))
                .findAny();
        if (crossed.isEmpty() && chain.add(frontier) && chain.size() > KEPT) {
            chain.pollFirst();
        }
        return crossed;
    }
}
