package io.freshet.worker;

import io.freshet.dataflow.Limits;
import io.freshet.dataflow.operator.Timesheet;
import io.freshet.dataflow.state.Overflow;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.config.ClusterSetting;
import java.util.concurrent.CancellationException;

/** Keeps the slices of one key range within what the settings and the worker's budget allow them together. Any thread may use it. */
final class RangeMemory {
    /** Two of a table's longest rows. Every store and gateway holds several copies of a row while it travels. */
    private static final int VIEW_ROW_BYTES = 33 << 20;

    /** A slice tells of its growth in steps of this size, so that slices seldom touch what they share. */
    private static final long GRAIN_BYTES = 256 << 10;

    /** With more, each keeps less of a structure on the heap. Otherwise enough slices would keep all of their state there. */
    private static final int SLICES_WITH_WHOLE_STRUCTURES = 8;

    private static final long DISK_CHECK_NANOS = 200_000_000;

    private final Env env;
    private final StateBudget.Share share;
    private final long limitBytes;
    private final Overflow overflow;
    private final long[] sliceBytes;
    private long totalBytes;
    private long diskCheckedAt;
    private volatile boolean closed;

    RangeMemory(Env env, StateBudget budget, int slices) {
        this.env = env;
        this.share = budget.open();
        this.limitBytes = limitBytes(env);
        this.sliceBytes = new long[slices];
        this.diskCheckedAt = env.nanoTime();
        long mostRoom = Math.min(env.mapMemoryBytes(), StateBudget.spillLineOf(limitBytes));
        this.overflow = new Overflow(
                env.disk(),
                work -> env.pool().execute(Pool.Priority.SPARE, work),
                env::nanoTime,
                () -> Math.min(mostRoom, share.roomBytes()) / slices,
                env.config().get(ClusterSetting.WORKER_STRUCTURE_BYTES)
                        / Math.ceilDiv(slices, SLICES_WITH_WHOLE_STRUCTURES),
                env.config().get(ClusterSetting.WORKER_RANGE_DISK_BYTES));
    }

    /** A join that explodes must fail its own run before it takes the worker, and every other run there, with it. */
    static long limitBytes(Env env) {
        return env.config().get(ClusterSetting.WORKER_RANGE_MEMORY_BYTES);
    }

    /** One slice may have all of the range's memory and disk, as it does when one key has all the rows. */
    Limits limitsOf(int slice, Timesheet.Clocks clocks) {
        return new Limits(
                limitBytes,
                bytes -> hold(slice, bytes),
                env.config().get(ClusterSetting.WORKER_JOIN_ROWS),
                overflow,
                VIEW_ROW_BYTES,
                clocks);
    }

    /** Notes what a slice holds now, for the thread that is at work on it. It throws if that work must end. */
    void hold(int slice, long bytes) {
        if (closed) {
            throw new CancellationException("its run was stopped");
        }
        if (Math.abs(bytes - sliceBytes[slice]) >= GRAIN_BYTES) {
            grow(bytes - sliceBytes[slice]);
            sliceBytes[slice] = bytes;
        }
    }

    /** Whether {@link #checkDisk} should be called again. Only the range's loop may ask. */
    boolean isDiskCheckDue() {
        return env.nanoTime() - diskCheckedAt > DISK_CHECK_NANOS;
    }

    /** Throws 54000 if the slices' files together are too big. */
    void checkDisk(long bytes) {
        diskCheckedAt = env.nanoTime();
        overflow.requireWithinLimit(bytes);
    }

    synchronized void setShadow(boolean isShadow) {
        if (!closed) {
            share.setShadow(isShadow);
        }
    }

    boolean isDiskFull() {
        return overflow.isDiskFull();
    }

    /** Gives the memory back to the worker, and ends any work on the slices. */
    synchronized void close() {
        closed = true;
        share.close();
    }

    private synchronized void grow(long bytes) {
        if (closed) {
            return;
        }
        totalBytes += bytes;
        share.hold(totalBytes);
        if (totalBytes > limitBytes) {
            throw Limits.outOfMemory(limitBytes);
        }
    }
}
