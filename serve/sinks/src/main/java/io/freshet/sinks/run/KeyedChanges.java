package io.freshet.sinks.run;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;

/**
 * What differs between two versions of a view, netted by key. Any thread may read it.
 *
 * <p>Keys were unique in the earlier version, so each has lost one row at most. One that has gained two comes as two inserts.
 */
public final class KeyedChanges {
    /** What has happened to a key. */
    public enum Operation {
        DELETE,
        UPDATE,
        INSERT
    }

    /** Sees the changes. A delete comes with the old row, and the others with the new. */
    @FunctionalInterface
    public interface Visitor<E extends Exception> {
        void visit(Operation operation, RowReader row) throws E, TargetException;
    }

    private static final int BATCH_BYTES = 128 << 10;

    private final RowCounts rows;
    private final RowCounts keys;
    private final RowKeys keyOf;

    KeyedChanges(RowCounts rows, RowCounts keys, RowKeys keyOf) {
        this.rows = rows;
        this.keys = keys;
        this.keyOf = keyOf;
    }

    /** Visits each changed key once: first all that are deleted, and then the rest. */
    public <E extends Exception> void forEach(Visitor<E> visitor) throws E, TargetException {
        if (!keys.isEmpty()) {
            visit(-1, visitor);
        }
        visit(1, visitor);
    }

    private <E extends Exception> void visit(int sign, Visitor<E> visitor) throws E, TargetException {
        RowBatch.Builder batch = RowBatch.builder();
        RowReader row = new RowReader();
        for (long place = 0; place < RowMapView.END; ) {
            place = rows.copyTo(batch, place, BATCH_BYTES);
            for (RowBatch.Cursor entry = batch.build().cursor(); entry.next(); ) {
                if (entry.diff() > 1) {
                    throw TargetException.repeatedRow();
                }
                if (entry.diff() == sign) {
                    long gained = keys.isEmpty() ? 0 : keys.count(keyOf.key(entry));
                    if (sign > 0) {
                        visitor.visit(gained > 0 ? Operation.INSERT : Operation.UPDATE, row.wrap(entry));
                    } else if (gained < 0) {
                        visitor.visit(Operation.DELETE, row.wrap(entry));
                    }
                }
            }
        }
    }
}
