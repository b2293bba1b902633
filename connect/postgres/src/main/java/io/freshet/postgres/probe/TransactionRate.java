package io.freshet.postgres.probe;

import java.time.Duration;

/** How fast a primary gives out transaction ids. */
final class TransactionRate {
    private static final long SPAN_NANOS = Duration.ofSeconds(1).toNanos();

    private boolean hasBegun;
    private int firstId;
    private long firstNanos;
    private long perSecond;

    void note(int nextId, long nanos) {
        if (hasBegun && nanos - firstNanos < SPAN_NANOS) {
            return;
        }
        perSecond = hasBegun ? Math.max(nextId - firstId, 0) * SPAN_NANOS / (nanos - firstNanos) : 0;
        hasBegun = true;
        firstId = nextId;
        firstNanos = nanos;
    }

    long perSecond() {
        return perSecond;
    }
}
