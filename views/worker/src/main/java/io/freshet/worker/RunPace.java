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

    /**
     * Each step costs its stores, gateways and subscribers much the same however little it holds. So where cores are short, a run
     * whose steps are not small takes fewer of them.
     */
    private static final int CROWDED_GAP_PER_STEP = 4;

    private static final Duration LONGEST_CROWDED_GAP = Duration.ofMillis(80);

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
        observe(step, env.pool().isCrowded());
    }

    void observe(Duration step, boolean isCrowded) {
        long crowded = isCrowded ? Math.min(CROWDED_GAP_PER_STEP * step.toNanos(), LONGEST_CROWDED_GAP.toNanos()) : 0;
        gap = Duration.ofNanos(Math.max(crowded, step.toNanos() * 100 / stepPercent));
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
