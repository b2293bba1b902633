package io.freshet.source;

import io.freshet.consensus.client.Requester;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations that see each other's changes and commit together or not at all.
 *
 * <p>Calls may be made before earlier ones are answered. They run in order, and each callback runs once, unless the
 * transaction is abandoned. After a failure, later calls get the same error. Waiting calls are held
 * in memory, so a bulk sender keeps only a few unanswered.
 *
 * <p>The error is 40001 only if another transaction changed what this one has already been told, and never for a
 * transaction that is one call to {@link #commit}. It is 57P03 if no primary could be reached for ten seconds, or
 * none for almost two during the commit. It is 40003 if the commit may have been executed: then it is ahead of every
 * later write in the log, or never lands. After any other error nothing was committed.
 */
public interface Transaction {
    /** The one other 40001. It is no conflict, but a caller that still has the statements may run them again. */
    SqlError NOT_KEPT = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "the transaction had to be run again, and the gateway's disk could not keep it");

    /** Runs the operations in one round trip, and keeps the transaction open. */
    void execute(List<Operation> operations, Consumer<TransactionResult> callback);

    /** Runs the last operations, if there are any, and commits, all in one round trip. */
    void commit(List<Operation> operations, Consumer<TransactionResult> callback);

    /**
     * Says who has asked for the commit, just before {@link #commit}. It then fails with 57P03 if the writer has been out of touch
     * for two seconds since that client was last seen, while others committed.
     */
    void askedBy(@Nullable Requester client);

    /** Has the commit take its place among others' writes, even if it has no write to send. Call it just before {@link #commit}. */
    void countAsWrite();

    /** Says whether the commit waits for views to compute it first. The last call before {@link #commit} decides. */
    void prepare(Prepare wish);

    /** Has the commit logged under this id, even if it changes nothing. Call it just before {@link #commit}. */
    void identify(TransactionId id);

    /**
     * From the next call on, other commits wait rather than change what this transaction has used, until it ends or has made
     * no call for this long, or this process stops running. Those that lock too don't wait. Zero ends it at once.
     */
    void lockFor(Duration patience);

    /** Has it wait for others that lock before it starts to. One that holds anything elsewhere could then wait in a circle. */
    void takeTurns(boolean takes);

    /** Stops waiting for a commit, unless it has been answered. Within two seconds it gets its answer after all, or this error, or 40003. */
    void cancel(SqlError reason);

    /** About the memory that it holds in order to be run again, after a conflict, a failover or a partial rollback. */
    long historyBytes();

    /** Moves that to disk from the next answer on, as a transaction does by itself once it is big. If there is no room it is lost. */
    void forgetHistory();

    /** Where the transaction stands, for {@link #rollBackTo}. Every call so far must have been answered. */
    long mark();

    /**
     * Undoes the operations after a mark, and any failure among them. Unanswered calls are dropped. What those
     * operations were told is still checked at the commit, since the caller may have acted on it.
     *
     * @return false if that can't be done, because the transaction has ended or its history has left memory
     */
    boolean rollBackTo(long mark);

    /**
     * Rolls back, or gives up waiting. No callback runs after this. It may be called at any time, and more than once.
     *
     * @return true if nothing was or will be committed, and false if the commit may have reached the primary
     */
    boolean abandon();

    /** False once its history has left memory. */
    boolean canRollBack();

    /** Whether {@link #forgetHistory} would free its memory at once, and not only after the next answer. */
    boolean canForgetNow();

    /** A committed position at which all its answers held, if the primary has named one. */
    OptionalLong validAt();
}
