package io.freshet.postgres.log;

import org.jspecify.annotations.Nullable;

/**
 * Where a source's log stands, apart from its rows.
 *
 * @param head the log has every commit up to here
 * @param lastCommit the position of the last one that changed a table, or of the snapshot
 * @param origin null until the first snapshot
 * @param invalid why a new snapshot is needed, if one is
 */
public record Standing(
        long head,
        long lastCommit,
        @Nullable Origin origin,
        @Nullable String invalid) {
    static final Standing EMPTY = new Standing(0, 0, null, null);
}
