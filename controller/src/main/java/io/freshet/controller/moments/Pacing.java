package io.freshet.controller.moments;

/**
 * Skips some of the ticks at which moments are taken, while a run can't keep up. Each step costs it a few rounds of
 * exchange however little changed, so on a crowded machine only fewer, bigger steps stop its lag from growing for ever.
 */
final class Pacing {
    private static final int MOST_TICKS_A_MOMENT = 6;
    private static final long SLOW_DOWN_MICROS = 600_000;
    private static final long SPEED_UP_MICROS = 3_000_000;

    private int ticksAMoment = 1;
    private int ticks;
    private long changedAtMicros;

    void observe(boolean overloaded, long nowMicros) {
        if (nowMicros - changedAtMicros >= (overloaded ? SLOW_DOWN_MICROS : SPEED_UP_MICROS)) {
            ticksAMoment = Math.clamp(ticksAMoment + (overloaded ? 1L : -1L), 1, MOST_TICKS_A_MOMENT);
            changedAtMicros = nowMicros;
        }
    }

    boolean isSlowed() {
        return ticksAMoment > 1;
    }

    /** Counts a tick, and says whether a moment is due at it. */
    boolean isDue() {
        ticks = (ticks + 1) % ticksAMoment;
        return ticks == 0;
    }
}
