package io.freshet.gateway.cluster;

import io.freshet.gateway.async.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a loop's few readers in step. A read costs far less than the wake-ups and messages that confirm it, and one confirmation serves
 * all the reads that come together. So while some are under way the loop leaves new ones in their sockets, as they would have to wait for
 * the next confirmation anyway. Once several have been answered, it gives their clients a moment to ask again.
 */
public final class ReadConvoy {
    /** With more under way, the loop has better things to do than to wait. */
    private static final int MOST_READS = 8;

    /** A read that takes longer is waiting for something else. */
    private static final long LONGEST_WAIT_NANOS = 1_000_000;

    private static final long REGROUPING_NANOS = 120_000;

    private long convoy;
    private long beganNanos;
    private int members;
    private int unanswered;

    /** How long the last convoy lasted with its moment to regroup, once that is known. */
    private long lengthNanos;

    /** Counts a read that has gone to the mirror. It must complete on the loop. */
    public <T> CompletableFuture<T> add(CompletableFuture<T> read, long nowNanos) {
        if (unanswered == 0 || nowNanos - beganNanos >= LONGEST_WAIT_NANOS) {
            convoy++;
            beganNanos = nowNanos;
            members = 0;
            unanswered = 0;
            lengthNanos = 0;
        }
        long own = convoy;
        members++;
        unanswered++;
        Futures.onDone(read, () -> unanswered -= own == convoy ? 1 : 0);
        return read;
    }

    /** For how much longer the loop should stay away from its sockets. One reader alone never waits. */
    public long pauseNanos(long nowNanos, boolean hasSeveralReaders) {
        long elapsed = nowNanos - beganNanos;
        if (members > MOST_READS || elapsed >= LONGEST_WAIT_NANOS) {
            return 0;
        }
        if (unanswered > 0) {
            return LONGEST_WAIT_NANOS - elapsed;
        }
        if (lengthNanos == 0 && hasSeveralReaders) {
            lengthNanos = elapsed + REGROUPING_NANOS;
        }
        return Math.max(0, lengthNanos - elapsed);
    }
}
