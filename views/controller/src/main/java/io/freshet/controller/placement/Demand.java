package io.freshet.controller.placement;

import io.freshet.controller.load.RunLoad;
import io.freshet.controller.load.ViewLoad;
import java.util.List;

/**
 * What one copy of a group needs, as measured or, before that, as guessed.
 *
 * @param rows the rows of the tables that it reads
 * @param stateLimits its state, as a multiple of what one range may hold
 */
record Demand(long rows, int views, double cores, long stateBytes, double stateLimits) {
    /** Lumen's groups, whose every row changes about once in four minutes, cost about this for each unit of size. */
    private static final double CORES_A_SIZE = 3e-9;

    /** What stays on the heap once the rest has gone to files. */
    private static final long BYTES_A_ROW = 25;
    /** Machines usually have about this much memory for each core, which makes the two comparable. */
    private static final double BYTES_A_CORE = 4L << 30;
    /** What a range costs however little it has to do. */
    private static final double RANGE_CORES = 0.01;

    static Demand guessed(long rows, int views, long rangeLimitBytes) {
        long bytes = BYTES_A_ROW * rows;
        return new Demand(rows, views, CORES_A_SIZE * size(rows, views), bytes, (double) bytes / rangeLimitBytes);
    }

    /** For a new group, some of whose views have been measured in others. */
    static Demand regrouped(long rows, int views, List<ViewLoad> measured, long rangeLimitBytes) {
        Demand guess = guessed(rows, views, rangeLimitBytes);
        double cores = Math.max(
                guess.cores, measured.stream().mapToDouble(ViewLoad::cores).sum());
        long bytes = Math.max(
                guess.stateBytes,
                measured.stream().mapToLong(ViewLoad::stateBytes).sum());
        return new Demand(rows, views, cores, bytes, (double) bytes / rangeLimitBytes);
    }

    static Demand measured(long rows, RunLoad load) {
        double limits = load.ranges().stream()
                .mapToDouble(range ->
                        (double) range.load().stateBytes() / range.load().stateLimitBytes())
                .sum();
        return new Demand(rows, load.views().size(), load.cores(), load.stateBytes(), limits);
    }

    /** What a range adds to its worker, in cores. */
    static double weight(double cores, long stateBytes) {
        return RANGE_CORES + cores + stateBytes / BYTES_A_CORE;
    }

    /** The weight of each range, if there are this many. */
    double weightOver(int ranges) {
        return weight(cores / ranges, stateBytes / ranges);
    }

    Demand times(double factor) {
        return new Demand(
                Math.round(rows * factor),
                views,
                cores * factor,
                Math.round(stateBytes * factor),
                stateLimits * factor);
    }

    /** Views of one group share most of their work, so cost grows much more slowly than their number. */
    private static double size(long rows, int views) {
        return (rows + 1000.0) * Math.sqrt(views);
    }
}
