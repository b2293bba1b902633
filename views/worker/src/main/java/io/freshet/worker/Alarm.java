package io.freshet.worker;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Wakes a run when a wait is over. One timer serves all its waits, each of which may end up to {@code slack} late. */
final class Alarm {
    private final Env env;
    private final Duration slack;
    private final Runnable wake;
    private @Nullable Timer timer;
    private long dueNanos;

    Alarm(Env env, Duration slack, Runnable wake) {
        this.env = env;
        this.slack = slack;
        this.wake = wake;
    }

    /** Whether any time is left. If so, the run wakes when it is over. */
    boolean waits(Duration left) {
        long until = env.nanoTime() + left.toNanos();
        if (left.isPositive() && (timer == null || dueNanos - until > slack.toNanos())) {
            if (timer != null) {
                timer.cancel();
            }
            dueNanos = until;
            timer = env.schedule(left, () -> {
                timer = null;
                wake.run();
            });
        }
        return left.isPositive();
    }
}
