package io.freshet.capture.log;

import io.freshet.connect.api.Cursor;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import org.jspecify.annotations.Nullable;

/** A piece of a log's state, as a backup keeps it where the upstream may no longer have the rows. Loading one twice does no harm. */
public sealed interface SavedLog {
    @Tag(1)
    record Defined(TableDef table) implements SavedLog {}

    /** Puts of so many rows of a table, or of the stamps of its deleted keys. */
    @Tag(2)
    @SuppressWarnings("ArrayRecordComponent") // None is compared.
    record Stored(long tableId, byte[] edits, int rows) implements SavedLog {}

    /**
     * The last piece, with where the stream goes on after those rows.
     *
     * @param revision null if it has never begun
     */
    @Tag(3)
    record End(
            long head,
            @Nullable Revision revision,
            @Nullable Cursor cursor) implements SavedLog {}
}
