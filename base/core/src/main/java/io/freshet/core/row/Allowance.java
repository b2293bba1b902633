package io.freshet.core.row;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what statements' expressions may build from one batch of rows. A few bytes of SQL can ask for a thousand
 * values of many megabytes, which would exhaust a node long before anything that counts finished rows could object.
 *
 * <p>Only big buffers and values are counted, and only on a thread that is inside {@link #within}. All threads share
 * one limit, but one that has used little is never refused.
 */
public final class Allowance {
    /** Anything smaller is free, which keeps the thread-local out of ordinary rows' way. */
    static final int BIG_BYTES = 16 << 10;

    /** The least is enough for a few copies of the biggest row. */
    private static final long SHARED_BYTES = Math.max(Heap.BYTES / 4, 64L << 20);

    /** Keeps every buffer within what an array can hold. */
    private static final long OWN_BYTES = Math.min(SHARED_BYTES, 1L << 30);

    private static final long UNSHARED_BYTES = 4 << 20;
    private static final String VALUES = "the values computed from one batch of rows";
    private static final AtomicLong TAKEN = new AtomicLong();
    private static final ThreadLocal<Allowance> OF_THREAD = ThreadLocal.withInitial(Allowance::new);

    private boolean active;
    private long spent;

    /** This thread's part of {@link #TAKEN}. */
    private long taken;

    /** Not a {@link SqlException}, which would become one row's value: whether it is thrown depends on the batch. */
    private static final class Exceeded extends RuntimeException {
        private static final long serialVersionUID = 1;

        final SqlState state;

        Exceeded(SqlState state, String subject) {
            super(
                    "there is no room for " + subject + ": the limit is " + (OWN_BYTES >> 20) + " MB",
                    null,
                    false,
                    false);
            this.state = state;
        }
    }

    private Allowance() {}

    /**
     * Runs work with a fresh allowance.
     *
     * @throws SqlException 54000 if it needs too much, and 53200 if other threads hold what it needs
     */
    public static <T extends @Nullable Object> T within(Supplier<T> work) {
        Allowance own = OF_THREAD.get();
        boolean nested = own.active;
        own.active = true;
        try {
            return work.get();
        } catch (Exceeded e) {
            throw new SqlException(e.state, String.valueOf(e.getMessage()));
        } finally {
            own.active = nested;
            own.giveBack();
        }
    }

    /** Long work calls this between batches, once what it has kept of them is counted elsewhere. */
    public static void renew() {
        OF_THREAD.get().giveBack();
    }

    /** What the running work has used. */
    public static long spent() {
        return OF_THREAD.get().spent;
    }

    /** Fails unless there is room for this much more, for a moment. */
    public static void require(long bytes) {
        if (bytes >= BIG_BYTES) {
            OF_THREAD.get().take(bytes, VALUES);
        }
    }

    static void spend(long bytes) {
        spend(bytes, VALUES);
    }

    /** Counts memory that the work keeps. A refusal says that there is no room for the subject. */
    public static void spend(long bytes, String subject) {
        Allowance own = OF_THREAD.get();
        own.take(bytes, subject);
        own.spent += own.active ? bytes : 0;
    }

    /** A buffer of at least {@code needed} bytes, which starts with the first {@code kept} of this one. */
    public static byte[] grow(byte[] buffer, int needed, int kept) {
        if (needed > buffer.length && needed >= BIG_BYTES) {
            spend(Math.max(needed - buffer.length, buffer.length / 2));
        }
        return ByteArrays.grow(buffer, needed, kept);
    }

    private void take(long more, String subject) {
        long wanted = spent + more;
        if (!active || wanted <= Math.max(taken, UNSHARED_BYTES)) {
            return;
        }
        if (wanted > OWN_BYTES) {
            throw new Exceeded(SqlState.PROGRAM_LIMIT_EXCEEDED, subject);
        }
        long total = TAKEN.addAndGet(wanted - taken);
        taken = wanted;
        if (total > SHARED_BYTES) {
            throw new Exceeded(SqlState.OUT_OF_MEMORY, subject);
        }
    }

    private void giveBack() {
        if (taken > 0) {
            TAKEN.addAndGet(-taken);
        }
        taken = 0;
        spent = 0;
    }
}
