package io.freshet.connect.api;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's log stands, apart from its rows.
 *
 * @param head the log has every commit up to here
 * @param lastCommit the position of the last one that changed a table, or of the snapshot
 * @param origin null until the first snapshot
 * @param invalid why the log takes no more changes, if it doesn't. It needs a new snapshot, unless one table is to blame.
 * @param widestRows for each table, the size of the biggest row that it has had
 * @param misfitTable the table to blame, which needs a new copy
 * @param cursor the last that the stream has given since the snapshot began
 * @param stop why nothing more is to be taken until an operator asks for a new snapshot
 */
public record Standing(
        long head,
        long lastCommit,
        @Nullable Origin origin,
        @Nullable String invalid,
        Map<Long, Integer> widestRows,
        @Nullable Long misfitTable,
        @Nullable Cursor cursor,
        @Nullable String stop) {
    public static final Standing EMPTY = new Standing(0, 0, null, null, Map.of(), null, null, null);

    /**
     * An edit is small, but the change that it becomes has whole rows. This is about the most that the changes of one
     * command may come to.
     */
    public static final int MOST_CHANGE_BYTES = 16 << 20;

    public int widestRow(long tableId) {
        return widestRows.getOrDefault(tableId, 0);
    }
}
