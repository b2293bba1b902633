package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.log.Timeline;
import io.freshet.postgres.server.Slot;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one server said of itself.
 *
 * @param forks for each earlier timeline in its history, where it left that
 * @param position how far it has replayed, or flushed if it is a primary
 * @param takesAnyStandby whether it would count a reader of its slot as a synchronous standby
 * @param startedAt tells this run of the server from any other
 * @param atNanos when it was asked
 */
record Sighting(
        SourceDef.Server server,
        Timeline timeline,
        Map<Integer, Long> forks,
        boolean standby,
        long position,
        Slot.@Nullable State slot,
        boolean hasHold,
        boolean takesAnyStandby,
        long startedAt,
        long atNanos) {

    /** How far this server's history is that timeline's too. */
    long shares(Timeline other) {
        if (timeline.systemId() != other.systemId()) {
            return -1;
        }
        return timeline.equals(other) ? Long.MAX_VALUE : forks.getOrDefault(other.number(), -1L);
    }

    /** Whether its slot can continue a log that has come this far. */
    boolean hasSlotFor(long head) {
        return slot != null && slot.reaches(head);
    }

    @Override
    public String toString() {
        return (standby ? "the standby " : "the primary ") + server;
    }
}
