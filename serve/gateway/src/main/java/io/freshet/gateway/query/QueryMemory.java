package io.freshet.gateway.query;

import io.freshet.dataflow.Limits;
import io.freshet.dataflow.state.Overflow;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.rows.Rows;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.runtime.config.ClusterSetting;

/** The memory and the disk of a query's operators, or of its sort. One thread at a time may use it. */
final class QueryMemory {
    /** A structure that is giving its rows to the next can't move meanwhile, so both may be in memory. */
    private static final long MOST_BYTES = 2 * Rows.MAX_QUERY_BYTES;

    private static final long MOST_ROOM_BYTES = Rows.MAX_QUERY_BYTES / 4 * 3;

    private static final long LEAST_ROOM_BYTES = Rows.MAX_QUERY_BYTES / 16;

    private final Env env;
    private final Job job;
    private long heldBytes;

    QueryMemory(Env env, Job job) {
        this.env = env;
        this.job = job;
    }

    /** Limits under which state spills: at the query's own limit, or sooner if other clients hold most of the memory. */
    Limits spilling() {
        Overflow overflow = new Overflow(
                env.disk(),
                work -> env.pool().execute(Pool.Priority.SPARE, work),
                env::nanoTime,
                () -> Math.clamp(
                        heldBytes + (Claim.SHARED_BYTES / 4 * 3 - Claim.takenBytes()) / 2,
                        LEAST_ROOM_BYTES,
                        MOST_ROOM_BYTES),
                Rows.MAX_QUERY_BYTES,
                env.config().get(ClusterSetting.GATEWAY_QUERY_DISK_BYTES),
                "gateway.query_disk_bytes");
        return new Limits(MOST_BYTES, this::hold, Long.MAX_VALUE, overflow);
    }

    /** Claims this much in place of what was held before. It throws if the job has been cancelled. */
    void hold(long bytes) {
        job.checkpoint();
        job.memory().add(bytes - heldBytes);
        heldBytes = bytes;
    }
}
