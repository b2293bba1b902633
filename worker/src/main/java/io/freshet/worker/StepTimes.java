package io.freshet.worker;

import io.freshet.runtime.Env;
import io.freshet.runtime.Stage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongConsumer;

/** Splits each step of a range into the time that it computed and the time that it waited for its peers. */
final class StepTimes {
    private final Env env;
    private final LongConsumer compute;
    private final LongConsumer exchange;
    private final LongArrayList durations = new LongArrayList();
    private long markedAt;
    private long computing;
    private long inDataflow;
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
        long nanos = lap();
        computing += nanos;
        inDataflow += nanos;
    }

    void delivered() {
        computing += lap();
    }

    /** The time that the operators have taken since the last call. */
    long takeDataflowNanos() {
        long nanos = inDataflow;
        inDataflow = 0;
        return nanos;
    }

    void exchanged() {
        exchanging += lap();
        firstWait = firstWait < 0 ? exchanging : firstWait;
    }

    /** Ends a step. A first fill, or a step in which no source moved, would only distort the figures. */
    void endStep(boolean counts) {
        if (counts) {
            compute.accept(computing);
            exchange.accept(exchanging);
            durations.add(computing + exchanging - Math.max(firstWait, 0));
        }
        computing = 0;
        exchanging = 0;
        firstWait = -1;
    }

    /** The median of the steps since the last call, or 0 if they were too few to tell a huge step from the usual. */
    long takeMedianNanos() {
        durations.unstableSort(null);
        long median = durations.size() < 2 ? 0 : durations.getLong((durations.size() - 1) / 2);
        durations.clear();
        return median;
    }

    private long lap() {
        long before = markedAt;
        mark();
        return markedAt - before;
    }
}
