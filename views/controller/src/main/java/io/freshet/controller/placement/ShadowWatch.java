package io.freshet.controller.placement;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader has seen of one shadow. */
final class ShadowWatch {
    /** Shadows are level only by turns on a crowded machine, and the seal must not wait for all of them at once. */
    private static final Duration STAYS_READY = Duration.ofSeconds(1);

    private final Run run;
    private final Upcoming upcoming;
    private long through;
    private boolean isMirrored;
    private Duration advancedAt;
    private @Nullable Duration readyAt;

    ShadowWatch(Run run, Upcoming upcoming, Duration now) {
        this.run = run;
        this.upcoming = upcoming;
        this.advancedAt = now;
    }

    Run run() {
        return run;
    }

    Upcoming upcoming() {
        return upcoming;
    }

    /**
     * Takes what each range last reported.
     *
     * @param awaitsPieces whether there has been nothing to read yet, so that standing still is no stall
     */
    void observe(List<@Nullable Readiness> ranges, boolean awaitsPieces, Duration now) {
        long least = Long.MAX_VALUE;
        long lastPieceAt = 0;
        for (Readiness range : ranges) {
            if (!(range instanceof Readiness.Ahead ahead)) {
                return;
            }
            least = Math.min(least, ahead.through());
            lastPieceAt = Math.max(lastPieceAt, ahead.lastPieceAt());
        }
        if (ranges.getFirst() instanceof Readiness.Ahead first) {
            boolean hasAll = first.mirrored() >= lastPieceAt;
            if (least > through || awaitsPieces || (hasAll && !isMirrored)) {
                advancedAt = now;
            }
            through = least;
            isMirrored = hasAll;
            readyAt = hasAll && first.isLevel() ? now : readyAt;
        }
    }

    /** The sequence number up to which every range has read the pieces. */
    long through() {
        return through;
    }

    boolean isMirrored() {
        return isMirrored;
    }

    Duration advancedAt() {
        return advancedAt;
    }

    /** Whether the seal would now cost it no more than any other step. */
    boolean isReady(Duration now) {
        return readyAt != null && now.minus(readyAt).compareTo(STAYS_READY) <= 0;
    }
}
