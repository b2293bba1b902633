package io.freshet.store.shard;

import java.util.Collection;

/** Hears of each change to a shard right after it, before the next command is applied. */
public interface ShardListener {
    enum ForkEvent {
        BEGUN,
        /** The views have left a fork that goes on. */
        NARROWED,
        SWITCHED,
        DROPPED
    }

    /** The views that were riding the step's lease have taken it. */
    void onStep(AppliedStep step);

    default void onFork(ForkEvent event, Collection<StoredView> views) {}

    /** These views were dropped or replaced, or have another lease, or have begun to ride theirs. */
    void onRegrouped(Collection<StoredView> views);

    /** A piece of these views' next step has been staged. */
    default void onStaged(Collection<StoredView> views) {}
}
