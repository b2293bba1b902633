package io.freshet.controller.placement;

import io.freshet.source.BigTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One big change, from when the leader first hears of it until its last shadow has gone. */
final class Preparation {
    /** A group whose shadow is lost gets one more. */
    private static final int TRIES = 2;

    /** A switch takes about one step. This covers a crowded machine too. */
    private static final long LEAST_PATIENCE_MILLIS = 1500;

    /** A holder would do no better with a row than this. */
    private static final long NANOS_A_ROW = 3000;

    private final Upcoming upcoming;
    private final Map<Long, Integer> losses = new HashMap<>();
    private final Set<Long> declined = new HashSet<>();
    private @Nullable BigTransaction latest;
    private long rows;
    private boolean wasListed;
    private boolean isListed;
    private boolean isReleased;
    private Duration listedAt;
    private Duration grewAt;

    Preparation(Upcoming upcoming, Duration now) {
        this.upcoming = upcoming;
        this.listedAt = now;
        this.grewAt = now;
    }

    Upcoming upcoming() {
        return upcoming;
    }

    void listed(BigTransaction transaction, Duration now) {
        if (transaction.isLogged() || latest == null || latest.loggedThrough() != transaction.loggedThrough()) {
            grewAt = now;
        }
        latest = transaction;
        rows = transaction.rows();
        listed(now);
    }

    /** Its time has yet to come. */
    void foreseen(long leastRows, Duration now) {
        rows = Math.max(rows, leastRows);
        grewAt = now;
        listed(now);
    }

    private void listed(Duration now) {
        wasListed = true;
        isListed = true;
        listedAt = now;
    }

    void unlisted() {
        isListed = false;
    }

    /** Whether its time has come, or its source has dropped it from its list because it has committed, been discarded or lost its primary. */
    boolean hasEnded() {
        return wasListed && !isListed;
    }

    boolean isListed() {
        return isListed;
    }

    Duration listedAt() {
        return listedAt;
    }

    /** When it last got a piece, unless it needs no more. A followed database's transaction may stay open and idle for hours. */
    Duration grewAt() {
        return grewAt;
    }

    /** Whether it is still to come, and the controller has not let it. */
    boolean isHeld() {
        return isListed && !isReleased;
    }

    /** Whether it was begun early, and its statements still run. */
    boolean awaitsPieces() {
        return isHeld() && latest != null && !latest.isLogged() && latest.loggedBytes() == 0;
    }

    boolean isLogged() {
        return latest != null && latest.isLogged();
    }

    void release() {
        isReleased = true;
    }

    long rows() {
        return rows;
    }

    boolean concerns(Run run) {
        return upcoming instanceof Upcoming.Midnight midnight
                ? midnight.group() == run.group()
                : latest != null && latest.tables().stream().anyMatch(run.tableRows()::containsKey);
    }

    void shadowLost(long group) {
        losses.merge(group, 1, Integer::sum);
    }

    boolean hasTriesLeft(long group) {
        return losses.getOrDefault(group, 0) < TRIES;
    }

    /** The run could take no checkpoint. */
    void declinedBy(Run run) {
        declined.add(run.id());
    }

    boolean wasDeclinedBy(Run run) {
        return declined.contains(run.id());
    }

    /** The part of the pieces so far that a shadow has read. */
    double share(ShadowWatch shadow) {
        if (upcoming instanceof Upcoming.Midnight) {
            // It takes them all in one step, of which only the end is seen.
            return shadow.isMirrored() ? 1 : shadow.through() > 0 ? 0.5 : 0;
        }
        if (latest == null || latest.loggedThrough() <= latest.id().start()) {
            return 0;
        }
        double read = (double) (shadow.through() - latest.id().start());
        return Math.clamp(read / (double) (latest.loggedThrough() - latest.id().start()), 0, 1);
    }

    /** How long the other runs are to leave the seal to this shadow. It changes seldom, since each change is an order. */
    long patienceMillis(ShadowWatch shadow) {
        double left = 1 - share(shadow);
        if (left > 0.5) {
            return 0;
        }
        return LEAST_PATIENCE_MILLIS + 1000 * (long) (left * (double) rows() * NANOS_A_ROW / 1e9);
    }
}
