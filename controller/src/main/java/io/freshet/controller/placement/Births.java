package io.freshet.controller.placement;

import io.freshet.core.Moment;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** When new views were created, for as long as that decides where their first runs start. Times are the planner's. */
final class Births {
    /** A new view that has waited longer starts from the latest moment instead, to bound its catching up. */
    static final Duration KEPT = Duration.ofSeconds(3);

    private record Birth(Moment moment, Duration at) {}

    private final Set<Long> unborn = new HashSet<>();
    private final Map<Long, Birth> births = new HashMap<>();

    void expect(long view) {
        unborn.add(view);
    }

    boolean isExpected(long view) {
        return unborn.contains(view);
    }

    /** The view exists as of this moment, which is null if its sources have had none. */
    void born(long view, @Nullable Moment moment, Duration now) {
        unborn.remove(view);
        if (moment != null) {
            births.put(view, new Birth(moment, now));
        }
    }

    void forgetIf(Predicate<Long> isDone) {
        births.keySet().removeIf(isDone);
    }

    /** How many views were created in the last second. */
    int justBorn(Duration now) {
        Duration since = now.minusSeconds(1);
        return (int) births.values().stream()
                .filter(birth -> birth.at().compareTo(since) >= 0)
                .count();
    }

    Duration waited(long view, Duration now) {
        Birth birth = births.get(view);
        return now.minus(birth == null ? Duration.ZERO : birth.at());
    }

    Duration longestWait(List<Long> views, Duration now) {
        return views.stream()
                .map(view -> waited(view, now))
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    /** The view's first moment, unless that was long ago. */
    Optional<Moment> recent(long view, Duration now) {
        return Optional.ofNullable(births.get(view))
                .filter(_ -> waited(view, now).compareTo(KEPT) < 0)
                .map(Birth::moment);
    }
}
