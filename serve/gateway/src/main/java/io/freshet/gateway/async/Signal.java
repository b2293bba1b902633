package io.freshet.gateway.async;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Wakes the one job that waits for something to change. It remembers nothing, so look before waiting. */
public final class Signal {
    private @Nullable CompletableFuture<Done> waiter;

    public CompletableFuture<Done> await(Job job) {
        CompletableFuture<Done> wait = job.newWait();
        waiter = wait;
        return wait;
    }

    public boolean isAwaited() {
        return waiter != null && !waiter.isDone();
    }

    public void fire() {
        CompletableFuture<Done> woken = waiter;
        waiter = null;
        if (woken != null) {
            woken.complete(Done.DONE);
        }
    }
}
