package io.freshet.worker;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.source.SourceChanges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a run's moments its sources' replicas should have replayed by now. A leap beyond them would make views that could
 * advance with a lagging replica wait for it instead.
 */
final class ReplayHorizon {
    private record Need(long position, long tickMicros) {}

    private final Function<String, SourceChanges.@Nullable Replayed> replicas;

    /** For each source, the moments that moved it beyond what its replica was last heard to have. */
    private final Map<String, Deque<Need>> needs = new TreeMap<>();

    private Frontier last;

    ReplayHorizon(Frontier start, Function<String, SourceChanges.@Nullable Replayed> replicas) {
        this.replicas = replicas;
        this.last = start;
        start.withoutTime().sources().forEach(source -> needs.put(source, new ArrayDeque<>()));
    }

    void scheduled(Moment moment) {
        needs.forEach((source, unreplayed) -> {
            long position = moment.frontier().position(source);
            if (position > last.position(source)) {
                unreplayed.add(new Need(position, moment.tickMicros()));
            }
        });
        last = moment.frontier();
    }

    /** The tick up to which moments are replayed, if each replica has gone on in real time since it was last heard from. */
    long tickMicros(long nowNanos) {
        long horizon = Long.MAX_VALUE;
        for (Map.Entry<String, Deque<Need>> source : needs.entrySet()) {
            SourceChanges.Replayed heard = replicas.apply(source.getKey());
            Deque<Need> unreplayed = source.getValue();
            while (heard != null && !unreplayed.isEmpty() && unreplayed.getFirst().position <= heard.position()) {
                unreplayed.removeFirst();
            }
            if (heard != null && !unreplayed.isEmpty()) {
                horizon = Math.min(horizon, unreplayed.getFirst().tickMicros + (nowNanos - heard.heardNanos()) / 1000);
            }
        }
        return horizon;
    }
}
