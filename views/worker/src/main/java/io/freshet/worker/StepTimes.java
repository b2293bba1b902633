package io.freshet.worker;

import io.freshet.controller.protocol.Work;
import io.freshet.runtime.Env;
import io.freshet.runtime.Stage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/** Splits each step of a range into the time that it computed and the time that it waited for its peers. */
final class StepTimes {
    /** A step that takes this long leaves no room for a second between two readings. */
    private static final long LONG_NANOS = Work.LOAD_PERIOD.toNanos() / 3;

    private final Env env;
    private final LongConsumer compute;
    private final LongConsumer exchange;
    private final LongArrayList durations = new LongArrayList();
    /** The last two steps, whenever they ended. One that doesn't count is 0. */
    private long lastNanos;

    private long beforeLastNanos;
    private long markedAt;
    private long computing;
    private long exchanging;
    /** The wait in a step's first exchange is mostly for other ranges' input, and the next step's overlaps it. */
    private long firstWait = -1;

    StepTimes(Env env) {
        this.env = env;
        this.compute = Stage.COMPUTE.recorder(env);
        this.exchange = Stage.EXCHANGE.recorder(env);
    }

    /** The time since the last call counts as neither. */
    void mark() {
        markedAt = env.nanoTime();
    }

    void computed() {
        computing += lap();
    }

    void exchanged() {
        exchanging += lap();
        firstWait = firstWait < 0 ? exchanging : firstWait;
    }

    /** Ends a step. A first fill, or a step in which no source moved, would only distort the figures. */
    void endStep(boolean counts) {
        beforeLastNanos = lastNanos;
        lastNanos = counts ? computing + exchanging - Math.max(firstWait, 0) : 0;
        if (counts) {
            compute.accept(computing);
            exchange.accept(exchanging);
            durations.add(lastNanos);
        }
        computing = 0;
        exchanging = 0;
        firstWait = -1;
    }

    /**
     * The median of the steps since the last call. If they were too few to tell a huge step from the usual it is 0, unless
     * that is because they are all long.
     */
    long takeMedianNanos() {
        durations.unstableSort(null);
        long shorter = Math.min(lastNanos, beforeLastNanos);
        long median = durations.size() >= 2
                ? durations.getLong((durations.size() - 1) / 2)
                : shorter >= LONG_NANOS ? shorter : 0;
        durations.clear();
        return median;
    }

    private long lap() {
        long before = markedAt;
        mark();
        return markedAt - before;
    }
}
