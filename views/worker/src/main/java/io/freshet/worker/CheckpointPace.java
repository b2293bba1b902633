package io.freshet.worker;

import io.freshet.controller.placement.Run;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides when a run takes a checkpoint. Going on from one costs the work that the run has done since, and taking one costs its
 * bytes. So the next is due when that work has paid for the last, which ties the disk's traffic to the rate of changes.
 */
final class CheckpointPace {
    /** A standby's pause delays nobody, unless the holder fails just then. */
    private static final int STANDBY_TIME_PER_PAUSE = 40;

    /** A holder's is seen by every reader, so it must stay far rarer than one step in a hundred. */
    private static final int HOLDER_TIME_PER_PAUSE = 200;

    /** By then the last has reached the device, so one of the two that are kept survives a loss of power. */
    private static final long LEAST_NANOS = Duration.ofSeconds(20).toNanos();

    /** What a changed row pays for. The longest replay then costs about half as much as a fill. */
    private static final long BYTES_PER_ROW = 128;

    /** The same for work that few rows can cause, as in a join that multiplies them. */
    private static final long CPU_NANOS_PER_BYTE = 64;

    /** A replay of less than this pays for isn't worth avoiding. */
    private static final long LEAST_BYTES = 16 << 20;

    /** A checkpoint that is asked for waits this long for the fill's state to move to files, which makes it much smaller. */
    private static final long TIDYING_NANOS = Duration.ofSeconds(10).toNanos();

    /** A thread saves so much in about 0.15 s. Readers are not made to wait longer for a copy. */
    private static final long MOST_BYTES_A_THREAD = 128 << 20;

    private final Env env;
    private final LongSupplier cpuNanos;
    private final long intervalNanos;
    private final boolean hasStandbys;
    private final boolean isWorthIt;
    private final int threads;
    private long latestNanos;
    private long earliestNanos;
    private long dueCpuNanos;
    private long rowsUntilDue;
    private long pausedNanos;
    private long requestedNanos;
    private boolean isRequested;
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
        this.isWorthIt = run.takesCheckpoints(env.config());
        this.threads = Math.min(run.slices(), env.pool().threads());
        this.latestNanos = env.nanoTime();
    }

    /** What the fill left in memory has moved to files, so a checkpoint is small from now on. */
    void tidied() {
        tidy = true;
    }

    /** Another run is to start as a copy of this one, so even a holder takes one. */
    void request() {
        if (!isRequested) {
            isRequested = true;
            requestedNanos = env.nanoTime();
        }
    }

    /** Whether a request is yet to be met or given up. */
    boolean isRequested() {
        return isRequested;
    }

    /** Whether saving so much would keep readers waiting for longer than a standby is worth. */
    boolean isTooLong(long bytes, boolean hasReaders) {
        return hasReaders && hasStandbys && bytes > threads * MOST_BYTES_A_THREAD;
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
        boolean isAskedFor = isRequested && !underWay && (tidy || env.nanoTime() - requestedNanos > TIDYING_NANOS);
        if (!isAskedFor && (!due || (hasReaders && hasStandbys))) {
            return false;
        }
        due = false;
        underWay = true;
        return true;
    }

    void paused() {
        pausedNanos = env.nanoTime();
    }

    /** @param bytes how much of the heap was saved */
    void wentOn(long bytes) {
        long pause = env.nanoTime() - pausedNanos;
        underWay = false;
        isRequested = false;
        latestNanos = env.nanoTime() + intervalNanos;
        long forPause = pause * (hasStandbys ? STANDBY_TIME_PER_PAUSE : HOLDER_TIME_PER_PAUSE);
        earliestNanos = env.nanoTime() + Math.max(LEAST_NANOS, forPause);
        rowsUntilDue = Math.max(LEAST_BYTES, bytes) / BYTES_PER_ROW;
        dueCpuNanos = cpuNanos.getAsLong() + Math.max(LEAST_BYTES, bytes) * CPU_NANOS_PER_BYTE;
    }
}
