package io.freshet.worker;

import io.freshet.runtime.Env;
import io.micrometer.core.instrument.Counter;
import java.util.Locale;
import java.util.stream.Stream;

/** The steps that a run's range 0 takes toward a big transaction, which are counted. */
enum Milestone {
    /** It has saved its state for a shadow. */
    CHECKPOINT,
    /** Its views are forked, and it has begun to read the pieces. */
    FORK,
    LAST_PIECE,
    SEAL,
    /** It holds leases that its switch gave it. */
    SWITCH;

    /** Has each served from the start. */
    static void register(Env env) {
        Stream.of(values()).forEach(milestone -> milestone.counter(env));
    }

    void count(Env env) {
        counter(env).increment();
    }

    private Counter counter(Env env) {
        return Counter.builder("freshet.worker.preparations")
                .description("Steps that runs have taken to compute big transactions before they commit")
                .tag("step", name().toLowerCase(Locale.ROOT))
                .register(env.metrics());
    }
}
