package io.freshet.capture.log;

import io.freshet.core.storage.Slice;
import org.jspecify.annotations.Nullable;

/** The tables as the edits so far have left them. A row that it gives is valid until the next write. */
interface Rows {
    @Nullable
    Slice get(long tableId, Slice key);

    /** Makes a change, and logs it. */
    void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow);

    /** Puts or deletes a row, and gives the one that was there. */
    default @Nullable Slice replace(long tableId, Slice key, @Nullable Slice row) {
        Slice stored = get(tableId, key);
        Slice old = stored == null ? null : stored.copy();
        if (old != null || row != null) {
            write(tableId, key, old, row);
        }
        return old;
    }
}
