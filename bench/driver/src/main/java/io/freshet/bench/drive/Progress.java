package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Durations;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Tells the user how a step is going, in a line every two seconds at most. */
public final class Progress {
    private static final long INTERVAL = 2 * Clock.SECOND;

    private final PrintWriter out;
    private final String step;
    private final long total;
    private final long started = Clock.now();
    private final Map<String, Long> lastWorked = new HashMap<>();
    private long printed = started;
    private long done;

    /** Announces a step, such as "Loading 600 rows" from {@code "Loading %,d rows"}. */
    public Progress(PrintWriter out, String format, long total) {
        this.out = out;
        this.step = String.format(Locale.ROOT, format, total);
        this.total = total;
        out.println(step);
    }

    public synchronized void advance(long amount) {
        set(done + amount);
    }

    public synchronized void set(long amount) {
        done = amount;
        if (Clock.now() - printed > INTERVAL) {
            printed = Clock.now();
            out.println(step + ": " + 100 * done / total + "%");
        }
    }

    /** Says that a part of the step has not finished before now. */
    public synchronized void busyWith(String part) {
        lastWorked.put(part, Clock.now() - started);
    }

    /** When each part was last {@linkplain #busyWith busy}. */
    public synchronized Durations.Summary parts() {
        Durations times = new Durations();
        lastWorked.forEach(times::add);
        return times.summary();
    }

    /** Ends the step, and returns its length in seconds. */
    public double finish() {
        double seconds = Clock.secondsSince(started);
        out.println(step + ": done in " + seconds + " s");
        return seconds;
    }
}
