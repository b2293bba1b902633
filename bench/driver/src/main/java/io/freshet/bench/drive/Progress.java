package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import java.io.PrintWriter;
import java.util.Locale;

/** Tells the user how a step is going, in a line every two seconds at most. */
public final class Progress {
    private static final long INTERVAL = 2 * Clock.SECOND;

    private final PrintWriter out;
    private final String step;
    private final long total;
    private final long started = Clock.now();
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

    /** Ends the step, and returns its length in seconds. */
    public double finish() {
        double seconds = Clock.secondsSince(started);
        out.println(step + ": done in " + seconds + " s");
        return seconds;
    }
}
