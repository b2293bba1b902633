package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Says when to hold the sources whose commits a hold stops. They take one turn together, whatever their paces, or they
 * would never all be held at once. Attempts go on between turns without a hold.
 *
 * <p>The setting {@code moments.hold_percent} is the share of the time that turns may take.
 */
final class HoldTurns {
    /** Longer than a transaction usually takes from its last write to its commit. */
    private static final Duration NOTICE = Duration.ofMillis(10);

    /** Turns begin no more often. */
    private static final Duration PERIOD = Duration.ofMillis(100);

    /** No turn is needed while the sources have had a moment within this time. */
    static final long NEEDED_AFTER_MICROS = PERIOD.minus(NOTICE).toNanos() / 1000;

    private static final Duration LONGEST_REST = Duration.ofMillis(300);

    /** Rests go by the mean of about so many turns. A long rest after each slow one would make the stalest moments staler still. */
    private static final int AVERAGED_TURNS = 8;

    private enum Stage {
        RESTING,
        ANNOUNCED,
        DUE
    }

    private final Env env;
    private final Runnable onRested;
    private final Runnable onDue;
    private final long percent;
    private final LongConsumer durations;
    private Stage stage = Stage.RESTING;
    private long restUntilNanos;
    private long meanNanos;

    /** @param onRested called as soon as the next turn may be requested */
    HoldTurns(Env env, Runnable onRested, Runnable onDue) {
        this.env = env;
        this.onRested = onRested;
        this.onDue = onDue;
        this.percent = env.config().get(ClusterSetting.MOMENTS_HOLD_PERCENT);
        this.durations = io.freshet.runtime.Stage.HOLD.recorder(env);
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
        durations.accept(took.toNanos());
        stage = Stage.RESTING;
        // One that a fault has drawn out is soon forgotten.
        long nanos = Math.min(took.toNanos(), PERIOD.toNanos());
        meanNanos = meanNanos == 0 ? nanos : meanNanos + (nanos - meanNanos) / AVERAGED_TURNS;
        long wanted = Math.max(meanNanos * 100 / percent - meanNanos, PERIOD.toNanos() - took.toNanos());
        long rest = Math.clamp(wanted, NOTICE.toNanos(), LONGEST_REST.toNanos()) - NOTICE.toNanos();
        restUntilNanos = env.nanoTime() + rest;
        env.schedule(Duration.ofNanos(rest), onRested);
    }
}
