package io.freshet.store.serve;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Shares half of the leader's loop among the mirrors that have been away. A zone's gateways all come back at once, each for a minute of
 * every view's history, and the steps of those that stayed must not wait behind that.
 */
final class ReplayTurns {
    private final Env env;
    private final SequencedSet<FeedSession> waiting = new LinkedHashSet<>();
    private boolean isScheduled;

    ReplayTurns(Env env) {
        this.env = env;
    }

    void request(FeedSession session) {
        waiting.add(session);
        if (!isScheduled) {
            isScheduled = true;
            env.execute(this::giveTurn);
        }
    }

    private void giveTurn() {
        isScheduled = !waiting.isEmpty();
        if (isScheduled) {
            long start = env.nanoTime();
            waiting.removeFirst().replaySome();
            env.schedule(Duration.ofNanos(env.nanoTime() - start), this::giveTurn);
        }
    }
}
