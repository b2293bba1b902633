package io.freshet.worker;

import io.freshet.runtime.Env;
import io.freshet.runtime.Stage;
import java.util.function.LongConsumer;

/** Splits each step of a range into the time that it computed and the time that it waited for its peers. */
final class StepTimes {
    private final Env env;
    private final LongConsumer compute;
    private final LongConsumer exchange;
    private long markedAt;
    private long computing;
    private long exchanging;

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
    }

    /** Ends a step. A first fill, or a step in which no source moved, would only distort the figures. */
    void endStep(boolean counts) {
        if (counts) {
            compute.accept(computing);
            exchange.accept(exchanging);
        }
        computing = 0;
        exchanging = 0;
    }

    private long lap() {
        long before = markedAt;
        mark();
        return markedAt - before;
    }
}
