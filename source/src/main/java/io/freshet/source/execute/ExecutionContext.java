package io.freshet.source.execute;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.source.state.Database;

/**
 * What all the transactions of one leadership share.
 *
 * @param database with the changes of every transaction that has been proposed
 * @param maxTransactionBytes the most that one transaction may write, or one statement return
 */
public record ExecutionContext(
        Database database, RecentWrites recentWrites, IndexAdvisor advisor, long maxTransactionBytes) {

    void checkSize(long bytes, String what) {
        if (bytes > maxTransactionBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    what + " more than the limit of " + (maxTransactionBytes >> 20) + " MB (source.transaction_bytes)");
        }
    }
}
