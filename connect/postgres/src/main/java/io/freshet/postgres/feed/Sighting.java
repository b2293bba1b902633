package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Confidential;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * What one server said of itself.
 *
 * @param position how far it has replayed, or flushed if it is a primary
 * @param takesAnyStandby whether it would count a reader of its slot as a synchronous standby
 * @param startedAt tells this run of the server from any other
 * @param watch counts its lookout's sessions. A machine that is restored with its memory keeps its start time, but no session.
 * @param atNanos when it was asked
 */
record Sighting(
        ServerUrl server,
        History history,
        boolean standby,
        long position,
        Slot.@Nullable State slot,
        boolean hasHold,
        boolean takesAnyStandby,
        long startedAt,
        long watch,
        long atNanos) {

    Timeline timeline() {
        return history.timeline();
    }

    /** Whether its slot can continue a log that has come this far. */
    boolean hasSlotFor(long head) {
        return slot != null && slot.reaches(head);
    }

    boolean hasFailoverSlot() {
        return slot != null && slot.failover();
    }

    /** As a reason names it. */
    @Override
    public String toString() {
        return (standby ? "the standby " : "the primary ") + Confidential.mark(server);
    }
}
