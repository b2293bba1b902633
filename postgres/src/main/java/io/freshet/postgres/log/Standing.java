package io.freshet.postgres.log;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's log stands, apart from its rows.
 *
 * @param head the log has every commit up to here
 * @param lastCommit the position of the last one that changed a table, or of the snapshot
 * @param origin null until the first snapshot
 * @param invalid why a new snapshot is needed, if one is
 * @param widestRows for each table, the size of the biggest row that it has had
 */
public record Standing(
        long head,
        long lastCommit,
        @Nullable Origin origin,
        @Nullable String invalid,
        Map<Long, Integer> widestRows) {
    static final Standing EMPTY = new Standing(0, 0, null, null, Map.of());

    /**
     * An edit is small, but the change that it becomes has whole rows. This is about the most that the changes of one
     * command may come to.
     */
    public static final int MOST_CHANGE_BYTES = 16 << 20;

    public int widestRow(long tableId) {
        return widestRows.getOrDefault(tableId, 0);
    }
}
