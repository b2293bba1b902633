package io.freshet.consensus.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a commit that a fault has held up from landing after one that was made much later. Its client may have given up behind a proxy,
 * and made that one. All times are by this member's clock.
 */
final class CommitOrder {
    private static final long GAP_NANOS = Duration.ofSeconds(1).toNanos();

    /** When another leader was last heard from, and since when it has been without a gap. */
    private long pulseNanos;

    private long followedNanos;

    /** No commit that this member knows of was made after this. */
    private @Nullable Long youngestNanos;

    CommitOrder(long now) {
        pulseNanos = now;
        followedNanos = now;
    }

    /** Another member leads, and may have committed until now. The first pulses after a gap may have been held up, and show nothing. */
    void notePulse(long now) {
        if (now - pulseNanos >= GAP_NANOS) {
            followedNanos = now;
        } else if (now - followedNanos >= GAP_NANOS) {
            noteCommit(now);
        }
        pulseNanos = now;
    }

    void noteCommit(long madeNanos) {
        if (youngestNanos == null || madeNanos - youngestNanos > 0) {
            youngestNanos = madeNanos;
        }
    }

    boolean hasOvertaken(long seenNanos) {
        return youngestNanos != null && youngestNanos - seenNanos > WriteLease.TERM.toNanos();
    }
}
