package io.freshet.checker.measure;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The longest wait of each kind in some period. */
public final class Waits {
    private final Map<Wait, Long> longest = new ConcurrentHashMap<>();

    void add(Wait wait, long nanos) {
        longest.merge(wait, nanos, Math::max);
    }

    public Duration worst(Wait.Kind kind) {
        return worst(kind, _ -> true);
    }

    /** The longest wait of a kind, among those for sources that pass a test. */
    public Duration worst(Wait.Kind kind, Predicate<List<String>> sources) {
        return Duration.ofNanos(longest.entrySet().stream()
                .filter(entry -> entry.getKey().kind() == kind
                        && sources.test(entry.getKey().sources()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(0));
    }
}
