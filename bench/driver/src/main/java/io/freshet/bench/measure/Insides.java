package io.freshet.bench.measure;

import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What the nodes themselves counted over some time. It explains the client's figures, and is no part of them. */
public final class Insides {
    private final SortedMap<String, Histogram> stages = new TreeMap<>();
    private final SortedMap<String, Long> refusedDeltas = new TreeMap<>();
    private final Map<String, Map<String, Long>> longest = new TreeMap<>();
    private final LongSummaryStatistics workersCpu = new LongSummaryStatistics();
    private int workersWithLeases;

    /**
     * How the work was shared among the workers that answered.
     *
     * @param computingForLeases how many of them computed steps for a lease that they held or shared
     * @param busiestShare the busiest one's part of their CPU time, standby work included
     */
    public record Workers(long count, int computingForLeases, double busiestShare, double busiestToMean) {}

    public void addWorker(long cpuNanos, long leasedSteps) {
        workersCpu.accept(cpuNanos);
        workersWithLeases += leasedSteps > 0 ? 1 : 0;
    }

    public Workers workers() {
        double share = workersCpu.getSum() == 0 ? 0 : (double) workersCpu.getMax() / workersCpu.getSum();
        return new Workers(
                workersCpu.getCount(),
                workersWithLeases,
                Math.round(10_000 * share) / 10_000.0,
                Math.round(100 * share * workersCpu.getCount()) / 100.0);
    }

    public void addDurations(String node, String stage, long nanos, long count) {
        if (count > 0) {
            histogramOf(stage).recordValueWithCount(nanos, count);
            longest.computeIfAbsent(stage, _ -> new TreeMap<>()).merge(node, nanos, Math::max);
        }
    }

    /** Adds the durations that {@link #stages} sums up. */
    public void addStages(Insides later) {
        later.stages.forEach((stage, nanos) -> histogramOf(stage).add(nanos));
    }

    /** In nanoseconds. */
    public Map<String, Map<String, Long>> longestByStageAndNode() {
        return Collections.unmodifiableMap(longest);
    }

    public void addRefusals(String reason, long count) {
        if (count > 0) {
            refusedDeltas.merge(reason, count, Long::sum);
        }
    }

    /** How long each part of the way from commit to subscriber took. */
    public Map<String, Percentiles> stages() {
        SortedMap<String, Percentiles> percentiles = new TreeMap<>();
        stages.forEach((stage, nanos) -> percentiles.put(stage, Percentiles.of(nanos)));
        return percentiles;
    }

    /** How many deltas reached a view store and were refused, by reason. */
    public Map<String, Long> refusedDeltas() {
        return Collections.unmodifiableMap(refusedDeltas);
    }

    private Histogram histogramOf(String stage) {
        return stages.computeIfAbsent(stage, _ -> new Histogram(Percentiles.DIGITS));
    }
}
