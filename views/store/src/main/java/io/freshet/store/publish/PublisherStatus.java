package io.freshet.store.publish;

import org.jspecify.annotations.Nullable;

/**
 * How a run stands toward the stores.
 *
 * @param views how many of the run's views have not been dropped
 * @param leased how many of them it holds the lease of
 * @param caughtUp whether it has computed at least as far as every store has applied, so that it could take over now
 * @param storeVersion the oldest version that a store holds of these views; 0 if one is empty or not heard of yet
 * @param rebuildReason why the run can never publish again and must be replaced by a new one, or null if it can
 */
public record PublisherStatus(
        int views,
        int leased,
        boolean caughtUp,
        long storeVersion,
        @Nullable String rebuildReason) {
    public boolean holdsAllLeases() {
        return leased == views;
    }

    public boolean needsRebuild() {
        return rebuildReason != null;
    }
}
