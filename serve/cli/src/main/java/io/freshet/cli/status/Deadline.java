package io.freshet.cli.status;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * When a command's waits end.
 *
 * @param nanos for nodes that may be silent
 * @param overtime how much longer it waits for a node that has been heard from
 */
public record Deadline(long nanos, Duration overtime) {
    private static final Duration USUAL_OVERTIME = Duration.ofSeconds(15);

    /** A question that is asked late still gets this long, or a slow start would make healthy nodes look silent. */
    private static final Duration ROUND_TRIP = Duration.ofMillis(200);

    public Deadline(long nanos) {
        this(nanos, USUAL_OVERTIME);
    }

    public static Deadline after(Duration duration) {
        return new Deadline(System.nanoTime() + duration.toNanos());
    }

    public Deadline withOvertime(Duration other) {
        return new Deadline(nanos, other);
    }

    Deadline extended() {
        return new Deadline(nanos + overtime.toNanos(), Duration.ZERO);
    }

    Duration left() {
        return Duration.ofNanos(Math.max(0, nanos - System.nanoTime()));
    }

    /** How long to wait for an answer that would usually be given so long. */
    Duration cap(Duration usual) {
        return Duration.ofNanos(Math.min(usual.toNanos(), Math.max(left().toNanos(), ROUND_TRIP.toNanos())));
    }

    /** The future's value, or the fallback if it has none in time. */
    <T> T await(CompletableFuture<T> future, T fallback) {
        return future.copy()
                .completeOnTimeout(fallback, left().toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }
}
