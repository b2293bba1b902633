package io.freshet.worker;

import io.freshet.controller.placement.Run;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a run takes a checkpoint. Going on from one costs the work that the run has done since, so one is due when
 * that is more than the last one cost, and they still take a small part of the time and of a core.
 */
final class CheckpointPace {
    /** A standby's pause delays nobody, unless the holder fails just then. */
    private static final int STANDBY_TIME_PER_PAUSE = 40;

    /** A holder's is seen by every reader, so it must stay far rarer than one step in a hundred. */
    private static final int HOLDER_TIME_PER_PAUSE = 200;

    /** Slices write side by side, so a short pause can still be dear. */
    private static final int TIME_PER_CPU_TIME = 30;

    private static final long LEAST_NANOS = Duration.ofSeconds(3).toNanos();

    /** About what a replica and a range take for one changed row, just after they have started. */
    private static final long NANOS_PER_ROW = 10_000;

    /** A few rows can cost this much too, in a join that multiplies them. */
    private static final long MUCH_CPU_NANOS = Duration.ofSeconds(2).toNanos();

    /** A replay that is shorter isn't worth avoiding. */
    private static final long LEAST_REPLAY_NANOS = Duration.ofMillis(100).toNanos();

    private final Env env;
    private final LongSupplier cpuNanos;
    private final long intervalNanos;
    private final boolean hasStandbys;
    private final boolean isWorthIt;
    private long latestNanos;
    private long earliestNanos;
    private long dueCpuNanos;
    private long rowsUntilDue;
    private long pausedNanos;
    private long pausedCpuNanos;
    private boolean tidy;
    private boolean due;
    private boolean underWay;

    CheckpointPace(Env env, Run run, LongSupplier cpuNanos) {
        this.cpuNanos = cpuNanos;
        this.env = env;
        this.intervalNanos =
                env.config().get(ClusterSetting.WORKER_CHECKPOINT_INTERVAL).toNanos();
        this.hasStandbys = env.config().get(ClusterSetting.STANDBYS) > 0
                && env.config().names(Role.WORKER).size() > 1;
        long rows = run.tableRows().values().stream().mapToLong(Long::longValue).sum();
        this.isWorthIt = intervalNanos > 0 && rows >= env.config().get(ClusterSetting.WORKER_CHECKPOINT_ROWS);
        this.latestNanos = env.nanoTime();
    }

    /** What the fill left in memory has moved to files, so a checkpoint is small from now on. */
    void tidied() {
        tidy = true;
    }

    void fed(int rows) {
        rowsUntilDue -= rows;
    }

    /** Looks at the clocks, which is too dear for every step. */
    void review() {
        long now = env.nanoTime();
        due = isWorthIt
                && tidy
                && !underWay
                && (now - latestNanos >= 0
                        || (now - earliestNanos >= 0 && (rowsUntilDue <= 0 || cpuNanos.getAsLong() >= dueCpuNanos)));
    }

    /** Whether to save after the step that is being released. If so, {@link #paused} and {@link #wentOn} follow. */
    boolean begin(boolean hasReaders) {
        if (!due || (hasReaders && hasStandbys)) {
            return false;
        }
        due = false;
        underWay = true;
        return true;
    }

    void paused() {
        pausedNanos = env.nanoTime();
        pausedCpuNanos = cpuNanos.getAsLong();
    }

    void wentOn() {
        long pause = env.nanoTime() - pausedNanos;
        underWay = false;
        latestNanos = env.nanoTime() + intervalNanos;
        long cost = cpuNanos.getAsLong() - pausedCpuNanos;
        long forPause = pause * (hasStandbys ? STANDBY_TIME_PER_PAUSE : HOLDER_TIME_PER_PAUSE);
        earliestNanos = env.nanoTime() + Math.max(LEAST_NANOS, Math.max(forPause, cost * TIME_PER_CPU_TIME));
        rowsUntilDue = Math.max(LEAST_REPLAY_NANOS, cost) / NANOS_PER_ROW;
        dueCpuNanos = cpuNanos.getAsLong() + Math.max(MUCH_CPU_NANOS, cost);
    }
}
