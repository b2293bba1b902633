package io.freshet.runtime;

import java.time.Duration;

/** A timer that sets itself again each time it fires. */
final class RepeatingTimer implements Timer {
    private final Env env;
    private final Duration period;
    private final Runnable task;
    private Timer next;

    RepeatingTimer(Env env, Duration period, Runnable task) {
        this.env = env;
        this.period = period;
        this.task = task;
        this.next = env.schedule(period, this::fire);
    }

    private void fire() {
        // Set first, so that the task can cancel it.
        next = env.schedule(period, this::fire);
        task.run();
    }

    @Override
    public void cancel() {
        next.cancel();
    }
}
