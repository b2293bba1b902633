package io.freshet.controller.placement;

import io.freshet.controller.load.HotKey;
import io.freshet.core.Moment;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One build of a group of views on some workers. A run never changes: failover, splitting and regrouping all start
 * another beside it, which catches up and takes the leases.
 *
 * @param group shared by the runs that stand in for each other
 * @param views the ids of the views, which all depend on the same sources
 * @param workers the worker of each key range
 * @param start the moment of the snapshot that it is filled from, restricted to its sources
 * @param tableRows how many rows each table that it reads had when its plan was chosen
 * @param hotKeys the keys whose rows it spreads over its ranges
 * @param primary whether it is meant to hold the leases, rather than to stand by
 * @param replaces the run of its group that stops once this one can take its place, or {@link #NONE}
 * @param resumes the run whose checkpoint at {@code start} takes the place of a snapshot; null if it is filled
 * @param sliceCount for {@link #slices}; null in a run that an earlier release placed
 * @param origin the run whose state it starts from a copy of, if that can be had, in place of the snapshot
 * @param prepares the transaction that it computes ahead as a shadow, until it is placed again without one
 */
public record Run(
        long id,
        long group,
        List<Long> views,
        List<WorkerId> workers,
        Moment start,
        Map<Long, Long> tableRows,
        List<HotKey> hotKeys,
        boolean primary,
        long replaces,
        @Nullable Long resumes,
        @Nullable Integer sliceCount,
        @Nullable Origin origin,
        @Nullable Upcoming prepares) {
    /** A run of one key range, and its worker. */
    public record Origin(long run, String worker) {}

    /** The id of no run. */
    public static final long NONE = 0;

    /** Into how many slices each key range is cut. That many threads of its worker can compute it at once. */
    public int slices() {
        return sliceCount == null ? 1 : sliceCount;
    }

    public List<String> sources() {
        return start.frontier().sources();
    }

    /** A run of the same dataflow that goes on from this one's checkpoint, on later lives of its workers. */
    Run resumedAt(Moment checkpoint, long newId, List<WorkerId> lives) {
        return new Run(
                newId, group, views, lives, checkpoint, tableRows, hotKeys, true, NONE, id, sliceCount, null, null);
    }

    /** A shadow that starts from this run's checkpoint, beside it, and takes its place once it has computed the seal. */
    Run shadowAt(Moment checkpoint, long newId, Upcoming upcoming) {
        return new Run(
                newId,
                group,
                views,
                workers,
                checkpoint,
                tableRows,
                hotKeys,
                primary,
                id,
                id,
                sliceCount,
                null,
                upcoming);
    }

    /** This shadow as an ordinary run. */
    Run sealed() {
        return new Run(
                id,
                group,
                views,
                workers,
                start,
                tableRows,
                hotKeys,
                primary,
                replaces,
                resumes,
                sliceCount,
                null,
                null);
    }

    /** This run with another's dataflow, to start as its copy. Each must have one key range. */
    Run copying(Run other) {
        Origin from = new Origin(other.id, other.workers.getFirst().name());
        return new Run(
                id,
                group,
                other.views,
                workers,
                start,
                other.tableRows,
                other.hotKeys,
                primary,
                replaces,
                null,
                other.sliceCount,
                from,
                null);
    }

    Run withTableRows(Map<Long, Long> rows) {
        return new Run(
                id,
                group,
                views,
                workers,
                start,
                rows,
                hotKeys,
                primary,
                replaces,
                resumes,
                sliceCount,
                origin,
                prepares);
    }

    /** This run as its worker sees it, once it has made its origin's checkpoint at this moment its own. */
    public Run startingAt(Moment checkpoint) {
        return new Run(
                id,
                group,
                views,
                workers,
                checkpoint,
                tableRows,
                hotKeys,
                primary,
                replaces,
                id,
                sliceCount,
                null,
                null);
    }

    /** A smaller run is soon filled again. */
    public boolean takesCheckpoints(ClusterConfig config) {
        long rows = tableRows.values().stream().mapToLong(Long::longValue).sum();
        return config.get(ClusterSetting.WORKER_CHECKPOINT_INTERVAL).isPositive()
                && rows >= config.get(ClusterSetting.WORKER_CHECKPOINT_ROWS);
    }

    public List<String> workerNames() {
        return workers.stream().map(WorkerId::name).toList();
    }
}
