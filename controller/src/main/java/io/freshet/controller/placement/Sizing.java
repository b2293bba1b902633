package io.freshet.controller.placement;

import io.freshet.core.Check;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * How many key ranges each group should have. Every range costs something in every step, so a group gets no more than
 * its rows, its CPU time and its memory need. Only on a cluster of many workers are the spare ones shared out.
 */
final class Sizing {
    /** A range that is busier or fuller than these is split. */
    private static final double MOST_CORES = 0.6;

    private static final double MOST_STATE = 0.6;
    /** A split aims for these, which leaves room for the load to grow and for catching up. */
    private static final double USUAL_CORES = 0.35;

    private static final double USUAL_STATE = 0.4;
    /** A merge must still suit if the group were this much bigger. */
    private static final double MERGE_MARGIN = 1.25;
    /** With no more workers than this, standbys keep the spare ones busy enough. */
    private static final int FEW_WORKERS = 8;
    /** A wide run's cost is mostly that of having its ranges, so its standby gets only one in this many of them. */
    private static final int STANDBY_NARROWING = 4;

    private final long rangeRows;
    private final long spreadRows;
    private final long leastRanges;
    private final int mostRanges;
    private final boolean spreads;
    private final Map<Long, Demand> demands;
    private final Map<Long, Integer> shares = new HashMap<>();

    /** Sizes these groups, by id, for a cluster of so many workers, of which one run can have {@code mostRanges}. */
    Sizing(ClusterConfig config, Map<Long, Demand> demands, int workers, int mostRanges) {
        this.rangeRows = config.get(ClusterSetting.PLACEMENT_RANGE_ROWS);
        this.spreadRows = config.get(ClusterSetting.PLACEMENT_SPREAD_ROWS);
        this.leastRanges = config.get(ClusterSetting.PLACEMENT_MIN_RANGES);
        this.mostRanges = Math.max(mostRanges, 1);
        this.spreads = workers > FEW_WORKERS;
        this.demands = demands;
        demands.forEach((group, demand) -> shares.put(group, forRows(demand)));
        if (spreads) {
            shareOut(workers
                    - shares.values().stream().mapToInt(Integer::intValue).sum());
        }
    }

    int mostRanges() {
        return mostRanges;
    }

    /** Whether groups get more ranges than they need, to give every worker one. */
    boolean spreads() {
        return spreads;
    }

    Demand demand(long group) {
        return Check.notNull(demands.get(group), "the demand of a group");
    }

    /** The ranges of a new run of the group. */
    int target(long group, boolean primary) {
        return Math.max(share(group, primary), forLoad(demand(group)));
    }

    /** Whether a run with this many ranges is so far short that it is worth building again. */
    boolean isTooNarrow(long group, boolean primary, int ranges) {
        Demand demand = demand(group);
        boolean strained = demand.cores() > MOST_CORES * ranges || demand.stateLimits() > MOST_STATE * ranges;
        return share(group, primary) >= 2 * ranges || (strained && target(group, primary) > ranges);
    }

    /** Whether a run with this many ranges would do with a third fewer. */
    boolean isTooWide(long group, boolean primary, int ranges) {
        Demand grown = demand(group).times(MERGE_MARGIN);
        return 3 * Math.max(share(group, primary), Math.max(forRows(grown), forLoad(grown))) <= 2 * ranges;
    }

    private int share(long group, boolean primary) {
        int share = share(group);
        int narrowed = Math.max(Math.min(share, FEW_WORKERS), Math.ceilDiv(share, STANDBY_NARROWING));
        return primary ? share : Math.max(narrowed, forRows(demand(group)));
    }

    private int share(long group) {
        return shares.getOrDefault(group, 1);
    }

    /** A range's rows decide how long it takes to rebuild. */
    private int forRows(Demand demand) {
        return Math.clamp(Math.max(Math.ceilDiv(demand.rows(), rangeRows), leastRanges), 1, mostRanges);
    }

    private int forLoad(Demand demand) {
        double ranges = Math.max(demand.cores() / USUAL_CORES, demand.stateLimits() / USUAL_STATE);
        return Math.clamp((long) Math.ceil(ranges), 1, mostRanges);
    }

    /** Each spare worker goes to the group whose ranges are biggest. Sizes don't move with the load, so nor do shares. */
    private void shareOut(int spare) {
        PriorityQueue<Long> biggest = new PriorityQueue<>(
                Comparator.comparingDouble((Long group) -> -demand(group).size() / share(group))
                        .thenComparing(Comparator.naturalOrder()));
        biggest.addAll(demands.keySet());
        for (int left = spare; left > 0 && !biggest.isEmpty(); ) {
            long group = biggest.remove();
            if (share(group) < Math.min(mostRanges, demand(group).rows() / spreadRows)) {
                shares.merge(group, 1, Integer::sum);
                biggest.add(group);
                left--;
            }
        }
    }
}
