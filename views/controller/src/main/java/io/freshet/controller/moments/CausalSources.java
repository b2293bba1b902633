package io.freshet.controller.moments;

import io.freshet.core.Frontier;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.SourceProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The readings of the {@linkplain SourceProbe#isCausal causal} sources. No attempt waits for one. Instead each real moment is logged a
 * second time, with the readings that had ended before its instant. Whatever those have was sent before that instant, and so was
 * every commit that had been acknowledged by then.
 */
final class CausalSources {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** An older reading joins no moment, or {@code now()} would run on without its source. */
    private static final long MOST_AGE_MICROS = 500_000;

    /** Takes positions, and the tick since which none of them lacks anything. */
    interface Listener {
        void onMoment(Frontier frontier, long tickMicros);
    }

    private static final class Reading {
        final Source source;
        final long tickMicros;
        final List<Runnable> waiting = new ArrayList<>();

        @Nullable
        Frontier position;

        Reading(Source source, long tickMicros) {
            this.source = source;
            this.tickMicros = tickMicros;
        }
    }

    private final Env env;
    private final Set<Source> beingRead = new HashSet<>();
    private final Map<Source, Reading> latest = new LinkedHashMap<>();

    CausalSources(Env env) {
        this.env = env;
    }

    /**
     * Starts a reading, unless the last has yet to end.
     *
     * @param ended runs once it can join moments
     * @param alone hears of its position
     */
    void read(Source source, long tickMicros, Runnable ended, Listener alone) {
        if (!source.probe().isResponsive() || !beingRead.add(source)) {
            return;
        }
        Reading reading = new Reading(source, tickMicros);
        SourceProbe.Attempt[] attempt = new SourceProbe.Attempt[1];
        Timer deadline = env.schedule(PATIENCE, () -> {
            attempt[0].abandon();
            beingRead.remove(source);
        });
        attempt[0] = source.probe().begin(PATIENCE, _ -> {
            deadline.cancel();
            beingRead.remove(source);
            latest.put(source, reading);
            attempt[0].confirm(verdict -> {
                if (verdict instanceof SourceProbe.Verdict.StoodAt(long position) && !source.isDropped()) {
                    reading.position = Frontier.of(source.name(), position);
                    alone.onMoment(reading.position, tickMicros);
                    reading.waiting.forEach(Runnable::run);
                }
            });
            ended.run();
        });
    }

    /** Call it at an attempt's instant. The result takes each real frontier of that attempt, and passes on the wider ones as they are known. */
    Consumer<Frontier> joining(long tickMicros, Listener joined) {
        latest.values()
                .removeIf(reading -> reading.source.isDropped() || tickMicros - reading.tickMicros > MOST_AGE_MICROS);
        List<Reading> readings = List.copyOf(latest.values());
        return real -> {
            Runnable report = () -> report(real, tickMicros, readings, joined);
            readings.stream()
                    .filter(reading -> reading.position == null)
                    .forEach(reading -> reading.waiting.add(report));
            report.run();
        };
    }

    private static void report(Frontier real, long tickMicros, List<Reading> readings, Listener joined) {
        Frontier frontier = real;
        long since = tickMicros;
        for (Reading reading : readings) {
            if (reading.position != null && !reading.source.isDropped()) {
                frontier = frontier.join(reading.position);
                since = Math.min(since, reading.tickMicros);
            }
        }
        if (frontier.sources().size() > Math.max(1, real.sources().size())) {
            joined.onMoment(frontier, since);
        }
    }
}
