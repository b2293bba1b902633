package io.freshet.controller.placement;

import io.freshet.core.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a worker says about the key range that it computes for a run. Range 0 speaks for the whole run's progress.
 *
 * @param leased whether the run holds the leases of all its views
 * @param waitingFor why the range is stalled, in words for the operator
 * @param awaitedPeer the worker whose rows are overdue, which may itself be waiting for something
 * @param dropped the views that the run no longer publishes, because it evicted them or was told to
 * @param readiness null unless it has a part in a big transaction, or started as a shadow
 */
public record RangeReport(
        long run,
        Phase phase,
        boolean leased,
        @Nullable String waitingFor,
        @Nullable String awaitedPeer,
        List<Long> dropped,
        @Nullable Readiness readiness,
        @Nullable Foreseen foreseen) {
    /** Why a range fails whose disk has let it down. The controller goes by these words, which every release uses. */
    public static final String BAD_DISK = "its worker's disk is full or failing";

    public static boolean blamesDisk(@Nullable String waitingFor) {
        return waitingFor != null && waitingFor.endsWith(BAD_DISK);
    }

    /** A report that says nothing of leases or peers. */
    public static RangeReport of(long run, Phase phase, @Nullable String waitingFor) {
        return new RangeReport(run, phase, false, waitingFor, null, List.of(), null, null);
    }

    /** How far a run has come. */
    public enum Phase {
        /** It is loading its snapshot. */
        @Tag(1)
        FILLING,
        /** It is filled, and steps through the moments that passed meanwhile. */
        @Tag(2)
        CATCHING_UP,
        /** It has been level with the view stores, so it can publish. */
        @Tag(3)
        READY,
        /** It has stopped, having lost a peer or its place in a log. */
        @Tag(4)
        FAILED,
        /** It has stopped because its views can't be computed, as when they need too much memory. */
        @Tag(5)
        BROKEN;

        public boolean hasStopped() {
            return this == FAILED || this == BROKEN;
        }
    }
}
