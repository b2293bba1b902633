package io.freshet.worker;

import java.time.Duration;

/** How long a run's last steps took, from when each could begin. It knows after three, however long they are. */
final class StepLength {

    /** A step is long if this many moments pass meanwhile. */
    private static final int LONG_MOMENTS = 3;

    private final long intervalNanos;
    private final long[] latest = new long[3];
    private int steps;
    private long beganNanos;

    StepLength(Duration interval) {
        this.intervalNanos = interval.toNanos();
    }

    /** The run, which had nothing to do, has been given a step. */
    void begin(long nowNanos) {
        beganNanos = nowNanos;
    }

    /** A step is done, and the next one, if there is one, begins. */
    void end(long nowNanos) {
        latest[Math.floorMod(steps++, latest.length)] = nowNanos - beganNanos;
        beganNanos = nowNanos;
    }

    /** Whether steps are so long that a run can't take moments one by one. */
    boolean isLong() {
        return moments() >= LONG_MOMENTS;
    }

    /** How many moments pass in the median step. */
    private long moments() {
        long median = Math.max(Math.min(latest[0], latest[1]), Math.min(Math.max(latest[0], latest[1]), latest[2]));
        return median / intervalNanos;
    }
}
