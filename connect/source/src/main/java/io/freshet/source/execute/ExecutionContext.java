package io.freshet.source.execute;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.source.state.Database;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What all the transactions of one leadership share.
 *
 * @param database with the changes of every transaction that has been proposed
 * @param definitions the latest that the source knows of each table, by its id
 * @param lastNumbers the last serial number that each has used up
 * @param pending the big commits that are being logged
 * @param maxTransactionBytes the most that one transaction may write
 */
public record ExecutionContext(
        Database database,
        LongFunction<@Nullable TableDef> definitions,
        LongUnaryOperator lastNumbers,
        RecentWrites recentWrites,
        IndexAdvisor advisor,
        ReturnedRows returned,
        List<PendingCommit> pending,
        Helpers helpers,
        long maxTransactionBytes) {

    void checkWritten(long bytes) {
        if (bytes > maxTransactionBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the transaction writes more than the limit of " + (maxTransactionBytes >> 20)
                            + " MB (source.transaction_bytes)");
        }
    }
}
