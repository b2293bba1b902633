package io.freshet.worker;

import io.freshet.controller.protocol.Watch;
import java.time.Duration;

/**
 * Notices that writes come faster than a run can take them: step after step, it ends up further behind. Lag that came
 * from waiting for a replica, or all in one step, is a stall or one big transaction, for which no writer should be
 * slowed down.
 */
final class Overrun {
    /** A run that takes in nothing for this long is stuck rather than slow. */
    private static final long STUCK_NANOS = Duration.ofSeconds(60).toNanos();

    static final long BEHIND_MICROS = 2_000_000;
    private static final long RECOVERED_MICROS = 1_000_000;
    private static final long BLAME_NANOS = Duration.ofSeconds(10).toNanos();

    /** A stall makes one step late, and the next that was in hand. */
    private static final int LOSING_STEPS = 3;

    private long progressNanos;
    private long lagMicros;

    /** How many steps in a row have each ended further behind than the one before. */
    private int laterSteps;

    /** How much of the lag has another cause. */
    private long excusedMicros;

    private boolean overrun;

    /** For how much longer the stores have lately been behind than not. */
    private long storesBehindNanos;

    private long storesSeenNanos;

    /** A step was finished, this long after its moment. */
    void stepFinished(long nowNanos, long newLagMicros) {
        excusedMicros = Math.min(newLagMicros, Math.max(excusedMicros, newLagMicros - lagMicros));
        overrun = newLagMicros > (overrun ? RECOVERED_MICROS : BEHIND_MICROS + excusedMicros);
        laterSteps = newLagMicros > Math.max(lagMicros, RECOVERED_MICROS) ? laterSteps + 1 : 0;
        lagMicros = newLagMicros;
        progressNanos = nowNanos;
    }

    /** The run has begun on another part of a step. The further it is behind, the longer its steps are. */
    void inputTaken(long nowNanos) {
        progressNanos = nowNanos;
    }

    /** The run is behind for a reason that fewer writes would not mend. */
    void excuse() {
        overrun = false;
        excusedMicros = Long.MAX_VALUE;
    }

    void storesSeen(long nowNanos, boolean keepUp) {
        long passed = Math.clamp(nowNanos - storesSeenNanos, 0, BLAME_NANOS);
        storesBehindNanos = Math.clamp(storesBehindNanos + (keepUp ? -passed : passed), 0, BLAME_NANOS);
        storesSeenNanos = nowNanos;
    }

    /** Whether it is falling ever further behind, whatever the cause. */
    boolean isLosingGround() {
        return laterSteps >= LOSING_STEPS;
    }

    boolean isOfStores() {
        return storesBehindNanos > 0;
    }

    /** What its views wait for while it {@linkplain #holds holds}. */
    String reason(boolean isDrivenByClock) {
        return isDrivenByClock ? Watch.CLOCK_OVERRUN : isOfStores() ? Watch.STORES_OVERRUN : Watch.OVERRUN;
    }

    boolean holds(long nowNanos) {
        return overrun && nowNanos - progressNanos < STUCK_NANOS;
    }
}
