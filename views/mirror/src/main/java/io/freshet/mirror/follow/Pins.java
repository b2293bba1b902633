package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;

/** The moments that open transactions read at. Any thread may use it, so that a transaction needn't wake the loop. */
public final class Pins {
    private final SortedMap<Moment, Integer> counts = new TreeMap<>(Comparator.comparingLong(Moment::seq));

    public synchronized void add(Moment moment) {
        counts.merge(moment, 1, Integer::sum);
    }

    public synchronized void remove(Moment moment) {
        counts.computeIfPresent(moment, (_, count) -> count == 1 ? null : count - 1);
    }

    /** Whether a moment before {@code later} is pinned at which a view stood at this frontier. */
    synchronized boolean holds(Frontier frontier, Moment later) {
        if (counts.isEmpty() || counts.firstKey().seq() >= later.seq()) {
            return false;
        }
        return counts.headMap(later).keySet().stream()
                .anyMatch(pin -> pin.frontier().restrict(frontier.sources()).equals(frontier));
    }
}
