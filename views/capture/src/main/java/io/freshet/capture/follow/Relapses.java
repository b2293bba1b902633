package io.freshet.capture.follow;

import io.freshet.connect.api.Stall;
import io.freshet.runtime.Env;
import java.time.Duration;

/** Tells a stream that fails at the same place each time from one that works between outages.  */
final class Relapses {
    /** A try that lasts this long has not met the last one's error. */
    private static final Duration PROBATION = Duration.ofSeconds(1);

    private static final int MOST_INTERNAL_ERRORS = 3;

    private final Env env;
    private long triedFrom = -1;
    private long triedAtNanos;
    private boolean failed;
    private int internalErrors;

    Relapses(Env env) {
        this.env = env;
    }

    void onTry(long head) {
        if (head != triedFrom) {
            failed = false;
            internalErrors = 0;
        }
        triedFrom = head;
        triedAtNanos = env.nanoTime();
    }

    void onFailure(Stall.Kind kind) {
        failed = kind == Stall.Kind.FAILED || kind == Stall.Kind.UNREADABLE;
        internalErrors = kind == Stall.Kind.UNREADABLE ? internalErrors + 1 : 0;
    }

    /** Whether the last try met an error, and this one has yet to show that it gets further. */
    boolean isOnProbation(long head) {
        return failed && head == triedFrom && env.nanoTime() - triedAtNanos < PROBATION.toNanos();
    }

    /** Whether the upstream can't decode what comes next, though it has not given that up. */
    boolean isUnreadable() {
        return internalErrors >= MOST_INTERNAL_ERRORS;
    }
}
