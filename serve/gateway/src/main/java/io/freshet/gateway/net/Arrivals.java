package io.freshet.gateway.net;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Lets new clients onto a loop a few at a time. When a gateway fails, thousands come at once, and a turn in which they all
 * logged in or planned their subscriptions would keep the loop's own subscribers waiting for a second.
 */
final class Arrivals {
    private static final int AT_A_TIME = 4;
    /** A login's work comes some round trips later, so turns that are still empty must not let everybody in. */
    private static final Duration GAP = Duration.ofMillis(5);

    /** A busy loop's turns outlast the gap. It makes up for so many, or its clients would give up waiting and try the next gateway. */
    private static final int MOST_GAPS_A_TURN = 4;

    private final Env loop;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int admitted;
    private int allowed = AT_A_TIME;

    Arrivals(Env loop) {
        this.loop = loop;
    }

    /** Runs a client's admission on the loop, in its turn. Any thread may call it. */
    void add(Runnable admission) {
        loop.execute(() -> {
            waiting.add(admission);
            admit();
        });
    }

    private void admit() {
        while (admitted < allowed && !waiting.isEmpty()) {
            if (admitted++ == 0) {
                long since = loop.nanoTime();
                loop.schedule(GAP, () -> {
                    allowed = Math.clamp(
                            AT_A_TIME * (loop.nanoTime() - since) / GAP.toNanos(),
                            AT_A_TIME,
                            MOST_GAPS_A_TURN * AT_A_TIME);
                    admitted = 0;
                    admit();
                });
            }
            waiting.remove().run();
        }
    }
}
