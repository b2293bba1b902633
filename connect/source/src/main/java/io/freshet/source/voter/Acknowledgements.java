package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Decides when a position may be acknowledged or shown: once it is committed and no hold stands in the way. Every answer
 * that depends on the tables waits here, so {@link #acknowledged} is all that the world can know of this primary.
 */
final class Acknowledgements {
    /** However long a probe asks for, writers wait no longer than this. */
    private static final long MAX_HOLD_NANOS = Duration.ofMillis(100).toNanos();

    /** If a look at the sockets has taken longer, the process may have been paused after it. */
    private static final long PAUSE_NANOS = Duration.ofMillis(4).toNanos();

    private record Waiter(long position, long round, Runnable answer) {}

    private final Env env;
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private final List<Runnable> watchers = new ArrayList<>(1);
    private long committed;
    private long acknowledged;
    private long confirmedRound;
    private int holds;
    /** When the oldest commit that is being held back was committed. */
    private long heldSinceNanos;

    private boolean awaitsPoll;
    private boolean stopped;

    /** A hold on the acknowledgement of later positions. */
    final class Hold {
        private final Timer expiry;
        private boolean released;

        private Hold(long nanos) {
            holds++;
            expiry = env.schedule(Duration.ofNanos(nanos), this::release);
        }

        void release() {
            if (!released) {
                released = true;
                expiry.cancel();
                holds--;
                answerWaiters();
            }
        }
    }

    Acknowledgements(Env env, long head) {
        this.env = env;
        this.committed = head;
        this.acknowledged = head;
    }

    /** The last position that may have been acknowledged or made visible. */
    long acknowledged() {
        return acknowledged;
    }

    /**
     * Stops {@link #acknowledged} where it is. The time that a commit has already waited counts against a new hold, or
     * overlapping ones could keep it waiting for ever.
     */
    Hold hold(long nanos) {
        long waited = committed > acknowledged ? env.nanoTime() - heldSinceNanos : 0;
        return new Hold(Math.max(0, Math.min(nanos, MAX_HOLD_NANOS) - waited));
    }

    /**
     * Tells the watcher whenever {@link #acknowledged} has moved, until the result is run. Meanwhile that moves only just after a look at the
     * sockets, so that a hold which was asked for during a pause is as good as one that was taken at once.
     */
    Runnable watch(Runnable watcher) {
        watchers.add(watcher);
        return () -> watchers.remove(watcher);
    }

    /** Runs the answer once the position is acknowledged and the quorum has confirmed the {@link Proposer}'s round. */
    void await(long position, long round, Runnable answer) {
        waiters.add(new Waiter(position, round, answer));
    }

    /** The quorum has confirmed this round, and the log is committed up to this position. */
    void onConfirmed(long round, long head) {
        if (committed == acknowledged) {
            heldSinceNanos = env.nanoTime();
        }
        committed = head;
        confirmedRound = Math.max(confirmedRound, round);
        answerWaiters();
    }

    void stop() {
        stopped = true;
        waiters.clear();
    }

    private void answerWaiters() {
        if (holds == 0 && watchers.isEmpty()) {
            acknowledged = committed;
        } else if (holds == 0 && acknowledged != committed && !awaitsPoll) {
            advanceAfterPoll(true);
        }
        answerDue();
    }

    private void advanceAfterPoll(boolean mayRepeat) {
        awaitsPoll = true;
        long askedNanos = env.nanoTime();
        env.afterNextPoll(() -> {
            awaitsPoll = false;
            if (mayRepeat && env.nanoTime() - askedNanos > PAUSE_NANOS) {
                advanceAfterPoll(false);
            } else if (holds == 0 && !stopped) {
                acknowledged = committed;
                watchers.forEach(Runnable::run);
                answerDue();
            }
        });
    }

    private void answerDue() {
        while (!stopped && !waiters.isEmpty() && isDue(waiters.getFirst())) {
            waiters.removeFirst().answer().run();
        }
    }

    private boolean isDue(Waiter waiter) {
        return waiter.position() <= acknowledged && waiter.round() <= confirmedRound;
    }
}
