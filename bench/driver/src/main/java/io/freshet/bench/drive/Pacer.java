package io.freshet.bench.drive;

import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Lateness;
import io.freshet.bench.wire.Loops;
import io.netty.channel.EventLoop;
import java.util.random.RandomGenerator;

/** A Poisson schedule on an event loop. A request that is sent late keeps the time at which it was due. */
final class Pacer {
    /** What is sent on the schedule. */
    interface Load {
        double perSecond();

        /** Whether to make no more requests for now, because too many are waiting. Their due times don't move. */
        boolean isFull();

        /** Returns false if the request can't be made just now, and is to be tried again. */
        boolean send(long due);

        /** A request was still not made when the schedule stopped. */
        default void abandon(long due) {}
    }

    /** Waking for every request would cost more than sending it. The wait counts as latency. */
    private static final long MIN_SLEEP = Clock.MILLISECOND / 4;

    /** A late schedule must leave the loop time for its answers, or they would be timed late. */
    private static final int MAX_PER_TURN = 100;

    private final EventLoop loop;
    private final RandomGenerator random;
    private final Load load;
    private final Runnable turn;
    private final Lateness.Part lateness;
    private long nextDue;

    /** Whether it has yet to catch up since the server made too many requests wait. That is no fault of the driver's. */
    private boolean isHeldBack;

    private boolean stopped;

    Pacer(EventLoop loop, RandomGenerator random, Load load, Run run) {
        this.loop = loop;
        this.random = random;
        this.load = load;
        this.lateness = run.meters().lateness().part("a schedule of requests");
        this.turn = run.supervisor().watched(this::sendWhatIsDue);
    }

    void start() {
        nextDue = Clock.now();
        loop.execute(turn);
    }

    /** Returns when the schedule has ended. */
    void stop() {
        loop.submit(() -> {
                    stopped = true;
                    long gap = (long) (Clock.SECOND / load.perSecond());
                    for (long now = Clock.now(); nextDue <= now; nextDue += gap) {
                        load.abandon(nextDue);
                    }
                })
                .syncUninterruptibly();
    }

    private void sendWhatIsDue() {
        if (stopped) {
            return;
        }
        long now = Clock.now();
        double meanGap = Clock.SECOND / load.perSecond();
        for (int sent = 0; nextDue <= now && sent < MAX_PER_TURN && trySend(now); sent++) {
            nextDue += (long) (random.nextExponential() * meanGap);
        }
        isHeldBack &= nextDue <= now;
        Loops.later(loop, Math.max(MIN_SLEEP, nextDue - Clock.now()), turn);
    }

    private boolean trySend(long now) {
        if (load.isFull()) {
            isHeldBack = true;
            return false;
        }
        boolean sent = load.send(nextDue);
        if (sent && !isHeldBack) {
            lateness.did(nextDue, now);
        }
        return sent;
    }
}
