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

    /** A digest in the making, for a caller that has each row's hash anyway. */
    static final class Sum {
        private long checksum;
        private long errors;

        void add(RowBatch.Cursor row, long hash) {
            checksum += row.diff() * hash;
            errors += isError(row) ? row.diff() : 0;
        }

        RowDigest total() {
            return new RowDigest(checksum, errors);
        }
    }

    public static RowDigest of(RowBatch rows) {
        Sum sum = new Sum();
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            sum.add(row, Slice.of(row).hash());
        }
        return sum.total();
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
