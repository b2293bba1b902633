package io.freshet.worker;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.source.SourceChanges;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a run's moments its sources' replicas should have replayed by now. A leap beyond them would make views that could
 * advance with a lagging replica wait for it instead.
 */
final class ReplayHorizon {
    /** Replicas that have gained so much on the schedule, within the next, are on their way to its end. */
    private static final long CATCHING_UP_MICROS = 2_000_000;

    private static final long LAGGING_MICROS = 1_000_000;
    private static final long GAIN_WINDOW_NANOS = 1_000_000_000;

    /** They are trusted to gain so many times that again. If they stop short, views stand still until the rest is replayed. */
    private static final int TRUSTED_GAINS = 8;

    /** How far the replicas' tick was behind this process's clock, give or take a constant. */
    private record Lag(long micros, long atNanos) {}

    private record Need(long position, long tickMicros) {}

    private final Function<String, SourceChanges.@Nullable Replayed> replicas;

    /** For each source, the moments that moved it beyond what its replica was last heard to have. */
    private final Map<String, Deque<Need>> needs = new TreeMap<>();

    /** Of the latest, those that no later one exceeds. */
    private final Deque<Lag> lags = new ArrayDeque<>();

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
            horizon = Math.min(horizon, tickMicros(source, nowNanos));
        }
        if (horizon < Long.MAX_VALUE) {
            note(new Lag(nowNanos / 1000 - horizon, nowNanos));
        }
        return horizon;
    }

    /** A source whose replicas hold the run back from a moment of this tick. No read is late then, since none is asked beyond the horizon. */
    Optional<String> laggingSource(long scheduledMicros, long nowNanos) {
        return needs.entrySet().stream()
                .filter(source -> tickMicros(source, nowNanos) < scheduledMicros - LAGGING_MICROS)
                .map(Map.Entry::getKey)
                .findFirst();
    }

    private long tickMicros(Map.Entry<String, Deque<Need>> source, long nowNanos) {
        SourceChanges.Replayed heard = replicas.apply(source.getKey());
        if (heard == null) {
            return Long.MAX_VALUE;
        }
        Deque<Need> unreplayed = source.getValue();
        while (!unreplayed.isEmpty() && unreplayed.getFirst().position <= heard.position()) {
            unreplayed.removeFirst();
        }
        return unreplayed.isEmpty()
                ? Long.MAX_VALUE
                : unreplayed.getFirst().tickMicros + (nowNanos - heard.heardNanos()) / 1000;
    }

    /** The tick of {@link #tickMicros(long)}, or further while replicas are catching up, since a step reads its input as they replay it. */
    long reachMicros(long nowNanos) {
        long horizon = tickMicros(nowNanos);
        long gain = horizon == Long.MAX_VALUE ? 0 : lags.getFirst().micros - lags.getLast().micros;
        return gain < CATCHING_UP_MICROS ? horizon : horizon + TRUSTED_GAINS * gain;
    }

    private void note(Lag lag) {
        while (!lags.isEmpty() && lags.getLast().micros <= lag.micros) {
            lags.removeLast();
        }
        lags.add(lag);
        while (lag.atNanos - lags.getFirst().atNanos > GAIN_WINDOW_NANOS) {
            lags.removeFirst();
        }
    }
}
