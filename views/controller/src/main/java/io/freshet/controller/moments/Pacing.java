package io.freshet.controller.moments;

/**
 * Skips some of the ticks at which moments are taken, so that even the quickest run spends at most a given share of its time in
 * steps. Each step costs a run its rounds of exchange however little changed. So where runs are wide, or their machines
 * crowded or far apart, fewer and bigger steps are both cheaper and fresher than a queue of small ones. Slower
 * runs skip moments by themselves.
 */
final class Pacing {
    private static final int MOST_TICKS_A_MOMENT = 8;
    /** The steps, as they are now, must take this much less than their share of the next shorter interval. */
    private static final double MARGIN = 0.1;
    /** Long enough for the workers to have measured steps at the new pace. */
    private static final long SETTLE_MICROS = 1_500_000;

    private final long tickMicros;
    private final double stepShare;
    private int ticksAMoment = 1;
    private int ticks;
    private long changedAtMicros;

    Pacing(long tickMicros, double stepShare) {
        this.stepShare = stepShare;
        this.tickMicros = tickMicros;
    }

    /** Takes the time that the quickest run needs for a step. */
    void observe(long stepMicros, long nowMicros) {
        if (nowMicros - changedAtMicros < SETTLE_MICROS) {
            return;
        }
        int wanted = ticksAMoment;
        if (stepMicros > stepShare * ticksAMoment * tickMicros) {
            wanted = Math.min(ticksFor(stepMicros, stepShare), Math.min(2 * ticksAMoment, MOST_TICKS_A_MOMENT));
        } else if (ticksFor(stepMicros, stepShare - MARGIN) < ticksAMoment) {
            wanted = Math.max(ticksFor(stepMicros, stepShare - MARGIN), ticksAMoment / 2);
        }
        if (wanted != ticksAMoment) {
            ticksAMoment = wanted;
            changedAtMicros = nowMicros;
        }
    }

    int ticksAMoment() {
        return ticksAMoment;
    }

    boolean isSlowed() {
        return ticksAMoment > 1;
    }

    /** Counts a tick, and says whether a moment is due at it. */
    boolean isDue() {
        ticks = (ticks + 1) % ticksAMoment;
        return ticks == 0;
    }

    private int ticksFor(long stepMicros, double share) {
        return Math.clamp((long) Math.ceil(stepMicros / share / tickMicros), 1, MOST_TICKS_A_MOMENT);
    }
}
