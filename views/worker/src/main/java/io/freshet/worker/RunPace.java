package io.freshet.worker;

import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import java.time.Duration;

/**
 * Spaces one run's steps, so that it spends at most {@code moments.step_percent} of its time in them. Fewer and bigger
 * steps are cheaper and fresher than a queue of small ones, and other groups keep their own pace.
 */
final class RunPace {
    /** A standby would take a longer gap, and the step after it, for a holder that has stopped. */
    private static final Duration LONGEST_GAP = Duration.ofMillis(200);

    private final Env env;
    private final Duration interval;
    private final long stepPercent;
    private Duration gap = Duration.ZERO;
    private long steppedNanos;

    RunPace(Env env) {
        this.env = env;
        this.interval = env.config().get(ClusterSetting.MOMENTS_INTERVAL);
        this.stepPercent = env.config().get(ClusterSetting.MOMENTS_STEP_PERCENT);
        this.steppedNanos = env.nanoTime();
    }

    /** Takes the time that a step usually takes. */
    void observe(Duration step) {
        gap = step.multipliedBy(100).dividedBy(stepPercent);
    }

    /** Whether a step takes longer than moments are apart. */
    boolean isSlow() {
        return gap.compareTo(interval) > 0;
    }

    /** How long the next step has yet to wait. */
    Duration left() {
        return isSlow()
                ? (gap.compareTo(LONGEST_GAP) < 0 ? gap : LONGEST_GAP).minusNanos(env.nanoTime() - steppedNanos)
                : Duration.ZERO;
    }

    void stepped() {
        steppedNanos = env.nanoTime();
    }
}
