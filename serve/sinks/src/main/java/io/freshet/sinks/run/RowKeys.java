package io.freshet.sinks.run;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;

/** Finds the keys of rows, for one thread. */
final class RowKeys {
    private final Target target;
    private final RowReader row = new RowReader();
    private final RowBuilder key = new RowBuilder();

    RowKeys(Target target) {
        this.target = target;
    }

    /** It is valid until the next call. */
    Slice key(RowBatch.Cursor entry) {
        return Slice.of(target.addKey(row.wrap(entry), key.clear()));
    }
}
