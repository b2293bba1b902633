package io.freshet.gateway.limit;

import io.freshet.core.Heap;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One holder's part of the memory that all of a gateway's clients share, which is a third of the heap. Small claims
 * may go on into a reserve, so greedy clients can't make ordinary ones fail or wait. A tiny one is part of what its
 * connection is planned to take: it always succeeds, and touches nothing shared.
 */
public final class Claim implements AutoCloseable {
    /** The most that all claims together may hold, but for the reserve. */
    public static final long SHARED_BYTES = Heap.BYTES / 3;

    /** The most that a claim on the reserve may hold. */
    public static final long SMALL_BYTES = 256 << 10;

    private static final long RESERVE_BYTES = Heap.BYTES / 8;
    private static final long FREE_BYTES = 8 << 10;
    private static final AtomicLong TAKEN = new AtomicLong();

    private long bytes;
    private boolean closed;

    /** What all claims hold now. */
    public static long takenBytes() {
        return TAKEN.get();
    }

    public synchronized long bytes() {
        return bytes;
    }

    /** Claims this much in all, if there is room or {@linkplain RevocableClaim some can be made}. Shrinking never fails. */
    public synchronized boolean tryResize(long wanted) {
        if (tryResize(wanted, SHARED_BYTES)) {
            return true;
        }
        long lacking = TAKEN.get() + counted(wanted) - counted(bytes) - most(wanted, SHARED_BYTES);
        return !closed && RevocableClaim.revoke(lacking) && tryResize(wanted, SHARED_BYTES);
    }

    /** The same for what is kept only in case. That leaves a quarter of the memory to claims whose refusal fails a statement. */
    public synchronized boolean tryKeep(long wanted) {
        return tryResize(wanted, SHARED_BYTES / 4 * 3);
    }

    private boolean tryResize(long wanted, long mostIfBig) {
        long more = counted(wanted) - counted(bytes);
        long most = most(wanted, mostIfBig);
        if (more > 0
                && (closed || TAKEN.getAndUpdate(taken -> taken + (taken + more > most ? 0 : more)) + more > most)) {
            return false;
        }
        if (more < 0) {
            TAKEN.addAndGet(more);
        }
        bytes = wanted;
        return true;
    }

    /**
     * Claims more, or less if it is negative.
     *
     * @throws SqlException 53200 if others hold too much for now, and 54000 if it would never fit
     */
    public synchronized void add(long more) {
        resize(bytes + more);
    }

    /** Claims this much in all, or fails as {@link #add} does. */
    public synchronized void resize(long wanted) {
        if (!tryResize(wanted)) {
            throw refusal(wanted);
        }
    }

    /** Claims at least this much in all, as {@link #tryKeep} does. */
    public synchronized boolean tryGrowTo(long least) {
        return tryKeep(Math.max(bytes, least));
    }

    /** Claims at least this much in all, or fails as {@link #add} does. */
    public synchronized void growTo(long least) {
        resize(Math.max(bytes, least));
    }

    /** The error for a claim of this size that has failed. */
    public static SqlException refusal(long wanted) {
        String limit = (SHARED_BYTES >> 20) + " MiB of memory";
        return wanted > SHARED_BYTES
                ? new SqlError(
                                SqlState.PROGRAM_LIMIT_EXCEEDED,
                                "this needs more than the " + limit + " that the gateway has for all its clients",
                                "Send less at a time, or use COPY for bulk data.")
                        .toException()
                : new SqlError(
                                SqlState.OUT_OF_MEMORY,
                                "the gateway's clients are using all of their " + limit,
                                "Try again later, or close cursors and prepared statements.")
                        .toException();
    }

    /** Gives everything back, and says how much that was, for a longer-lived claim to take. */
    public synchronized long release() {
        long held = bytes;
        tryResize(0);
        return held;
    }

    /** Gives everything back for good. */
    @Override
    public synchronized void close() {
        tryResize(0);
        closed = true;
    }

    private static long most(long wanted, long mostIfBig) {
        return wanted <= SMALL_BYTES ? SHARED_BYTES + RESERVE_BYTES : mostIfBig;
    }

    private static long counted(long bytes) {
        return bytes <= FREE_BYTES ? 0 : bytes;
    }
}
