package io.freshet.controller.load;

import io.freshet.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one key range cost in the last second or so.
 *
 * @param cores the CPU time of its loop and its slices, for each second, smoothed over a few
 * @param dataflowCores the part of that which its slices took, without reading or publishing
 * @param busiestSliceCores the most that one of them took
 * @param rowsPerSecond the rows that it read from replicas, where an update counts as two
 * @param diskBytes the state that it has in files, beside that in memory
 * @param stateLimitBytes the state at which it would be stopped
 * @param stepMicros the median time of a step, once every range had its input
 * @param isSteady whether it was filled and had caught up for all of that time
 * @param filledRows the rows of its snapshot that it has read
 * @param half if it has outgrown its worker, views that would take about half of its cost to another group. There may be none.
 * @param isCatchingUp true if it speaks for a run that publishes, is seconds behind its replicas, and is not falling further behind; else null
 * @param stolenShare how much of the CPU time that its machine asks for goes to other guests of the same host
 */
public record RangeLoad(
        double cores,
        double dataflowCores,
        double busiestSliceCores,
        long rowsPerSecond,
        long stateBytes,
        long diskBytes,
        long stateLimitBytes,
        long stepMicros,
        List<HotKey> hotKeys,
        boolean isSteady,
        long filledRows,
        ViewShares shares,
        List<Long> half,
        @Since(8) @Nullable Boolean isCatchingUp,
        @Since(8) @Nullable Double stolenShare) {
    /** That of a range which has yet to report. */
    public static final RangeLoad UNKNOWN = new RangeLoad(
            0, 0, 0, 0, 0, 0, Long.MAX_VALUE, 0, List.of(), false, 0, ViewShares.NONE, List.of(), null, null);
}
