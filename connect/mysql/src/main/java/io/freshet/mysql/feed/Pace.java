package io.freshet.mysql.feed;

import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Sighting;
import java.time.Duration;
import java.util.List;

/**
 * Keeps a stream just behind the listed replica that has received most, so that a failover to it erases nothing that was taken. Such a
 * loss would be noticed, but takes an operator. It belongs to one thread.
 */
final class Pace {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private Gtids allowed = Gtids.NONE;

    /** False from when no replica has kept up until one does again. */
    private boolean isKept;

    /** Whether these may be logged, which have waited so long. */
    boolean allows(Gtids taken, List<Sighting> replicas, Duration waited) {
        if (anyHas(replicas, taken)) {
            isKept = true;
        } else if (!isKept) {
            isKept = !allowed.isEmpty() && anyHas(replicas, allowed);
        } else if (waited.compareTo(PATIENCE) > 0) {
            isKept = false;
        } else {
            return false;
        }
        allowed = taken;
        return true;
    }

    private static boolean anyHas(List<Sighting> replicas, Gtids set) {
        return replicas.stream()
                .anyMatch(seen -> seen.known().union(seen.channels().received()).covers(set));
    }
}
