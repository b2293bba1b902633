package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;

/**
 * Whether a commit may have landed since the client was last sent ReadyForQuery. Drivers take any error before that for their
 * statement's, and every error but 40003 says that nothing was committed.
 */
final class UnansweredCommit {
    private boolean isOpen;

    void note() {
        isOpen = true;
    }

    void noteAnswer() {
        isOpen = false;
    }

    /** The error for a statement that has failed so. A later statement's is its own, as after any COMMIT in a script. */
    Throwable ofStatement(Job job, Throwable failure) {
        isOpen |= isUnknown(failure);
        return job.hasCommitted()
                ? unknown("the transaction was committed, but its statement then failed: ", failure)
                : failure;
    }

    /** The error that ends the session. */
    Throwable ofSession(Throwable failure) {
        return isOpen && !isUnknown(failure)
                ? unknown("a transaction may have committed before the session ended: ", failure)
                : failure;
    }

    private static boolean isUnknown(Throwable failure) {
        return Futures.hasState(failure, SqlState.STATEMENT_COMPLETION_UNKNOWN);
    }

    private static SqlException unknown(String lead, Throwable failure) {
        return new SqlException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                lead + Futures.toError(failure).message());
    }
}
