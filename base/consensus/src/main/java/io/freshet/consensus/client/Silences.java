package io.freshet.consensus.client;

import org.jspecify.annotations.Nullable;

/**
 * What a writer missed when it last heard nothing from its leader for a lease's term. A client may have given up meanwhile and
 * written elsewhere, while a proxy kept its connection open.
 */
final class Silences {
    private static final long TERM_NANOS = WriteLease.TERM.toNanos();

    private long heardNanos;
    private long beganNanos;
    private long endedNanos;

    /** Whether readings come again, but the writer has yet to go on. */
    private boolean isEnding;

    /** When the last commit before the end was. */
    private @Nullable Long missedNanos;

    Silences(long now) {
        heardNanos = now;
    }

    /** Counts the present silence from no later than this. */
    void backdate(long nanos) {
        heardNanos += Math.min(0, nanos - heardNanos);
    }

    /** Notes a reading, and says whether a silence came before it. */
    boolean hear(long now, @Nullable Long lastCommitNanos) {
        boolean followsSilence = now - heardNanos >= TERM_NANOS;
        if (followsSilence && !isEnding) {
            isEnding = true;
            beganNanos = heardNanos;
        }
        heardNanos = now;
        if (isEnding && lastCommitNanos != null && lastCommitNanos - beganNanos > 0) {
            missedNanos = lastCommitNanos;
        }
        return followsSilence;
    }

    /** The writer has a current reading, and may send. */
    void end(long now) {
        if (isEnding) {
            isEnding = false;
            endedNanos = now;
        }
    }

    /** A transaction that has since run for longer than the silence lasted is slow by itself. Refusing those could starve them. */
    boolean hasOvertaken(Requester requester, long now) {
        return missedNanos != null
                && missedNanos - requester.seenNanos() > TERM_NANOS
                && Math.min(now - requester.begunNanos(), now - endedNanos) <= endedNanos - beganNanos;
    }
}
