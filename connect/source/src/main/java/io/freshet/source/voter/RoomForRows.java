package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.execute.ReturnedRows;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Has a request that returns rows wait while those of others are sent, so that it isn't refused for want of their room. */
final class RoomForRows {
    private static final Duration POLL = Duration.ofMillis(5);

    /** Rows that stay for longer have a reader that is paused or cut off. A request then takes what room is left. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Env env;
    private final ReturnedRows returned;
    private final Runnable retry;
    private @Nullable Long crowdedSinceNanos;
    private Timer nextPoll = () -> {};

    /** @param retry lets the requests that wait try again */
    RoomForRows(Env env, ReturnedRows returned, Runnable retry) {
        this.env = env;
        this.returned = returned;
        this.retry = retry;
    }

    /** Whether such a request must wait now. If so, it is called back. */
    boolean mustWait() {
        if (!returned.isCrowded()) {
            return false;
        }
        if (crowdedSinceNanos == null) {
            crowdedSinceNanos = env.nanoTime();
            nextPoll = env.schedule(POLL, this::poll);
        }
        return env.nanoTime() - crowdedSinceNanos < PATIENCE.toNanos();
    }

    void stop() {
        nextPoll.cancel();
    }

    private void poll() {
        if (returned.isCrowded()) {
            nextPoll = env.schedule(POLL, this::poll);
        } else {
            crowdedSinceNanos = null;
        }
        retry.run();
    }
}
