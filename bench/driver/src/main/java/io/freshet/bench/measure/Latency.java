package io.freshet.bench.measure;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The rate and the latency of one kind of request, from the time at which each was due. */
public final class Latency {
    private final Window window;
    private final Recorder total = new Recorder(Percentiles.DIGITS);
    private final Recorder recent = new Recorder(Percentiles.DIGITS);
    private final LongAdder finishedInWindow = new LongAdder();
    private final LongAccumulator worst = new LongAccumulator(Math::max, 0);

    public Latency(Window window) {
        this.window = window;
    }

    public void finished(long due, long now) {
        recent.recordValue(now - due);
        worst.accumulate(now - due);
        if (window.contains(now)) {
            finishedInWindow.increment();
        }
        abandoned(due, now);
    }

    /** Counts the wait so far of a request that the run ended before sending. */
    public void abandoned(long due, long now) {
        if (window.contains(due)) {
            total.recordValue(now - due);
        }
    }

    public long perSecond() {
        return Math.round(finishedInWindow.sum() / window.seconds());
    }

    /** The requests that were due in the window. Call it once, at the end. */
    public Percentiles takeTotal() {
        return Percentiles.of(total.getIntervalHistogram());
    }

    /** Of the requests that have finished since the last call. */
    double takeWorstMillis() {
        return Clock.millis(worst.getThenReset());
    }

    Histogram takeRecent() {
        return recent.getIntervalHistogram();
    }
}
