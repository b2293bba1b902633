package io.freshet.dataflow.state;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.storage.ScratchFiles;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Where a range's state goes when it outgrows its memory.
 *
 * @param background runs the writing of a file on another thread, or later. The range runs it itself if it can't wait.
 * @param nanoTime the clock by which state is found to be busy
 * @param roomBytes how much of the heap the state may take now
 * @param structureBytes a table, index or tree that takes more than this moves to files even if there is room, and one that
 *     is not busy at an eighth of this
 * @param diskBytes the most that may go to disk; past it, a call fails with SQLSTATE 54000
 * @param setting the one that says so
 */
public record Overflow(
        ScratchFiles scratch,
        Executor background,
        LongSupplier nanoTime,
        LongSupplier roomBytes,
        long structureBytes,
        long diskBytes,
        String setting) {
    public Overflow(
            ScratchFiles scratch,
            Executor background,
            LongSupplier nanoTime,
            LongSupplier roomBytes,
            long structureBytes,
            long diskBytes) {
        this(scratch, background, nanoTime, roomBytes, structureBytes, diskBytes, "worker.range_disk_bytes");
    }

    /** Other nodes may share the disk, and their logs can't wait. */
    private static final long DISK_RESERVE_BYTES = 1L << 30;

    /** If so, state stays in memory as far as that goes. */
    public boolean isDiskFull() {
        return spareDiskBytes() < 0;
    }

    /** Throws 54000 if files of this size are too many. */
    public void requireWithinLimit(long fileBytes) {
        if (fileBytes > diskBytes) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the query needs more than its limit of " + (diskBytes >> 20) + " MB of disk (" + setting + ")");
        }
    }

    long spareDiskBytes() {
        return scratch.freeBytes() - DISK_RESERVE_BYTES;
    }
}
