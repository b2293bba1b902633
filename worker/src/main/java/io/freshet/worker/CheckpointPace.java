package io.freshet.worker;

import io.freshet.controller.placement.Run;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.time.Duration;

/**
 * Decides when a run takes a checkpoint. Going on from one costs about the processor time that the run has used since,
 * so one is due when that has grown to many times the pause of the last.
 */
final class CheckpointPace {
    /** A standby's pause delays nobody, unless the holder fails just then. */
    private static final int STANDBY_WORK_PER_PAUSE = 30;

    /** A holder's is seen by every reader, so it must stay far rarer than one step in a hundred. */
    private static final int HOLDER_WORK_PER_PAUSE = 200;

    private static final long LEAST_WORK_NANOS = Duration.ofSeconds(2).toNanos();

    private final Env env;
    private final long intervalNanos;
    private final boolean hasStandbys;
    private final boolean isWorthIt;
    private long dueNanos;
    private long dueCpuNanos;
    private long pausedNanos;
    private boolean due;
    private boolean underWay;

    CheckpointPace(Env env, Run run) {
        this.env = env;
        this.intervalNanos =
                env.config().get(ClusterSetting.WORKER_CHECKPOINT_INTERVAL).toNanos();
        this.hasStandbys = env.config().get(ClusterSetting.STANDBYS) > 0
                && env.config().names(Role.WORKER).size() > 1;
        long rows = run.tableRows().values().stream().mapToLong(Long::longValue).sum();
        this.isWorthIt = intervalNanos > 0 && rows >= env.config().get(ClusterSetting.WORKER_CHECKPOINT_ROWS);
        this.dueNanos = env.nanoTime();
    }

    /** Looks at the clocks, which is too dear for every step. */
    void review() {
        due = isWorthIt && !underWay && (env.nanoTime() - dueNanos >= 0 || env.cpuNanos() >= dueCpuNanos);
    }

    /** Whether to save after the step that is being released. If so, {@link #paused} and {@link #wentOn} follow. */
    boolean begin(boolean holdsLeases) {
        if (!due || (holdsLeases && hasStandbys)) {
            return false;
        }
        due = false;
        underWay = true;
        return true;
    }

    void paused() {
        pausedNanos = env.nanoTime();
    }

    void wentOn() {
        long pause = env.nanoTime() - pausedNanos;
        underWay = false;
        dueNanos = env.nanoTime() + intervalNanos;
        dueCpuNanos = env.cpuNanos()
                + Math.max(LEAST_WORK_NANOS, pause * (hasStandbys ? STANDBY_WORK_PER_PAUSE : HOLDER_WORK_PER_PAUSE));
    }
}
