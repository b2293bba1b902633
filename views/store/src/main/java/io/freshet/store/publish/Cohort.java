package io.freshet.store.publish;

import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import org.jspecify.annotations.Nullable;

/**
 * Some of a run's views that share a version and a lease, as the shard last reported them.
 *
 * @param holder null if they are free
 * @param stillSince the tick since which the holder has made no progress
 * @param next the step that the holder has announced, if it has
 * @param announcedAt the tick at which it last did
 */
record Cohort(
        long[] views,
        long version,
        Publishing.@Nullable Holder holder,
        long stillSince,
        Publishing.@Nullable LongStep next,
        long announcedAt) {
    /** How many ticks an announcement counts for. One is made, and reported, at about every tick. */
    private static final int ANNOUNCED_TICKS = 6;

    /** The announced step, as long as its holder goes on announcing it. */
    Publishing.@Nullable LongStep stepUnderWay(long now) {
        return now - announcedAt <= ANNOUNCED_TICKS ? next : null;
    }

    /** How far a run that stands at this version may leap, without passing one at which these views could stop. */
    long leapLimit(long from) {
        return version <= from && next != null ? next.to() : version;
    }

    /** Whether they have been published, and their holder has gone. */
    boolean isDeserted() {
        return holder == null && version > 0;
    }

    boolean isUnder(FencingToken token) {
        return holder != null && holder.token().equals(token);
    }
}
