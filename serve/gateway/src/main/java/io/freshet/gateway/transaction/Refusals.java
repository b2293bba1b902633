package io.freshet.gateway.transaction;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.source.LostKey;
import io.freshet.source.TransactionResult;
import io.freshet.source.TransactionResult.Effect;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Turns the errors that sources give one transaction into those that its client should get. */
public final class Refusals {
    private static final String CONSTRAINT_CLASS = "23";
    private static final SqlError LOST_KEY = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access: another transaction has stored a key that this one had loaded with COPY");

    private final Cluster cluster;
    private final long firstVersion;
    private boolean hidesRows;
    private boolean overtaken;
    private boolean isPastFirstStatement;

    Refusals(Cluster cluster) {
        this.cluster = cluster;
        this.firstVersion = cluster.catalog().version();
    }

    /** A broken constraint's detail shows the row, which would let a user read a table by updating it. */
    void hideRows() {
        hidesRows = true;
    }

    /** From now on a {@link LostKey} may be that of a COPY which has succeeded, so it is no statement's own error. */
    void notePastFirstStatement() {
        isPastFirstStatement = true;
    }

    /** Whether a source has refused one of the transaction's plans. */
    boolean isOvertaken() {
        return overtaken;
    }

    /** Whether a source's error says that DDL has overtaken a plan. */
    public static boolean meansOvertaken(SqlError error) {
        return error.state() == SqlState.UNDEFINED_TABLE || error.state() == SqlState.UNDEFINED_COLUMN;
    }

    /** The error for a user who may not read a table that the transaction writes. */
    public static SqlError withoutRows(SqlError error) {
        return error.state().code().startsWith(CONSTRAINT_CLASS) ? new SqlError(error.state(), error.message()) : error;
    }

    CompletableFuture<TransactionResult> explain(Job job, TransactionResult result) {
        if (result instanceof TransactionResult.Failed(List<Effect> effects, SqlError error)) {
            if (meansOvertaken(error)) {
                overtaken = true;
                return afterDdl(job, error).thenApply(explained -> new TransactionResult.Failed(effects, explained));
            }
            if (isPastFirstStatement && LostKey.isMarked(error)) {
                return CompletableFuture.completedFuture(new TransactionResult.Failed(effects, LOST_KEY));
            }
            if (hidesRows) {
                return CompletableFuture.completedFuture(new TransactionResult.Failed(effects, withoutRows(error)));
            }
        }
        return CompletableFuture.completedFuture(result);
    }

    /**
     * DDL has overtaken a plan. The names may well stand for something else by now, so that is a conflict, unless this gateway
     * can't get a newer catalog and would only make the same plan again.
     */
    private CompletableFuture<SqlError> afterDdl(Job job, SqlError error) {
        CompletableFuture<?> current = hasNewerCatalog()
                ? Futures.done()
                : Futures.attempt(() -> job.await(cluster.controller().refreshCatalog()));
        return current.handle((_, _) -> hasNewerCatalog()
                ? new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access due to concurrent DDL",
                        "The source said: " + error.message() + ". The transaction might succeed if retried.")
                : error);
    }

    private boolean hasNewerCatalog() {
        return cluster.catalog().version() != firstVersion;
    }
}
