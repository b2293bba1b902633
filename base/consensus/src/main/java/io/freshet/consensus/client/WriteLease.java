package io.freshet.consensus.client;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The leader's side of a writer's lease. The writer renews it by echoing a reading of the leader's own clock, so a
 * renewal that was held up anywhere is worth that much less.
 */
final class WriteLease {
    /** How long a reading is good for, on the leader's clock. */
    static final Duration TERM = Duration.ofMillis(1750);

    /** How long after getting a reading the writer is sure that it has run out, though clocks differ by 3% in pace. */
    static final Duration OUTLASTED = Duration.ofMillis(1810);

    /** A commit that waits may hold others up, so it waits only this long for a writer that is silent. */
    private static final Duration GRACE = Duration.ofSeconds(1);

    private final Env env;
    private final Runnable onAwaitedChanged;
    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private Timer grace = () -> {};
    private long endNanos;
    private boolean abandoned;

    WriteLease(Env env, Runnable onAwaitedChanged) {
        this.env = env;
        this.onAwaitedChanged = onAwaitedChanged;
        this.endNanos = env.nanoTime();
    }

    boolean isHeld() {
        return env.nanoTime() - endNanos < 0;
    }

    boolean isAwaited() {
        return !waiting.isEmpty();
    }

    void renew(long readingNanos) {
        endNanos = readingNanos + TERM.toNanos();
        abandoned = false;
        if (isAwaited() && isHeld()) {
            wake();
        } else if (isAwaited()) {
            restartGrace();
        }
    }

    boolean await(Runnable retry) {
        if (!abandoned) {
            if (waiting.add(retry) && waiting.size() == 1) {
                restartGrace();
                onAwaitedChanged.run();
            }
        }
        return !abandoned;
    }

    private void restartGrace() {
        grace.cancel();
        grace = env.schedule(GRACE, () -> {
            abandoned = true;
            wake();
        });
    }

    private void wake() {
        List<Runnable> woken = List.copyOf(waiting);
        waiting.clear();
        grace.cancel();
        onAwaitedChanged.run();
        woken.forEach(Runnable::run);
    }
}
