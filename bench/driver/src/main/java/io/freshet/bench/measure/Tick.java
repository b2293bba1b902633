package io.freshet.bench.measure;

import java.util.Locale;
import java.util.SortedMap;

/**
 * About one second of a run.
 *
 * @param commitUndoubtedMaxMs of the commits whose connection never broke. The others are in {@code commitDoubtedMaxMs}.
 * @param writeSilenceMs the longest time between two acknowledgements of one source
 * @param worstMsBySources the longest wait among the views on each set of sources, waits that haven't ended included
 * @param viewsStalled how many views were over 2 s behind
 * @param reason what the server said about one of those, or nothing
 * @param driverLateMs the most by which any of the driver's loops or schedules was late
 */
public record Tick(
        long commitsPerS,
        double commitP99Ms,
        double commitMaxMs,
        double commitUndoubtedMaxMs,
        double commitDoubtedMaxMs,
        double writeSilenceMs,
        double readP99Ms,
        double freshnessP50Ms,
        double freshnessP99Ms,
        SortedMap<String, Double> worstMsBySources,
        int viewsStalled,
        String reason,
        double driverLateMs) {
    private static final double NOTABLY_LATE_MILLIS = 20;

    public double worstMs() {
        return worstMsBySources.values().stream().max(Double::compare).orElse(0.0);
    }

    public String line() {
        return withStalls(String.format(
                Locale.ROOT,
                "%,7d commits/s | %s | p99 commit %5.1f  read %5.1f ms",
                commitsPerS,
                freshness(),
                commitP99Ms,
                readP99Ms));
    }

    /** For a process that makes no requests. */
    public String freshnessLine() {
        return withStalls(freshness());
    }

    private String freshness() {
        return String.format(
                Locale.ROOT,
                "freshness p50 %4.0f  p99 %4.0f  worst %5.0f ms",
                freshnessP50Ms,
                freshnessP99Ms,
                worstMs());
    }

    private String withStalls(String figures) {
        String withLateness = driverLateMs < NOTABLY_LATE_MILLIS
                ? figures
                : String.format(Locale.ROOT, "%s | driver %.0f ms late", figures, driverLateMs);
        return viewsStalled == 0
                ? withLateness
                : (withLateness + " | " + viewsStalled + " views behind " + reason).stripTrailing();
    }
}
