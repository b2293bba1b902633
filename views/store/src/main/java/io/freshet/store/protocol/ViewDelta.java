package io.freshet.store.protocol;

import io.freshet.core.row.RowBatch;
import java.util.List;

/** Some of the changes to one view. Its errors are rows like any other, told apart by their one ERROR value. */
public record ViewDelta(long view, RowBatch rows) {
    /** About what a delta takes in memory beside its rows. */
    private static final int OVERHEAD_BYTES = 72;

    public long byteSize() {
        return (long) rows.byteSize() + OVERHEAD_BYTES;
    }

    public static long byteSize(List<ViewDelta> deltas) {
        long bytes = 0;
        for (ViewDelta delta : deltas) {
            bytes += delta.byteSize();
        }
        return bytes;
    }
}
