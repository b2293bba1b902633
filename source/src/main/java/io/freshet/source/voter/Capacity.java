package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.execute.Workspace;
import io.freshet.source.state.Database;
import io.freshet.storage.Storage;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Refuses writes before they fill the voters' disks or pass a quota. Deleting is always allowed, so that can be mended. */
final class Capacity {
    private static final long MEASURE_NANOS = Duration.ofMillis(100).toNanos();

    /** An open transaction of this size is not worth measuring for. */
    private static final long LIGHT_BYTES = 32 << 10;

    private final Env env;
    private final Database database;
    private final KeptWorkspaces kept;
    private final Proposer proposer;
    private final long maxBytes;
    private final Storage storage;
    private long tableBytes;
    private long keptBytes;
    private long measuredNanos;

    Capacity(Env env, Database database, KeptWorkspaces kept, Proposer proposer, Storage storage) {
        this.storage = storage;
        this.env = env;
        this.database = database;
        this.kept = kept;
        this.proposer = proposer;
        this.maxBytes = env.config().get(ClusterSetting.SOURCE_DATA_BYTES);
        this.measuredNanos = env.nanoTime() - MEASURE_NANOS;
    }

    /** Why the transaction can't go on, or null if there is room for it. */
    @Nullable
    SqlError refusalOf(Workspace workspace, boolean commits) {
        boolean small = workspace.isSmall();
        long addedRows = workspace.addedRows();
        // The log keeps the rows that are deleted, so only a few at a time fit on a full disk.
        if (!proposer.hasDiskRoom() && workspace.hasWrites() && !(small && addedRows < 0)) {
            return new SqlError(
                    SqlState.DISK_FULL,
                    "the source's disks are nearly full",
                    "Free some space on its voters' machines. Writes then resume by themselves.");
        }
        if (addedRows < 0 || (small && addedRows == 0)) {
            return null;
        }
        boolean stays = !commits && workspace.byteSize() > LIGHT_BYTES;
        if (!small || stays || env.nanoTime() - measuredNanos >= MEASURE_NANOS) {
            measuredNanos = env.nanoTime();
            tableBytes = database.byteSize();
            keptBytes = kept.byteSize();
        }
        if (stays && storage.isClogged()) {
            return new SqlError(
                    SqlState.OUT_OF_MEMORY,
                    "the source has no room for another open transaction of this size",
                    "Too many are open. Try again when some have ended.");
        }
        // While a big transaction commits, the primary has it both in its workspace and staged.
        long needed = small ? workspace.byteSize() : 2 * workspace.byteSize() + keptBytes;
        return tableBytes + needed <= maxBytes
                ? null
                : new SqlError(
                        SqlState.OUT_OF_MEMORY,
                        "the source has no room for this transaction",
                        "Its tables and open transactions may take " + (maxBytes >> 20) + " MB (source.data_bytes).");
    }
}
