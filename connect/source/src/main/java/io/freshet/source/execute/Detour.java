package io.freshet.source.execute;

import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes one job's heavy expressions off the loop. The job stops where it needs one, and asks again when it has been computed. */
public final class Detour {
    private Effort effort = new Effort();
    private @Nullable Supplier<?> wanted;
    private @Nullable Supplier<?> outcome;
    private @Nullable Supplier<?> knownKeys;
    private boolean seeksKeys;
    private volatile boolean abandoned;

    /** Unwinds the job's turn. */
    static final class Needed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Needed() {
            super(null, null, false, false);
        }
    }

    /** Whether the job can go on only after {@link #compute}. */
    public boolean isNeeded() {
        return wanted != null;
    }

    /** Any thread may call it, while the loop leaves the job alone. */
    public void compute() {
        try {
            Supplier<?> work = Check.notNull(wanted, "the work of a detour");
            Object value = offLoop(work);
            outcome = () -> value;
        } catch (RuntimeException | StackOverflowError failure) {
            outcome = () -> {
                throw failure;
            };
        }
        wanted = null;
    }

    /** Makes {@link #compute} end soon. */
    public void abandon() {
        abandoned = true;
    }

    /** Runs some of the job's work on a thread that may take any time, unless the job is abandoned meanwhile. */
    <T> T offLoop(Supplier<T> work) {
        return Effort.until(this::checkWanted, () -> Allowance.within(work));
    }

    void beginTurn() {
        effort = new Effort();
    }

    /**
     * The result of work that reads nothing which can change. The caller must be able to come to this same call again,
     * and before any other.
     *
     * @throws Needed if the work is heavy
     */
    @SuppressWarnings("unchecked") // The outcome is this call's own.
    <T> T evaluate(Supplier<T> work) {
        Supplier<?> known = outcome;
        if (known != null) {
            outcome = null;
            return (T) known.get();
        }
        return effort.ifLight(work).orElseThrow(() -> {
            wanted = work;
            return new Needed();
        });
    }

    /** The same, for the values that a statement looks its rows up by. They depend on no row. */
    <T> T evaluateKeys(Supplier<T> work) {
        if (knownKeys != null) {
            outcome = knownKeys;
        }
        try {
            return evaluate(work);
        } finally {
            seeksKeys = isNeeded();
        }
    }

    boolean seeksKeys() {
        return seeksKeys;
    }

    /** From now on, takes the keys from a detour that has computed them. */
    void takeKeysOf(Detour other) {
        knownKeys = Check.notNull(other.outcome, "the outcome of a detour");
    }

    private void checkWanted() {
        if (abandoned) {
            throw new SqlException(SqlState.QUERY_CANCELED, "the statement was abandoned");
        }
    }
}
