package io.freshet.catalog;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/** A conflict with a replacement of a view, which lasts for as long as that fills. */
public final class PendingConflict extends SqlException {
    private static final long serialVersionUID = 1;

    PendingConflict(String reason) {
        super(new SqlError(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access because " + reason,
                "Run it again once the replacement has ended."));
    }
}
