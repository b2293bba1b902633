package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;

/**
 * Says when to hold the sources whose commits a hold stops. They take one turn together, whatever their paces, or they
 * would never all be held at once. Attempts go on between turns without a hold.
 */
final class HoldTurns {
    /** The next turn waits this many times as long as the last took. That is the share of its time that a primary loses. */
    private static final int REST_FOR_A_HOLD = 40;

    private static final Duration LONGEST_REST = Duration.ofMillis(300);
    /** Longer than a transaction usually takes from its last write to its commit. */
    private static final Duration NOTICE = Duration.ofMillis(10);

    private enum Stage {
        RESTING,
        ANNOUNCED,
        DUE
    }

    private final Env env;
    private final Runnable onDue;
    private Stage stage = Stage.RESTING;
    private long restUntilNanos;

    HoldTurns(Env env, Runnable onDue) {
        this.env = env;
        this.onDue = onDue;
        this.restUntilNanos = env.nanoTime();
    }

    /** Has a turn come shortly, unless the last was too recent. */
    void request(List<Source> sources) {
        if (!isComing() && !wasRecent()) {
            stage = Stage.ANNOUNCED;
            sources.forEach(source -> source.probe().expectHold());
            env.schedule(NOTICE, () -> {
                stage = Stage.DUE;
                onDue.run();
            });
        }
    }

    boolean isComing() {
        return stage != Stage.RESTING;
    }

    boolean wasRecent() {
        return env.nanoTime() - restUntilNanos < 0;
    }

    boolean isDue() {
        return stage == Stage.DUE;
    }

    /** Ends the turn. One that failed has delayed commits all the same. */
    void taken(Duration took) {
        stage = Stage.RESTING;
        restUntilNanos = env.nanoTime() + Math.min(REST_FOR_A_HOLD * took.toNanos(), LONGEST_REST.toNanos());
    }
}
