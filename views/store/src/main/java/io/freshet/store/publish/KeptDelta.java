package io.freshet.store.publish;

import io.freshet.core.row.RowBatch;
import io.freshet.store.protocol.ViewDelta;
import java.util.List;
import java.util.function.Supplier;

/** A small batch of one view's changes, until no store needs it. Those of a very big step are on disk. */
record KeptDelta(long view, long byteSize, Supplier<RowBatch> rows) {
    static KeptDelta of(long view, RowBatch rows) {
        return new KeptDelta(view, new ViewDelta(view, rows).byteSize(), () -> rows);
    }

    static long byteSize(List<KeptDelta> deltas) {
        long bytes = 0;
        for (KeptDelta delta : deltas) {
            bytes += delta.byteSize;
        }
        return bytes;
    }

    ViewDelta read() {
        return new ViewDelta(view, rows.get());
    }
}
