package io.freshet.controller.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** A broken view rests for several times as long as its try took, so that a hopeless one costs the others little. */
final class Rests {
    private static final Duration SHORTEST = Duration.ofSeconds(30);
    private static final Duration LONGEST = Duration.ofMinutes(5);
    private static final int PER_TRY = 4;

    private final Map<Long, Duration> ends = new HashMap<>();

    /** Begins the group's rest if it has none, and returns true once, when that is over. */
    boolean isOver(long group, Duration lastTry, Duration now) {
        Duration rest =
                Duration.ofMillis(Math.clamp(PER_TRY * lastTry.toMillis(), SHORTEST.toMillis(), LONGEST.toMillis()));
        boolean isOver = now.compareTo(ends.computeIfAbsent(group, _ -> now.plus(rest))) >= 0;
        if (isOver) {
            ends.remove(group);
        }
        return isOver;
    }
}
