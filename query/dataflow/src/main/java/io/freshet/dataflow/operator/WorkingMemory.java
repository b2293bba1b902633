package io.freshet.dataflow.operator;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.batch.Sizes;

/** What an operator holds while it works on one partition. It counts as state, so the limits on that stop it in time. */
public final class WorkingMemory implements AutoCloseable {
    private static final int BYTES_BETWEEN_CHECKPOINTS = Sizes.of(1 << 20, 64);

    /** Keeps each buffer within what an array can hold. */
    private static final long MAX_BYTES = 2L << 30;

    private final Workspace workspace;
    private long held;
    private long accounted;
    private long unchecked;

    public WorkingMemory(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Counts bytes that are added to a buffer, which has room to spare as it grows. */
    public void addToBuffer(long bytes) {
        held += bytes + bytes / 2;
        if (held > MAX_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the rows of one partition that must be computed together take over " + (MAX_BYTES >> 30) + " GB");
        }
        addedToState(bytes);
    }

    /** Passes a checkpoint now and then, while structures that count their own memory are filled. */
    public void addedToState(long bytes) {
        unchecked += bytes;
        if (unchecked >= BYTES_BETWEEN_CHECKPOINTS) {
            unchecked = 0;
            workspace.store().account(held - accounted);
            accounted = held;
            workspace.checkpoint().run();
        }
    }

    /** Gives it all back. It may then be used again. */
    @Override
    public void close() {
        workspace.store().account(-accounted);
        held = 0;
        accounted = 0;
    }
}
