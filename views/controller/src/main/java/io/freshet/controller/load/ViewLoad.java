package io.freshet.controller.load;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One view's part of what its run costs. A standby needs as much state again.
 *
 * @param costliest the operator that takes most of its cores, in the range where it takes most
 * @param fillPercent how much of its tables the run has read, while no run of the view has caught up
 */
public record ViewLoad(
        double cores,
        long stateBytes,
        long diskBytes,
        @Nullable String costliest,
        RunLoad run,
        @Nullable Integer fillPercent) {
    /** By view, from the run that holds its lease or else is furthest along. An evicted view is in its newest group. */
    public static Map<Long, ViewLoad> byView(List<RunLoad> runs) {
        Map<Long, ViewLoad> loads = new HashMap<>();
        Comparator<RunLoad> speaksBetter = Comparator.comparing(RunLoad::leased)
                .thenComparing(RunLoad::ready)
                .thenComparingInt(RunLoad::fillPercent)
                .thenComparingLong(RunLoad::group);
        for (RunLoad run : runs.stream().sorted(speaksBetter).toList()) {
            List<RangeLoad> reporting = run.ranges().stream()
                    .map(RunLoad.Range::load)
                    .filter(range -> range.shares().state().length > 0)
                    .toList();
            double cores = run.cores()
                    / Math.max(reporting.stream().mapToDouble(RangeLoad::cores).sum(), Double.MIN_NORMAL);
            double bytes = run.stateBytes()
                    / Math.max(
                            reporting.stream()
                                    .mapToDouble(RangeLoad::stateBytes)
                                    .sum(),
                            1);
            for (int place = 0; place < run.views().size(); place++) {
                double ownCores = 0;
                double ownBytes = 0;
                double onDisk = 0;
                double mostCores = 0;
                String costliest = null;
                for (RangeLoad range : reporting) {
                    double here = range.cores() * range.shares().workOf(place) * cores;
                    if (here > mostCores) {
                        mostCores = here;
                        costliest = range.shares().costliestOf(place);
                    }
                    ownCores += here;
                    ownBytes += range.stateBytes() * range.shares().stateOf(place) * bytes;
                    onDisk += range.diskBytes() * range.shares().stateOf(place) * bytes;
                }
                loads.put(
                        run.views().get(place),
                        new ViewLoad(
                                ownCores,
                                Math.round(ownBytes),
                                Math.round(onDisk),
                                costliest,
                                run,
                                run.ready() ? null : run.fillPercent()));
            }
        }
        return loads;
    }
}
