package io.freshet.store.publish;

import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import org.jspecify.annotations.Nullable;

/**
 * Some of a run's views that share a version and a lease, as the shard last reported them.
 *
 * @param holder null if they are free
 * @param stillSince the tick since which the holder has made no progress
 */
record Cohort(long[] views, long version, Publishing.@Nullable Holder holder, long stillSince) {
    /** Whether they have been published, and their holder has gone. */
    boolean isDeserted() {
        return holder == null && version > 0;
    }

    boolean isUnder(FencingToken token) {
        return holder != null && holder.token().equals(token);
    }
}
