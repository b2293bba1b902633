package io.freshet.store.shard;

import java.util.Collection;

/** Hears of each change to a shard right after it, before the next command is applied. */
public interface ShardListener {
    /** The views that were riding the step's lease have taken it. */
    void onStep(AppliedStep step);

    /** These views were dropped or replaced, or have another lease, or have begun to ride theirs. */
    void onRegrouped(Collection<StoredView> views);
}
