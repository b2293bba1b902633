package io.freshet.mysql.feed;

import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Sighting;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one leadership has learnt of its servers, beyond what they say now. Any thread may call it. */
final class Trust {
    static final Duration FOR_GOOD = Duration.ofDays(36_500);

    /**
     * A replica, for as long as both it and the primary stay in sight.
     *
     * @param backlog what it had before that, which may have been filtered, or be of a history that the primary has since lost
     */
    private record Replica(Sighting first, Sighting primary, Gtids backlog, long avoidedUntilNanos) {}

    private final Map<String, Replica> replicas = new HashMap<>();

    /** The former primaries that have not been seen to step down. */
    private final Set<String> deposed = new HashSet<>();

    private @Nullable Sighting followed;

    synchronized void follow(Sighting primary) {
        if (followed != null) {
            deposed.add(followed.uuid());
        }
        deposed.remove(primary.uuid());
        followed = primary;
    }

    /** The primary that was last followed. */
    synchronized @Nullable Sighting followed() {
        return followed;
    }

    /** Whether one session with it has lasted since it was last followed, so that it can't have been restored. */
    synchronized boolean hasWatched(Sighting primary) {
        return followed != null && primary.continues(followed);
    }

    synchronized Set<String> deposedAmong(Survey survey) {
        survey.answering().stream()
                .filter(seen -> !seen.writable() || seen.settings().replicates())
                .forEach(seen -> deposed.remove(seen.uuid()));
        return Set.copyOf(deposed);
    }

    /** Whether all that a replica's log has beyond these came from the primary while both were watched. */
    synchronized boolean mayRead(Sighting replica, Sighting primary, Gtids taken) {
        Replica known = knownOf(replica, primary);
        return taken.covers(known.backlog) && System.nanoTime() - known.avoidedUntilNanos >= 0;
    }

    synchronized void avoid(Sighting replica, Sighting primary, Duration time) {
        Replica known = knownOf(replica, primary);
        long until = System.nanoTime() + time.toNanos();
        if (until - known.avoidedUntilNanos > 0) {
            replicas.put(replica.uuid(), new Replica(known.first, known.primary, known.backlog, until));
        }
    }

    private Replica knownOf(Sighting replica, Sighting primary) {
        Replica known = replicas.get(replica.uuid());
        if (known == null || !replica.continues(known.first) || !primary.continues(known.primary)) {
            known = new Replica(
                    replica, primary, replica.known().union(replica.channels().received()), System.nanoTime());
            replicas.put(replica.uuid(), known);
        }
        return known;
    }
}
