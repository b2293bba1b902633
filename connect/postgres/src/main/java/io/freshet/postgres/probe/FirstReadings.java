package io.freshet.postgres.probe;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Timeline;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Each source's latest reading of round one, for all of a controller's probes. Two sources that follow one database read
 * one log at different instants, and a transaction that commits in between must not be in one and not in the other.
 */
public final class FirstReadings {
    private record Reading(long systemId, String database, long position) {}

    private final Map<Long, Reading> latest = new ConcurrentHashMap<>();

    void note(long source, ServerUrl server, Timeline timeline, long position) {
        latest.put(source, new Reading(timeline.systemId(), server.database(), position));
    }

    void forget(long source) {
        latest.remove(source);
    }

    /** The furthest that another source has read in the same database, or 0. */
    long ofOthers(long source) {
        Reading own = latest.get(source);
        long furthest = 0;
        for (Map.Entry<Long, Reading> each : latest.entrySet()) {
            Reading other = each.getValue();
            if (own != null
                    && each.getKey() != source
                    && other.systemId() == own.systemId()
                    && other.database().equals(own.database())) {
                furthest = Math.max(furthest, other.position());
            }
        }
        return furthest;
    }
}
