package io.freshet.consensus.write;

import io.freshet.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/**
 * Names one of a writer's requests, and says what its arrival means.
 *
 * @param answeredBelow the writer will never again ask about a request with a lower id
 * @param delay null unless a fault has held the commit up
 */
public record Stamp(
        long id,
        long answeredBelow,
        Attempt attempt,
        @Nullable Delay delay) {
    public Stamp(long id, long answeredBelow, Attempt attempt) {
        this(id, answeredBelow, attempt, null);
    }

    /**
     * Between which times a client sent a commit.
     *
     * @param seenNanos when the client was last seen, by the leader's clock
     * @param leastAgeNanos for how long the gateway's machine has had all of it
     */
    public record Delay(long seenNanos, long leastAgeNanos) {}

    /** Why a request was sent. */
    public enum Attempt {
        /** It commits nothing, so it may run at any time, and any number of times. */
        @Tag(1)
        HARMLESS,
        /** It commits, and has not been sent before. */
        @Tag(2)
        FIRST,
        /** It was sent in an earlier session. It runs only if it has no receipt. */
        @Tag(3)
        REPEAT,
        /** The writer has taken it back, and only asks for its receipt. It must never run from now on. */
        @Tag(4)
        INQUIRY
    }

    /** Whether an earlier copy may have been committed. */
    public boolean mayHaveReceipt() {
        return attempt == Attempt.REPEAT || attempt == Attempt.INQUIRY;
    }
}
