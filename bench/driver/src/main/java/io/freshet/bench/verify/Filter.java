package io.freshet.bench.verify;

import org.jspecify.annotations.Nullable;

/** The rows of a view that have one value in one column. */
public record Filter(String column, String value) {
    /** The WHERE clause of a filter after a space, or nothing if there is no filter. */
    public static String where(@Nullable Filter filter) {
        return filter == null ? "" : " WHERE " + filter.column + " = '" + filter.value.replace("'", "''") + "'";
    }
}
