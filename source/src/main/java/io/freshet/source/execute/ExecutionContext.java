package io.freshet.source.execute;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.source.state.Database;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What all the transactions of one leadership share.
 *
 * @param database with the changes of every transaction that has been proposed
 * @param definitions the latest that the source knows of each table, by its id
 * @param maxTransactionBytes the most that one transaction may write, or one statement return
 */
public record ExecutionContext(
        Database database,
        LongFunction<@Nullable TableDef> definitions,
        RecentWrites recentWrites,
        IndexAdvisor advisor,
        long maxTransactionBytes) {

    /** A transaction's writes spill to disk, but the rows that a statement returns wait on the heap. */
    private static final long MAX_RETURNED_BYTES = Heap.BYTES / 5;

    void checkWritten(long bytes) {
        check(bytes, maxTransactionBytes, "the transaction writes");
    }

    void checkReturned(long bytes) {
        check(bytes, Math.min(maxTransactionBytes, MAX_RETURNED_BYTES), "the statement returns");
    }

    private static void check(long bytes, long limit, String what) {
        if (bytes > limit) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    what + " more than the limit of " + (limit >> 20) + " MB (source.transaction_bytes)");
        }
    }
}
