package io.freshet.postgres.feed;

import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;

/** Tells a stream that fails at the same place each time from one that works between outages. It belongs to the feeder's thread. */
final class Relapses {
    /** A try that lasts this long has not met the last one's error. */
    private static final Duration PROBATION = Duration.ofSeconds(1);

    private static final int MOST_INTERNAL_ERRORS = 3;

    private long triedFrom = -1;
    private long triedAtNanos;
    private boolean failed;
    private int internalErrors;

    void onTry(long head) {
        if (head != triedFrom) {
            failed = false;
            internalErrors = 0;
        }
        triedFrom = head;
        triedAtNanos = System.nanoTime();
    }

    void onFailure(SQLException failure) {
        failed = !Sessions.isOutage(failure);
        internalErrors = String.valueOf(failure.getSQLState()).startsWith("XX") ? internalErrors + 1 : 0;
    }

    /** Whether the last try met an error, and this one has yet to show that it gets further. */
    boolean isOnProbation(long head) {
        return failed && head == triedFrom && System.nanoTime() - triedAtNanos < PROBATION.toNanos();
    }

    /**
     * Whether the server can't decode what comes next in the slot. A standby's can lose catalog rows that it needs without
     * being invalidated.
     */
    boolean isSlotBroken() {
        return internalErrors >= MOST_INTERNAL_ERRORS;
    }
}
