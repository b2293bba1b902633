package io.freshet.postgres.feed;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells an address that leads to several servers in turn, as a reader endpoint does, from one that has moved. Following each in turn
 * would take a snapshot of each, and leave slots that nobody can find again.
 */
final class Alternation {
    /** Longer than name servers take to agree on a change, if its record lasts the usual 5 s. */
    static final Duration SETTLING = Duration.ofSeconds(10);

    /** When the address was found to have left each run. */
    private final Map<Long, Long> leftAtNanos = new HashMap<>();

    private long present;
    private boolean alternates;

    /** Takes the run that a login has led to, and says whether the address can be taken to mean it. */
    boolean isSettledOn(long run, long nanos) {
        leftAtNanos.values().removeIf(left -> nanos - left >= SETTLING.toNanos());
        if (run != present) {
            alternates |= leftAtNanos.containsKey(run);
            leftAtNanos.put(present, nanos);
            present = run;
        }
        alternates &= !leftAtNanos.isEmpty();
        return !alternates;
    }
}
