package io.freshet.runtime.real;

import io.freshet.runtime.Env;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when a loop was kept from its timers, so that an election or a takeover can be traced to its cause. */
final class StallWatch implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(StallWatch.class);
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Env env;
    private long dueAt;

    StallWatch(Env env) {
        this.env = env;
        this.dueAt = env.nanoTime();
    }

    @Override
    public void run() {
        long now = env.nanoTime();
        Duration late = Duration.ofNanos(now - dueAt);
        if (late.compareTo(PERIOD) >= 0) {
            LOG.info(
                    "This thread was held up for at least {} ms. If that is frequent, give the node more cores or memory.",
                    late.toMillis());
        }
        dueAt = now + PERIOD.toNanos();
        env.schedule(PERIOD, this);
    }
}
