package io.freshet.runtime.admin;

import io.freshet.runtime.Stage;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.roll.Vitals;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * What a node has counted since its process started.
 *
 * @param stages for each {@link Stage} that it times, how many durations fell in each bucket
 * @param refusedDeltas for each reason, how many deltas it refused as a view store's leader
 * @param cpuNanos the CPU time of its whole process
 * @param leasedSteps the steps that it computed, as a worker, for a lease that it held or shared
 */
public record Readings(
        NodeSpec node,
        long pid,
        Map<String, long[]> stages,
        Map<String, Long> refusedDeltas,
        long cpuNanos,
        long leasedSteps) {
    /** From 20 microseconds to over 4 minutes, each bucket 15% wider than the last. */
    private static final int BUCKETS = 120;

    /** A worker's counter of the steps that it computed for a lease that it holds or shares. */
    public static final String LEASED_STEPS = "freshet.worker.leased.steps";

    private static final String REFUSED_DELTAS = "freshet.store.refused.deltas";

    /** What the same process had counted when it started. */
    public Readings atStart() {
        return new Readings(node, pid, Map.of(), Map.of(), 0, 0);
    }

    /** The longest duration in a bucket. */
    public static long limitNanos(int bucket) {
        return Math.round(20_000 * Math.pow(1.15, bucket));
    }

    /** A registry that keeps only what {@link #of} and {@link #values} read, and never forgets it. */
    static MeterRegistry newRegistry() {
        MeterRegistry registry = new SimpleMeterRegistry();
        registry.config()
                .meterFilter(MeterFilter.denyUnless(id -> id.getName().equals(Stage.METER)
                        || id.getType() == Meter.Type.GAUGE
                        || id.getType() == Meter.Type.COUNTER))
                .meterFilter(new MeterFilter() {
                    @Override
                    public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig usual) {
                        return DistributionStatisticConfig.builder()
                                .serviceLevelObjectives(IntStream.range(0, BUCKETS)
                                        .mapToDouble(Readings::limitNanos)
                                        .toArray())
                                .expiry(Duration.ofDays(36_500))
                                .bufferLength(1)
                                .build()
                                .merge(usual);
                    }
                });
        return registry;
    }

    /** The present value of each gauge and counter. A timer gives its total and its count, without its buckets. */
    static List<Vitals.Meter> values(MeterRegistry registry) {
        List<Vitals.Meter> values = new ArrayList<>();
        registry.forEachMeter(meter -> {
            Meter.Id id = meter.getId();
            if (meter instanceof Timer timer) {
                values.add(value(id, ".busy.seconds", timer.totalTime(TimeUnit.SECONDS)));
                values.add(value(id, ".runs", (double) timer.count()));
            } else if (id.syntheticAssociation() == null) {
                values.add(value(id, "", meter.measure().iterator().next().getValue()));
            }
        });
        return values;
    }

    private static Vitals.Meter value(Meter.Id id, String suffix, double value) {
        Map<String, String> tags = new TreeMap<>();
        id.getTags().forEach(tag -> tags.put(tag.getKey(), tag.getValue()));
        String unit = id.getType() == Meter.Type.TIMER
                        || id.getBaseUnit() == null
                        || id.getName().endsWith(id.getBaseUnit())
                ? ""
                : "." + id.getBaseUnit();
        return new Vitals.Meter(
                id.getName() + unit + suffix,
                Objects.requireNonNullElse(id.getDescription(), id.getName()),
                id.getType() != Meter.Type.GAUGE,
                tags,
                value);
    }

    static Readings of(NodeSpec node, MeterRegistry registry) {
        Map<String, long[]> stages = new TreeMap<>();
        for (Timer timer : registry.find(Stage.METER).timers()) {
            CountAtBucket[] cumulative = timer.takeSnapshot().histogramCounts();
            stages.put(
                    Objects.requireNonNull(timer.getId().getTag("stage")),
                    IntStream.range(0, BUCKETS)
                            .mapToLong(i -> (long) (cumulative[i].count() - (i == 0 ? 0 : cumulative[i - 1].count())))
                            .toArray());
        }
        Map<String, Long> refused = new TreeMap<>();
        for (Counter counter : registry.find(REFUSED_DELTAS).counters()) {
            refused.put(Objects.requireNonNull(counter.getId().getTag("reason")), (long) counter.count());
        }
        ProcessHandle process = ProcessHandle.current();
        long cpuNanos = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
        long leasedSteps = (long) registry.find(LEASED_STEPS).counters().stream()
                .mapToDouble(Counter::count)
                .sum();
        return new Readings(node, process.pid(), stages, refused, cpuNanos, leasedSteps);
    }
}
