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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** When new views were created, for as long as that decides where their first runs start. Times are the planner's. */
final class Births {
    /** A new view that has waited longer starts from the latest moment instead, to bound its catching up. */
    static final Duration KEPT = Duration.ofSeconds(3);

    /** @param eldest the first view of its transaction */
    private record Birth(long eldest, Moment moment, Duration at) {}

    private final Set<Long> unborn = new HashSet<>();
    /** The tick at which each view was created. An earlier moment may lack a commit that had been acknowledged by then. */
    private final Map<Long, Long> createdAt = new HashMap<>();

    private final Map<Long, Birth> births = new HashMap<>();

    void expect(long view, long tickMicros) {
        unborn.add(view);
        createdAt.put(view, tickMicros);
    }

    /** Whether the view may start at the latest moment of its sources, which is old if one of them is out of reach. */
    boolean mayStartAt(long view, Moment latest) {
        return !unborn.contains(view) && latest.tickMicros() >= createdAt.getOrDefault(view, Long.MIN_VALUE);
    }

    /** The view exists as of this moment, which is null if its sources have had none. */
    void born(long view, long eldest, @Nullable Moment moment, Duration now) {
        unborn.remove(view);
        if (moment != null && mayStartAt(view, moment)) {
            births.put(view, new Birth(eldest, moment, now));
        }
    }

    void forgetIf(Predicate<Long> isDone) {
        births.keySet().removeIf(isDone);
        createdAt.keySet().removeIf(isDone);
    }

    /** These have had their first runs. */
    void placed(Set<Long> views) {
        createdAt.keySet().removeIf(views::contains);
    }

    /** How many transactions created these views, and those of the last second. */
    int transactions(List<Long> views, Duration now) {
        Duration since = now.minusSeconds(1);
        Stream<Long> recent = births.values().stream()
                .filter(birth -> birth.at().compareTo(since) >= 0)
                .map(Birth::eldest);
        return (int) Stream.concat(views.stream().map(this::eldestWith), recent)
                .distinct()
                .count();
    }

    private long eldestWith(long view) {
        Birth birth = births.get(view);
        return birth == null ? view : birth.eldest();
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
