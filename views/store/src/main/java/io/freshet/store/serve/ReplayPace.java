package io.freshet.store.serve;

import io.freshet.runtime.Env;
import java.time.Duration;

/**
 * The pace for a mirror that has been away, or recalls history for subscribers that have: one bulk at a time, and then a rest for as long as that took to be consumed. A zone's gateways
 * all come back at once, each for a minute of every view's history. They must slow down as the leader's loop or link fills up, or the
 * steps of those that stayed would wait behind them.
 */
final class ReplayPace {
    private static final long LONGEST_REST_NANOS = 200_000_000;

    private final Env env;
    private final Runnable onDue;
    private boolean isDue = true;
    private int bulksAhead;
    private long sentNanos;

    ReplayPace(Env env, Runnable onDue) {
        this.env = env;
        this.onDue = onDue;
    }

    boolean isDue() {
        return isDue;
    }

    /** A bulk of history has been sent, as the last of so many that are in flight. */
    void sent(int inFlight) {
        isDue = false;
        bulksAhead = inFlight;
        sentNanos = env.nanoTime();
    }

    /** The mirror has consumed a bulk of any kind. */
    void consumed() {
        if (bulksAhead > 0 && --bulksAhead == 0) {
            env.schedule(Duration.ofNanos(Math.min(env.nanoTime() - sentNanos, LONGEST_REST_NANOS)), () -> {
                isDue = true;
                onDue.run();
            });
        }
    }
}
