package io.freshet.mirror.runs;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.disk.DiskException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where new runs go.
 *
 * @param mostHeapBytes for a run's rows and indexes together. Those that may not fit go to files.
 */
public record Space(Env env, long mostHeapBytes) {
    /** What any work fails with that can't write its file. */
    public static final SqlError NO_ROOM = new SqlError(
            SqlState.DISK_FULL, "the gateway's disk is full or failing, and the view's rows don't fit in its memory");

    private static final Logger LOG = LoggerFactory.getLogger(Space.class);

    /** Well within what an array can hold. */
    private static final long MOST_ARRAY_BYTES = 1L << 30;

    Blocks.Writer writer(long expectedBytes) {
        return expectedBytes <= Math.min(mostHeapBytes, MOST_ARRAY_BYTES)
                ? HeapBlocks.writer((int) expectedBytes)
                : newFile();
    }

    /** How much may be sorted at a time. */
    public long sortedBytes() {
        return Math.clamp(mostHeapBytes / 4, 64 << 10, 4 << 20);
    }

    /** What is left of it, where several runs share the heap. */
    public Space less(long heapBytes) {
        return new Space(env, Math.max(0, mostHeapBytes - heapBytes));
    }

    BlockFile newFile() {
        try {
            return new BlockFile(env.disk().newFile(), this::stopNode);
        } catch (DiskException e) {
            throw refusal(e);
        }
    }

    static SqlException refusal(DiskException cause) {
        warnOf(cause);
        return NO_ROOM.toException();
    }

    public static void warnOf(DiskException cause) {
        LOG.warn("A view's rows don't fit in memory, and {}. Make room on this gateway's disk.", cause.getMessage());
    }

    /** The reader may catch the exception, but the rows are no better for that. A node that starts again fetches them anew. */
    private void stopNode(DiskException damage) {
        env.execute(() -> {
            throw damage;
        });
    }
}
