package io.freshet.mirror.follow;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.ViewContents;

/** Hears every change to a followed view. */
public interface Watcher {
    /** Part of the next step. It counts only once {@link #onAdvanced} follows. */
    void onChanges(RowBatch changes);

    void onAdvanced(Moment moment, boolean newFrontier);

    /**
     * The view has taken a step that is too big to go through row by row. It comes in place of {@link #onChanges} and {@link #onAdvanced}.
     *
     * @param difference in sorted runs, which have the view's indexes
     */
    void onBigStep(Changes difference, Moment moment);

    /** The rest of the step was lost with its session. It will come again from the start. */
    void onInterrupted();

    /** The store no longer had the steps that the mirror missed, so the view has jumped to a snapshot. */
    void onReplaced(ViewContents previous, Moment moment);

    void onDropped(SqlError error);

    /** The view's later steps must not be shown: another definition takes over. */
    void onClosed();

    /** Whether anybody depends on it. */
    boolean isInUse();
}
