package io.freshet.runtime.roll;

import java.time.Duration;

/**
 * A node's last heartbeat.
 *
 * @param atNanos when it was sent, near enough, on this process's monotonic clock
 */
public record Heard(long atNanos, Vitals vitals) {
    /** Long enough for a node to give up on a silent keeper and reach the next. */
    private static final Duration LATE_AFTER = Duration.ofSeconds(3);

    public boolean isRecent(long nowNanos) {
        return nowNanos - atNanos
                < LATE_AFTER.plusSeconds(2L * vitals.periodSeconds() - 1).toNanos();
    }

    /** Whether the next heartbeat should have come. On a big cluster they are several seconds apart. */
    public boolean isOverdue(long nowNanos) {
        return nowNanos - atNanos
                > Duration.ofSeconds(vitals.periodSeconds()).plusMillis(500).toNanos();
    }

    Heard later(Heard other) {
        return other.atNanos - atNanos > 0 ? other : this;
    }
}
