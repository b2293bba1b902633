package io.freshet.mirror.delivery;

import io.freshet.runtime.Env;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;

/**
 * The time that one mirror loop may spend on handing steps to subscribers. It goes by the clock, so it also shrinks when the loop has to
 * wait for a core. Past it, steps are added up and sent together, which spares the clients' loops as much.
 */
public final class FanOut {
    /** One part in so many of the loop's time. */
    private static final int SHARE = 4;

    /** So that a pause of the collector or of the machine holds nothing back. */
    private static final long CREDIT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Well within the silence after which clients leave. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(800).toNanos();

    /** The time by which all that it has spent is paid for. */
    private long paidAt;

    private final Counter holds;

    public FanOut(Env env) {
        this.paidAt = env.nanoTime() - CREDIT_NANOS;
        this.holds = Counter.builder("freshet.gateway.merges")
                .description("Times that a view's steps were merged for all subscribers, for want of cores")
                .register(env.metrics());
    }

    /** For how long a view is to hold its steps back from now on. */
    long pauseNanos(long nowNanos) {
        long nanos = Math.clamp(paidAt - nowNanos, 0, LONGEST_WAIT_NANOS);
        if (nanos > 0) {
            holds.increment();
        }
        return nanos;
    }

    void spend(long fromNanos, long toNanos) {
        long owedFrom = fromNanos - Math.min(fromNanos - paidAt, CREDIT_NANOS);
        long cost = Math.min(SHARE * (toNanos - fromNanos), CREDIT_NANOS);
        paidAt = toNanos + Math.min(owedFrom + cost - toNanos, LONGEST_WAIT_NANOS);
    }
}
