package io.freshet.bench.measure;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;

/**
 * Whether the driver kept up. A late one makes the load lighter and the waits longer, so the run then says nothing of the cluster. Read
 * the figures once the loops have ended.
 */
public final class Lateness {
    private static final double MOST_P99_MILLIS = 10;

    /** A busier loop has no room for a burst, so what it times after a stall is partly its own queue. */
    private static final double MOST_BUSY = 0.5;

    private final Window window;
    private final List<Part> parts = new CopyOnWriteArrayList<>();
    private final LongAccumulator recentWorst = new LongAccumulator(Math::max, 0);

    Lateness(Window window) {
        this.window = window;
    }

    /** Adds a part, with a name such as "a writers' loop". */
    public Part part(String name) {
        Part part = new Part(name);
        parts.add(part);
        return part;
    }

    /** That of the latest part. */
    public double p99Millis() {
        return worst(Part::p99Millis).map(Part::p99Millis).orElse(0.0);
    }

    /** The share of a core that the busiest loop took. */
    public double busiestShare() {
        return worst(Part::busyShare).map(Part::busyShare).orElse(0.0);
    }

    /** The longest delay of any part since the last call, in the window or not. Any thread may ask at any time. */
    double takeWorstMillis() {
        return Clock.millis(recentWorst.getThenReset());
    }

    public Optional<String> whyVoid() {
        return worst(Part::p99Millis)
                .filter(part -> part.p99Millis() > MOST_P99_MILLIS)
                .map(part -> String.format(
                        Locale.ROOT,
                        "the driver was late: %s by %.1f ms at p99, and %.0f ms is the most",
                        part.name,
                        part.p99Millis(),
                        MOST_P99_MILLIS))
                .or(() -> worst(Part::busyShare)
                        .filter(part -> part.busyShare() > MOST_BUSY)
                        .map(part -> String.format(
                                Locale.ROOT,
                                "the driver was too busy: %s took %.2f of a core, and %.2f is the most",
                                part.name,
                                part.busyShare(),
                                MOST_BUSY)));
    }

    private Optional<Part> worst(ToDoubleFunction<Part> figure) {
        return parts.stream().max(Comparator.comparingDouble(figure));
    }

    /** One loop or one schedule. It belongs to that loop. */
    public final class Part {
        private final String name;
        private final Histogram delays = new Histogram(Percentiles.DIGITS);
        private long firstAt = Clock.NEVER;
        private long firstCpu;
        private long lastAt;
        private long lastCpu;

        private Part(String name) {
            this.name = name;
        }

        public void did(long due, long now) {
            recentWorst.accumulate(now - due);
            if (window.contains(due)) {
                delays.recordValue(now - due);
            }
        }

        /** Notes all the CPU time that its thread has used so far. */
        public void used(long cpuNanos, long now) {
            if (window.contains(now)) {
                if (firstAt == Clock.NEVER) {
                    firstAt = now;
                    firstCpu = cpuNanos;
                }
                lastAt = now;
                lastCpu = cpuNanos;
            }
        }

        private double p99Millis() {
            return Percentiles.of(delays).p99();
        }

        private double busyShare() {
            return lastAt == firstAt ? 0 : Math.round(100.0 * (lastCpu - firstCpu) / (lastAt - firstAt)) / 100.0;
        }
    }
}
