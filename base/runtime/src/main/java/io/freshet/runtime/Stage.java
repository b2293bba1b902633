package io.freshet.runtime;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** The parts of a change's journey from commit to subscriber, each timed as {@code freshet.stage}. */
public enum Stage {
    /** From the asking for the sources' holds until they have ended. It is part of the moments that need one. */
    HOLD,
    /** From the start of an attempt until its moment is logged. */
    MOMENT,
    /** From a step's release until the replicas have delivered its changes. */
    GATE,
    /** A key range's time in its dataflow, for one step. */
    COMPUTE,
    /** A key range's wait for the other ranges' rows, in one step. */
    EXCHANGE,
    /** From a step's submission until its store has applied it. */
    APPLY,
    /** From a gateway's having a step until a subscriber's connection takes its rows. Only a sample is timed. */
    DELIVERY;

    /** The name of the timers, which have the tag {@code stage}. */
    public static final String METER = "freshet.stage";

    /** Records durations of this stage, in nanoseconds. */
    public LongConsumer recorder(Env env) {
        var timer = io.micrometer.core.instrument.Timer.builder(METER)
                .description("A part of a change's way from commit to subscriber")
                .tag("stage", name().toLowerCase(Locale.ROOT))
                .register(env.metrics());
        return nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
    }
}
