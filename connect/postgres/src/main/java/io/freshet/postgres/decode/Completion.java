package io.freshet.postgres.decode;

import io.freshet.connect.api.Edits;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What became of the values that were not sent with a row that entered a filter.
 *
 * @param kept the places of those that {@code found} has
 * @param lost the places of those that nobody has
 * @param gap where the row has a lost one, if that is beyond its own transaction
 */
record Completion(
        long tableId, BitSet kept, BitSet lost, @Nullable Slice found, Outbox.@Nullable Gap gap) {
    private static final String REMEDY = "which REPLICA IDENTITY FULL would send";

    /** Why a table is copied if one of its rows has no completion. */
    static final String MISSING = "a row entered its filter without its long values, " + REMEDY;

    private static final String LOST = "was not sent when its row entered the publication's filter, and " + REMEDY;

    /** The row as it entered, or null if this was made for another description of its table. */
    @Nullable
    Slice applyTo(Followed table, Slice sent) {
        BitSet unsent = Edits.unchangedPlaces(sent);
        if (table.id() != tableId || !unsent.stream().allMatch(place -> kept.get(place) || lost.get(place))) {
            return null;
        }
        RowReader values = new RowReader().wrap(sent.data(), sent.offset(), sent.length());
        RowBuilder row = new RowBuilder();
        for (int place = 0; place < values.columns(); place++) {
            if (unsent.get(place) && lost.get(place)) {
                row.addError(Edits.absence(table.table(), place, SqlState.SNAPSHOT_TOO_OLD, LOST));
            } else {
                row.addEncoded(values.data(), values.start(place), values.end(place) - values.start(place));
            }
        }
        return found == null ? Slice.of(row) : Edits.complete(Slice.of(row), found, new RowBuilder());
    }
}
