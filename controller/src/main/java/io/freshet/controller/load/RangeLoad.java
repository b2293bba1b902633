package io.freshet.controller.load;

import java.util.List;

/**
 * What one key range cost in the last second or so.
 *
 * @param cores the CPU time of its thread, for each second, smoothed over a few
 * @param dataflowCores the part of that which its operators took, without exchanging or publishing
 * @param rowsPerSecond the rows that it read from replicas, where an update counts as two
 * @param stateLimitBytes the state at which it would be stopped
 * @param stepMicros the median time of a step, once every range had its input
 * @param isSteady whether it was filled and had caught up for all of that time
 * @param filledRows the rows of its snapshot that it has read
 */
public record RangeLoad(
        double cores,
        double dataflowCores,
        long rowsPerSecond,
        long stateBytes,
        long stateLimitBytes,
        long stepMicros,
        List<HotKey> hotKeys,
        boolean isSteady,
        long filledRows,
        ViewShares shares) {
    /** That of a range which has yet to report. */
    public static final RangeLoad UNKNOWN =
            new RangeLoad(0, 0, 0, 0, Long.MAX_VALUE, 0, List.of(), false, 0, ViewShares.NONE);
}
