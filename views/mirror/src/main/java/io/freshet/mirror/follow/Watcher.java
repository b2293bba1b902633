package io.freshet.mirror.follow;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.ViewContents;

/** Hears every change to a followed view. */
public interface Watcher {
    /** Part of the next step. It counts only once {@link #onAdvanced} follows. */
    void onChanges(RowBatch changes);

    /** Of these changes, at least those that it would do anything with. It takes no note of them. */
    RowBatch narrow(RowBatch changes);

    /** Changes whenever {@link #narrow} might keep a row that it did not before. */
    long breadth();

    void onAdvanced(Moment moment, boolean newFrontier);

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
