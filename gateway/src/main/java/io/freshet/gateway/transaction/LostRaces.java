package io.freshet.gateway.transaction;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Futures;
import java.util.Set;

/**
 * What a transaction is told when other DDL has got in the way of its own. {@code IF NOT EXISTS}, {@code CASCADE} and the like would
 * have succeeded in either order, so for them that is a conflict.
 */
public final class LostRaces {
    private static final Set<SqlState> OVERTAKEN = Set.of(
            SqlState.DUPLICATE_TABLE,
            SqlState.DUPLICATE_OBJECT,
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            SqlState.UNDEFINED_TABLE);

    private boolean adapts;

    LostRaces() {}

    /** The transaction has run such a statement. */
    public void noteAdaptingStatement() {
        adapts = true;
    }

    /** The error for changes that suited an earlier catalog, and that a later one has refused. */
    public SqlException explain(Throwable refusal) {
        SqlException error = Futures.toError(refusal).toException();
        return adapts && OVERTAKEN.contains(error.state())
                ? new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access due to concurrent DDL: " + error.getMessage())
                : error;
    }
}
