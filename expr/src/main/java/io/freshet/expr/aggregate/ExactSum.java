package io.freshet.expr.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;

/**
 * The state of {@code sum} and {@code avg} over any summable type, with retraction. It knows what PostgreSQL's result
 * depends on: the largest scale still present, and any NaN or infinity. Keep one as scratch space, and each group's
 * state in its row: {@link #clear}, {@link #addState}, {@link #add}..., {@link #writeState}.
 */
public final class ExactSum {
    public ExactSum(SqlType argumentType) {}

    public void clear() {
        throw todo();
    }

    /** Adds a value {@code times} times, which is negative to retract. NULL is skipped; an ERROR must not be passed. */
    public void add(Vector values, int row, long times) {
        throw todo();
    }

    public void add(Datum value, long times) {
        throw todo();
    }

    /** Adds, {@code times} times, the state whose bytes {@link #writeState} put at {@code offset}. */
    public void addState(byte[] bytes, int offset, int length, long times) {
        throw todo();
    }

    /** Appends the state as one BYTES value. The same values give the same bytes, and no values give none. */
    public void writeState(RowBuilder row) {
        throw todo();
    }

    /** Whether everything that was added has been retracted. */
    public boolean isEmpty() {
        throw todo();
    }

    /** The number of values that are not NULL. */
    public long count() {
        throw todo();
    }

    /** The sum, in its signature's type: NULL for no values, a {@link Datum.Failure} on overflow. */
    public Datum sum() {
        throw todo();
    }

    /** The mean, in its signature's type: NULL for no values, a {@link Datum.Failure} on overflow. */
    public Datum average() {
        throw todo();
    }

    private static UnsupportedOperationException todo() {
        return new UnsupportedOperationException();
    }
}
