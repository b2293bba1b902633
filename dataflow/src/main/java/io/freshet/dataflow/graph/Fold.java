package io.freshet.dataflow.graph;

import io.freshet.expr.SqlType;

/** One aggregate of one column, which skips NULLs. If the column holds an ERROR, so does the result. */
public record Fold(Kind kind, int column, SqlType type) {
    /** The column of {@code count(*)}. */
    public static final int ROWS = -1;

    public enum Kind {
        COUNT,
        SUM,
        /** A sum of counts, which is 0 rather than NULL for no values. */
        TOTAL,
        AVERAGE,
        MIN,
        MAX
    }
}
