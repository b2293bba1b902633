package io.freshet.controller.placement;

import io.freshet.controller.load.Capacity;
import io.freshet.core.Check;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.Map;

/**
 * How wide each group's runs should be. Slices cost little while they have little to do, so a run gets as many as its biggest steps
 * could use. Key ranges cost messages in every step, so it gets more than one only if it outgrows a worker.
 */
final class Sizing {
    /** A split aims for these shares of a worker, which leaves room for the load to grow and for catching up. */
    private static final double USUAL_CORES = 0.35;

    private static final double USUAL_STATE = 0.4;
    /** A merge must still suit if the group were this much bigger. */
    private static final double MERGE_MARGIN = 1.7;

    /** A slice takes about a second to fill so many rows, or for a step that changes them all. */
    private static final long SLICE_ROWS = 200_000;

    /** Where only one group has more, nothing else could use the cores in its big steps. */
    private static final long LONE_SLICE_ROWS = 100_000;

    /** Only a steady load gets more. With more, small steps lose more than big ones gain. */
    private static final int MOST_SLICES_FOR_ROWS = 16;

    /** The same where so many big groups share the cores that their slices together keep all busy. */
    private static final int MOST_SLICES_IN_A_CROWD = 8;

    /** A slice for each so much of its usual load lets a run take a burst of eight times that. */
    private static final double SLICE_CORES = 0.125;

    /** Each slice needs room for its rows on their way, and for its own copy of what is broadcast. */
    private static final long SLICE_BYTES = 64 << 20;

    private final long rangeRows;
    private final long leastRanges;
    private final long setSlices;
    private final int mostRanges;
    private final int workerCores;
    private final long sliceRows;
    private final long mostSlicesForRows;
    private final Map<Long, Demand> demands;

    /** Sizes these groups, by id, for workers of so many cores, of which one run can have {@code mostRanges}. */
    Sizing(ClusterConfig config, Map<Long, Demand> demands, int workerCores, int mostRanges) {
        this.rangeRows = config.get(ClusterSetting.PLACEMENT_RANGE_ROWS);
        this.leastRanges = config.get(ClusterSetting.PLACEMENT_MIN_RANGES);
        this.setSlices = config.get(ClusterSetting.PLACEMENT_SLICES);
        this.mostRanges = Math.max(mostRanges, 1);
        this.workerCores = workerCores;
        this.demands = demands;
        long bigGroups = demands.values().stream()
                .filter(demand -> demand.rows() > MOST_SLICES_IN_A_CROWD * SLICE_ROWS)
                .count();
        long machines = workerMachines(config);
        long slicedGroups = demands.values().stream()
                .filter(demand -> demand.rows() > SLICE_ROWS)
                .count();
        this.sliceRows = slicedGroups == 1 ? LONE_SLICE_ROWS : SLICE_ROWS;
        this.mostSlicesForRows = bigGroups * MOST_SLICES_IN_A_CROWD >= machines * workerCores
                ? MOST_SLICES_IN_A_CROWD
                : MOST_SLICES_FOR_ROWS;
    }

    static long workerMachines(ClusterConfig config) {
        return config.nodes().stream()
                .filter(node -> node.role() == Role.WORKER)
                .map(NodeSpec::machine)
                .distinct()
                .count();
    }

    int mostRanges() {
        return mostRanges;
    }

    Demand demand(long group) {
        return Check.notNull(demands.get(group), "the demand of a group");
    }

    /** The key ranges of a new run of the group. */
    int ranges(long group) {
        return rangesFor(demand(group));
    }

    /** The slices of each key range of a new run on these workers. */
    int slices(long group, List<Seat> seats) {
        if (setSlices > 0) {
            return (int) setSlices;
        }
        Capacity each = seats.stream()
                .map(seat -> seat.capacity)
                .reduce(Capacity::least)
                .orElseThrow();
        Demand demand = demand(group).times(1.0 / seats.size());
        long forRows = Math.min(Math.ceilDiv(demand.rows(), sliceRows), mostSlicesForRows);
        long wanted = Math.max(forRows, (long) (demand.cores() / SLICE_CORES));
        return Math.clamp(Math.min(wanted, each.rangeBytes() / SLICE_BYTES), 1, each.cores());
    }

    /** Whether a run with this many ranges needs more of their workers than they have. */
    boolean isStrained(long group, int ranges) {
        Demand demand = demand(group);
        return Math.max(demand.cores() / workerCores, demand.stateLimits()) > Capacity.MOST_SHARE * ranges;
    }

    /** Whether a run with this many ranges is so far short that it is worth building again. */
    boolean isTooNarrow(long group, int ranges) {
        return forRows(demand(group)) >= 2 * ranges || (isStrained(group, ranges) && ranges(group) > ranges);
    }

    /** The same for the slices of a run on these workers. */
    boolean lacksSlices(Run run, List<Seat> seats) {
        int wanted = slices(run.group(), seats);
        boolean areBusy = demand(run.group()).cores() > 2 * SLICE_CORES * seats.size() * run.slices();
        return wanted > (areBusy ? 1 : 2) * run.slices();
    }

    /** Whether a run with this many ranges would do with a third fewer. */
    boolean isTooWide(long group, int ranges) {
        return 3 * rangesFor(demand(group).times(MERGE_MARGIN)) <= 2 * ranges;
    }

    private int rangesFor(Demand demand) {
        long forLoad = Math.max(
                partsFor(demand.cores() / workerCores, USUAL_CORES), partsFor(demand.stateLimits(), USUAL_STATE));
        return Math.clamp(forLoad, forRows(demand), mostRanges);
    }

    /** A range's rows decide how long it takes to rebuild. */
    private int forRows(Demand demand) {
        return Math.clamp(Math.max(Math.ceilDiv(demand.rows() / workerCores, rangeRows), leastRanges), 1, mostRanges);
    }

    /** Into how many parts to cut what needs so many times what one part has. What fits isn't cut. */
    private static long partsFor(double need, double usualShare) {
        return need <= Capacity.MOST_SHARE ? 1 : (long) Math.ceil(need / usualShare);
    }
}
