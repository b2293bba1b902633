package io.freshet.source;

import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import java.util.List;

/** The answer to one call of a {@link Transaction}. */
public sealed interface TransactionResult {
    /** The position of a call that committed no change. */
    long NO_POSITION = 0;

    /** The size of the rows that the effects hold. */
    static long rowBytes(List<Effect> effects) {
        long bytes = 0;
        for (Effect effect : effects) {
            for (RowBatch rows : effect.rows()) {
                bytes += rows.byteSize();
            }
        }
        return bytes;
    }

    /**
     * What one operation did.
     *
     * @param count the rows inserted, updated, deleted or read
     * @param rows the rows read or returned, each with a count of 1
     */
    record Effect(long count, List<RowBatch> rows) {}

    /**
     * Every operation succeeded.
     *
     * @param effects one for each operation of the call
     * @param position the transaction's position if the call committed changes, and otherwise {@link #NO_POSITION}
     */
    record Done(List<Effect> effects, long position) implements TransactionResult {}

    /**
     * The transaction has ended with an error.
     *
     * @param effects what the call's operations did before the one that failed, all of it rolled back
     */
    record Failed(List<Effect> effects, SqlError error) implements TransactionResult {}
}
