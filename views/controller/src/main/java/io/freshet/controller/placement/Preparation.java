package io.freshet.controller.placement;

import io.freshet.source.BigTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One big transaction, from when its source first lists it until its last shadow has gone. */
final class Preparation {
    /** A group whose shadow is lost gets one more. */
    private static final int TRIES = 2;

    /** A switch takes about one step. This covers a crowded machine too. */
    private static final long LEAST_PATIENCE_MILLIS = 1500;

    /** A holder would do no better with a row than this. */
    private static final long NANOS_A_ROW = 3000;

    private final Map<Long, Integer> losses = new HashMap<>();
    private final Set<Long> declined = new HashSet<>();
    private @Nullable BigTransaction latest;
    private boolean isListed;
    private boolean isReleased;
    private Duration listedAt;

    Preparation(Duration now) {
        this.listedAt = now;
    }

    void listed(BigTransaction transaction, Duration now) {
        latest = transaction;
        isListed = true;
        listedAt = now;
    }

    void unlisted() {
        isListed = false;
    }

    /** Whether its source has dropped it from its list, because it has committed, been discarded or lost its primary. */
    boolean hasEnded() {
        return latest != null && !isListed;
    }

    boolean isListed() {
        return isListed;
    }

    Duration listedAt() {
        return listedAt;
    }

    /** Whether its seal still waits for the controller's word. */
    boolean isHeld() {
        return isListed && !isReleased;
    }

    boolean isLogged() {
        return latest != null && latest.isLogged();
    }

    void release() {
        isReleased = true;
    }

    long rows() {
        return latest == null ? 0 : latest.rows();
    }

    boolean isReadBy(Run run) {
        return latest != null && latest.tables().stream().anyMatch(run.tableRows()::containsKey);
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
