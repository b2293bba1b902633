package io.freshet.gateway.activity;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells a pause of the whole gateway from a loop that is busy. Every loop beats it. */
public final class Liveliness {
    private static final long LONG_PAUSE_NANOS = Duration.ofMillis(1750).toNanos();

    private long beatNanos;
    private @Nullable Long pausedNanos;

    Liveliness(long now) {
        beatNanos = now;
    }

    /** Gives the start of the last long time in which no loop did, if there was one. */
    public synchronized @Nullable Long beat(long now) {
        if (now - beatNanos >= LONG_PAUSE_NANOS) {
            pausedNanos = beatNanos;
        }
        beatNanos += Math.max(0, now - beatNanos);
        return pausedNanos;
    }
}
