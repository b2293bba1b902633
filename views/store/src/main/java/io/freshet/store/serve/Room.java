package io.freshet.store.serve;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.disk.Disk;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Result;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.shard.ForkTable;
import io.freshet.store.shard.Shard;
import io.freshet.store.shard.StoredView;
import io.freshet.store.shard.ViewDirectory;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a leader refuses before it reaches the log, because the voters could not hold it. Shrinking always passes. */
final class Room {
    /** A command is its rows and a little more. */
    private static final long MAX_PIECE_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES - (1 << 20);

    /** While the disks are nearly full, views may grow by this part of the reserve in all, which spares them a neighbour's brief excess. */
    private static final int SPARE_PART = 16;

    /** A fork ends while this many reserves are still free, so that rows which may never commit cost no view its place. */
    private static final int FORK_RESERVES = 2;

    /** A view that is smaller than this is never the one to blame. */
    private static final long SMALL_VIEW_BYTES = 256 << 10;

    private static final String FULL_DISKS = "the view store's disks are nearly full";

    private final ReplicatedGroup<?> group;
    private final Disk disk;
    private final ViewDirectory views;
    private final ForkTable forks;
    private final long forkFreeBytes;
    private final long quotaBytes;
    private final long spareBytes;
    private long grownBytes;

    /** By lease and view, what the earlier pieces of a step have added on full disks. A view's size doesn't have it yet. */
    private final Map<FencingToken, Map<Long, Long>> stagedBytes = new HashMap<>();

    Room(Env env, ReplicatedGroup<?> group, Shard shard) {
        ClusterConfig config = env.config();
        this.disk = env.disk();
        this.group = group;
        this.views = shard.directory();
        this.forks = shard.forks();
        this.forkFreeBytes = FORK_RESERVES * config.get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES);
        this.quotaBytes = config.get(ClusterSetting.STORE_DATA_BYTES);
        this.spareBytes = config.get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) / SPARE_PART;
    }

    /**
     * Why the piece may not be proposed, or null if it may.
     *
     * @param ofRun the ids of all its run's views
     */
    @Nullable
    Result refusal(Command.Apply piece, long[] ofRun) {
        if (ViewDelta.byteSize(piece.deltas()) > MAX_PIECE_BYTES) {
            ViewDelta longest = Collections.max(piece.deltas(), Comparator.comparingLong(ViewDelta::byteSize));
            return new Result.Unfit(longest.view(), "one of its rows or errors is too long for the view store");
        }
        if (!isWithinQuota(piece, ofRun)) {
            return new Result.NoRoom(quotaBytes);
        }
        if (forks.find(piece.token()) != null) {
            return piece.deltas().isEmpty() || (group.hasDiskRoom() && disk.freeBytes() >= forkFreeBytes)
                    ? null
                    : new Result.Unfit(piece.deltas().getFirst().view(), FULL_DISKS);
        }
        if (group.hasDiskRoom()) {
            grownBytes = 0;
            stagedBytes.clear();
            return null;
        }
        return refusalOnFullDisks(piece);
    }

    private boolean isWithinQuota(Command.Apply piece, long[] ofRun) {
        if (!piece.replace() || piece.index() > 0 || piece.count() == 1) {
            return true;
        }
        long replaced = Arrays.stream(ofRun)
                .mapToObj(views::find)
                .filter(Objects::nonNull)
                .mapToLong(StoredView::byteSize)
                .sum();
        long growth = piece.count() * ViewDelta.byteSize(piece.deltas()) - replaced;
        return growth <= 0
                || views.all().stream().mapToLong(StoredView::byteSize).sum() + growth <= quotaBytes;
    }

    private @Nullable Result refusalOnFullDisks(Command.Apply piece) {
        Map<Long, Long> growths = new TreeMap<>();
        piece.deltas().forEach(delta -> growths.merge(delta.view(), growth(delta.rows()), Long::sum));
        if (piece.index() == 0) {
            stagedBytes.remove(piece.token());
        }
        Map<Long, Long> staged = stagedBytes.computeIfAbsent(piece.token(), _ -> new HashMap<>());
        for (Map.Entry<Long, Long> growth : growths.entrySet()) {
            StoredView view = views.find(growth.getKey());
            long expected = growth.getValue() * (piece.replace() ? piece.count() : 1);
            if (view != null
                    && expected > 0
                    && grownBytes + expected > spareBytes
                    && view.byteSize() + staged.getOrDefault(view.id(), 0L) + growth.getValue() > SMALL_VIEW_BYTES) {
                return new Result.Unfit(view.id(), FULL_DISKS);
            }
        }
        growths.forEach((view, bytes) -> staged.merge(view, bytes, Long::sum));
        grownBytes += growths.values().stream().mapToLong(Long::longValue).sum();
        return null;
    }

    private static long growth(RowBatch rows) {
        long bytes = 0;
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            bytes += Long.signum(row.diff()) * (long) row.length();
        }
        return bytes;
    }
}
