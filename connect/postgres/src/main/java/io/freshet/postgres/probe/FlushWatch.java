package io.freshet.postgres.probe;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Waits until a primary has flushed its log as far as a reading. Until then a crash could give those positions to other
 * transactions, and no standby can replay them.
 */
final class FlushWatch {
    private static final Duration FIRST_PAUSE = Duration.ofMillis(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(32);

    private record Waiter(long position, long forceAtNanos, Consumer<Boolean> flushed) {}

    private final Env env;
    private final Line line;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private Duration pause = FIRST_PAUSE;
    private boolean polling;

    FlushWatch(Env env, Line line) {
        this.env = env;
        this.line = line;
    }

    /**
     * @param patience how long until the primary is made to flush; an open transaction's last records could otherwise
     *     stay in memory for 15 s, and an asynchronous commit for over half a second
     * @param flushed gets false if the line breaks first
     */
    void await(long position, Duration patience, Consumer<Boolean> flushed) {
        waiters.add(new Waiter(position, env.nanoTime() + patience.toNanos(), flushed));
    }

    /** Takes a reading of the flushed position from any request on the line. */
    void onFlushed(long position) {
        while (!waiters.isEmpty() && waiters.getFirst().position() <= position) {
            waiters.removeFirst().flushed().accept(true);
            pause = FIRST_PAUSE;
        }
        if (!waiters.isEmpty() && !polling) {
            polling = true;
            env.schedule(pause, this::poll);
            pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
        }
    }

    /** Gives up the waits for which the callback is this one. */
    void forget(Consumer<Boolean> flushed) {
        waiters.removeIf(waiter -> waiter.flushed().equals(flushed));
        pause = waiters.isEmpty() ? FIRST_PAUSE : pause;
    }

    void onBroken() {
        while (!waiters.isEmpty()) {
            waiters.removeFirst().flushed().accept(false);
        }
    }

    private void poll() {
        if (waiters.isEmpty()) {
            polling = false;
            return;
        }
        boolean force = waiters.stream().anyMatch(waiter -> env.nanoTime() - waiter.forceAtNanos() >= 0);
        line.readFlushed(force, position -> {
            polling = false;
            onFlushed(position);
        });
    }
}
