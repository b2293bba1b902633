package io.freshet.cli.machines;

import java.time.Duration;

/** How long to wait before starting a node that has failed: hardly at all the first time, and longer while it goes on failing. */
final class Backoff {
    private static final Duration SHORTEST = Duration.ofMillis(200);
    private static final Duration LONGEST = Duration.ofSeconds(30);

    /** A node that has run for this long is taken to have been well. */
    private static final Duration RECOVERED = Duration.ofMinutes(1);

    private Duration next = SHORTEST;
    private long startedNanos;

    void started(long nowNanos) {
        startedNanos = nowNanos;
    }

    Duration afterFailure(long nowNanos) {
        Duration wait = nowNanos - startedNanos > RECOVERED.toNanos() ? SHORTEST : next;
        next = Duration.ofNanos(Math.min(2 * wait.toNanos(), LONGEST.toNanos()));
        return wait;
    }
}
