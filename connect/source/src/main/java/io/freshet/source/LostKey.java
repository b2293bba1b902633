package io.freshet.source;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;

/**
 * The error of a {@link Operation.Load} that had been answered when another transaction stored one of its keys. To the COPY
 * itself that is a duplicate key. To whatever follows it is a conflict, and only the caller knows where the COPY ends.
 */
public final class LostKey {
    private static final String REMARK = " Another transaction stored it while COPY was loading it.";

    private LostKey() {}

    /** Marks the error if it is a duplicate key. */
    public static SqlError mark(SqlError error) {
        return error.state() == SqlState.UNIQUE_VIOLATION
                ? new SqlError(error.state(), error.message(), error.detail() + REMARK)
                : error;
    }

    public static boolean isMarked(SqlError error) {
        String detail = error.detail();
        return error.state() == SqlState.UNIQUE_VIOLATION && detail != null && detail.endsWith(REMARK);
    }
}
