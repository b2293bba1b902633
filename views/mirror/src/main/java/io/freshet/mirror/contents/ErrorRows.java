package io.freshet.mirror.contents;

import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.store.rows.RowDigest;

/** A view's errors travel among its rows, each as a row of one ERROR value. */
public final class ErrorRows {
    /** The detail of a view's own error, by which it is told from a filter's. */
    public static final String DETAIL = "The view's query fails on a row. It recovers when the row is mended.";

    private ErrorRows() {}

    public static boolean isError(RowBatch.Cursor row) {
        return RowDigest.isError(row);
    }

    public static RowBatch without(RowBatch rows) {
        if (!anyIn(rows)) {
            return rows;
        }
        RowBatch.Builder others = RowBatch.builder();
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            if (!isError(row)) {
                others.add(row);
            }
        }
        return others.build();
    }

    static boolean anyIn(RowBatch rows) {
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            if (isError(row)) {
                return true;
            }
        }
        return false;
    }

    static SqlError errorOf(RowBatch.Cursor row) {
        SqlError error = new RowReader().wrap(row).error(0);
        return new SqlError(error.state(), error.message(), DETAIL);
    }
}
