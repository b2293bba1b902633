package io.freshet.runtime.health;

import java.time.Duration;

/** Keeps work from going back to a node that it has left. A node may only seem well for having no work, so each term is twice the last. */
public final class Probation {
    private static final int MOST_DOUBLINGS = 5;
    private static final long FIRST_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long FORGOTTEN_NANOS = Duration.ofMinutes(10).toNanos();

    private int terms;
    private long endNanos;

    /** Begins a term, or if one is running, begins that again. */
    public void begin(long nowNanos) {
        if (!isOn(nowNanos)) {
            terms = nowNanos - endNanos > FORGOTTEN_NANOS ? 1 : terms + 1;
        }
        endNanos = nowNanos + (FIRST_NANOS << Math.min(terms - 1, MOST_DOUBLINGS));
    }

    public boolean isOn(long nowNanos) {
        return terms > 0 && nowNanos - endNanos < 0;
    }

    public void lift() {
        terms = 0;
    }
}
