package io.freshet.bench.wire;

import java.time.Duration;

/** How long a client waits before it logs in again. Thousands that try every 50 ms keep a gateway too busy to admit any. */
public final class Backoff {
    private static final long FIRST_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LONGEST_NANOS = Duration.ofMillis(400).toNanos();

    private long nanos = FIRST_NANOS;

    public long nextNanos() {
        long wait = nanos;
        nanos = Math.min(2 * nanos, LONGEST_NANOS);
        return wait;
    }

    /** A server has taken the client. */
    public void reset() {
        nanos = FIRST_NANOS;
    }
}
