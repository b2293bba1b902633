package io.freshet.expr.jsonpath;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A document doesn't fit a path. Unlike other errors, that makes a condition unknown, and {@code silent} suppresses it. */
final class Misfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    final SqlException error;

    Misfit(SqlState state, String message) {
        super(message, null, false, false);
        this.error = new SqlException(state, message);
    }

    /** The result, where an error in the data is a misfit, with this state if there is one. */
    static <T> T unless(@Nullable SqlState state, Supplier<T> computation) {
        try {
            return computation.get();
        } catch (SqlException e) {
            if (!e.state().isDataException()) {
                throw e;
            }
            throw new Misfit(state == null ? e.state() : state, e.error().message());
        }
    }
}
