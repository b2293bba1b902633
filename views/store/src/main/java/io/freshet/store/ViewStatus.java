package io.freshet.store;

import io.freshet.core.Moment;
import io.freshet.store.rows.RowDigest;
import org.jspecify.annotations.Nullable;

/**
 * Where a view stands in its store.
 *
 * @param published the moment that readers get, or null while the view is filling or recovering from a restore
 * @param holder the run that holds its lease, or null if none does
 * @param closed whether it is no longer shown as the latest, because it is being replaced
 * @param frozen whether it takes no more steps
 * @param failing whether its query fails on a row, so that reads of it get that error
 * @param rows the digest of what is published; null if other rows may have been shown at that frontier
 */
public record ViewStatus(
        long view,
        @Nullable Moment published,
        @Nullable Long holder,
        boolean closed,
        boolean frozen,
        boolean failing,
        @Nullable RowDigest rows,
        Size size) {
    /** What each of its store's voters holds, where equal rows count once. */
    public record Size(long rows, long bytes) {}
}
