package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.execute.Workspace;
import io.freshet.source.state.Database;
import java.time.Duration;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Refuses writes before they fill the voters' disks or pass a quota. Deleting is always allowed, so that can be mended. */
final class Capacity {
    private static final long MEASURE_NANOS = Duration.ofMillis(100).toNanos();

    /** If a lighter transaction fills this disk, the disk is at fault, and the next primary will take it. */
    private static final long HEAVY_BYTES = 16 << 20;

    private static final long MAX_SLACK_BYTES = 128 << 20;
    private static final SqlError DISK_FULL = new SqlError(
            SqlState.DISK_FULL,
            "the source's disks are nearly full",
            "Free some space on its voters' machines. Writes then resume by themselves.");

    private final Env env;
    private final Database database;
    private final ToLongFunction<Workspace> bytesBeside;
    private final Proposer proposer;
    private final long maxBytes;

    /** What a heavy transaction must leave free on this disk, whatever the others have. */
    private final long slackBytes;

    private long tableBytes;
    private long measuredNanos;

    /** @param bytesBeside gives the size of the other open transactions' rows */
    Capacity(Env env, Database database, ToLongFunction<Workspace> bytesBeside, Proposer proposer) {
        this.env = env;
        this.database = database;
        this.bytesBeside = bytesBeside;
        this.proposer = proposer;
        this.maxBytes = env.config().get(ClusterSetting.SOURCE_DATA_BYTES);
        this.slackBytes = Math.min(MAX_SLACK_BYTES, env.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) / 2);
        this.measuredNanos = env.nanoTime() - MEASURE_NANOS;
    }

    /** Why the disks have no room for the transaction, or null if they have. A big one asks as it grows, and as it is logged. */
    @Nullable
    SqlError diskRefusalOf(Workspace workspace) {
        // The log keeps the rows that are deleted, so only a few at a time fit on a nearly full disk.
        boolean fits = proposer.hasDiskRoom() || !workspace.hasWrites() || workspace.deletesAFew();
        long logged = workspace.loggedBytes();
        if (fits && logged > HEAVY_BYTES) {
            // What is in memory may spill at any time, and all at once.
            long needed = workspace.deletesAFew() ? logged : Math.min(workspace.byteSize(), env.mapMemoryBytes());
            fits = env.disk().freeBytes() > slackBytes + needed;
        }
        return fits ? null : DISK_FULL;
    }

    /** Expiry frees room in the end, so it may use some of the reserve. But its steps follow each other, and the log keeps their rows. */
    boolean hasRoomForExpiry() {
        return proposer.hasDiskRoom() || env.disk().freeBytes() > slackBytes;
    }

    /** Why the transaction can't go on, or null if there is room for it. */
    @Nullable
    SqlError refusalOf(Workspace workspace) {
        boolean small = workspace.isSmall();
        long addedRows = workspace.addedRows();
        SqlError full = diskRefusalOf(workspace);
        if (full != null) {
            return full;
        }
        if (addedRows < 0 || (small && addedRows == 0) || workspace.restores()) {
            return null;
        }
        if (!small || env.nanoTime() - measuredNanos >= MEASURE_NANOS) {
            measuredNanos = env.nanoTime();
            tableBytes = database.byteSize();
        }
        // While a big transaction commits, the primary has it both in its workspace and staged.
        long needed = small ? workspace.byteSize() : 2 * workspace.byteSize() + bytesBeside.applyAsLong(workspace);
        return tableBytes + needed <= maxBytes
                ? null
                : new SqlError(
                        SqlState.OUT_OF_MEMORY,
                        "the source has no room for this transaction",
                        "Its tables and open transactions may take " + (maxBytes >> 20) + " MB (source.data_bytes).");
    }
}
