package io.freshet.controller;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * When the leader reconciles. A round looks at every view, run and worker, so a big cluster gets fewer, and far fewer while nothing
 * happens in it.
 */
final class RoundPace {
    static final Duration TICK = Duration.ofMillis(50);

    /** The views and key ranges that make rounds one tick further apart. */
    private static final int SIZE_A_TICK = 2500;

    private static final int SLOWER_WHEN_CALM = 12;
    private static final int TICKS_UNTIL_CALM = 30;

    private int ticksSinceLook;
    private int ticksSinceRound;
    private long ticksSinceNews;

    /** Counts a tick. If a round is due, it gives the time since the last. {@code news} is far cheaper to ask than a round. */
    Optional<Duration> tick(int size, BooleanSupplier news) {
        int gap = size / SIZE_A_TICK;
        ticksSinceRound++;
        ticksSinceNews++;
        if (++ticksSinceLook <= gap) {
            return Optional.empty();
        }
        ticksSinceLook = 0;
        if (gap == 0 || news.getAsBoolean()) {
            ticksSinceNews = 0;
        }
        if (ticksSinceNews > TICKS_UNTIL_CALM && ticksSinceRound <= SLOWER_WHEN_CALM * gap) {
            return Optional.empty();
        }
        Duration elapsed = TICK.multipliedBy(ticksSinceRound);
        ticksSinceRound = 0;
        return Optional.of(elapsed);
    }
}
