package io.freshet.store.shard;

import java.util.Collection;
import java.util.List;

/** Hears of each change to a shard right after it, before the next command is applied. */
public interface ShardListener {
    /**
     * The views that were riding the step's lease have taken it.
     *
     * @param unkept those of them whose changes were too many to keep, and are not in the step
     */
    void onStep(AppliedStep step, List<StoredView> unkept);

    /** These views were dropped or replaced, or have another lease, or have begun to ride theirs. */
    void onRegrouped(Collection<StoredView> views);

    /** A piece of these views' next step has been staged. */
    default void onStaged(Collection<StoredView> views) {}
}
