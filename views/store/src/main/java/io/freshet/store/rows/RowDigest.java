package io.freshet.store.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;

/**
 * A summary of counted rows that adds up as they do, whatever their order.
 *
 * @param checksum the sum of each row's hash times its count
 * @param errors how many of the rows are errors
 */
public record RowDigest(long checksum, long errors) {
    public static final RowDigest EMPTY = new RowDigest(0, 0);

    public static RowDigest of(RowBatch rows) {
        long checksum = 0;
        long errors = 0;
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            checksum += row.diff() * Slice.of(row).hash();
            errors += isError(row) ? row.diff() : 0;
        }
        return new RowDigest(checksum, errors);
    }

    /** A view's errors travel among its rows, each as a row of one ERROR value. */
    public static boolean isError(RowBatch.Cursor row) {
        return row.length() > 0 && RowFormat.tag(row.data(), row.offset()) == RowFormat.ERROR;
    }

    public RowDigest plus(RowDigest other) {
        return new RowDigest(checksum + other.checksum, errors + other.errors);
    }

    public RowDigest minus(RowDigest other) {
        return new RowDigest(checksum - other.checksum, errors - other.errors);
    }
}
