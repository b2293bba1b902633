package io.freshet.controller.placement;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.health.Diagnosis;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.health.Probation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers that are sick beside most of the others, or have lately been. */
public final class SickWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(SickWorkers.class);
    private static final int MOST_COMPARED = 15;

    /** With what it exchanges, a worker that reads so many takes about a tenth of a gigabit link. */
    private static final long LOADED_ROWS_A_SECOND = 100_000;

    private static final class Chart {
        final Diagnosis diagnosis = new Diagnosis();
        final Probation probation = new Probation();
        final Probation disk = new Probation();
        Health health = Health.WELL;
    }

    private final Map<String, Chart> charts = new HashMap<>();
    private long nowNanos;

    public void heard(WorkerId worker, Health health) {
        chart(worker).health = health;
    }

    /** Those that should have no runs. A sick standby is better than none, so there are none unless each copy has a healthy worker. */
    public Set<WorkerId> shunned(List<WorkerId> live, ClusterConfig config, int copies) {
        Set<WorkerId> sick = live.stream().filter(this::contains).collect(Collectors.toSet());
        long healthy = live.stream()
                .filter(worker -> !sick.contains(worker) && config.isActive(worker.name()))
                .limit(copies)
                .count();
        return healthy == copies ? sick : Set.of();
    }

    /** Those whose disks have lately ended a run. They keep the runs that work, and get a new one only if no other can have it. */
    public Set<WorkerId> withBadDisks(List<WorkerId> live) {
        return live.stream().filter(worker -> chart(worker).disk.isOn(nowNanos)).collect(Collectors.toSet());
    }

    void onBadDisk(WorkerId worker, Duration now) {
        chart(worker).disk.begin(now.toNanos());
    }

    boolean isSuspect(WorkerId worker) {
        return chart(worker).health.isSuspect();
    }

    boolean contains(WorkerId worker) {
        return chart(worker).probation.isOn(nowNanos);
    }

    void review(List<WorkerId> live, ToLongFunction<WorkerId> rowsPerSecond, Duration now) {
        nowNanos = now.toNanos();
        for (WorkerId worker : live) {
            Chart chart = chart(worker);
            if (!chart.health.isSuspect()) {
                chart.diagnosis.clear();
                continue;
            }
            chart.diagnosis
                    .review(chart.health, sample(peersOf(worker, live, rowsPerSecond)), nowNanos)
                    .ifPresent(symptom -> {
                        if (!contains(worker)) {
                            LOG.warn(
                                    "Moving work away from {}, because {}, unlike its peers. Check its machine.",
                                    worker.name(),
                                    symptom.describe(chart.health));
                        }
                        chart.probation.begin(nowNanos);
                    });
        }
    }

    /** A full link loses packets, and so would any other that got the work. So a loaded worker is compared only with those that read half as much. */
    private static List<WorkerId> peersOf(
            WorkerId worker, List<WorkerId> live, ToLongFunction<WorkerId> rowsPerSecond) {
        long own = rowsPerSecond.applyAsLong(worker);
        return live.stream()
                .filter(other -> !other.equals(worker))
                .filter(other -> own < LOADED_ROWS_A_SECOND || 2 * rowsPerSecond.applyAsLong(other) >= own)
                .toList();
    }

    /** Of many workers it takes some from all over, since neighbours by name may share a machine. */
    private List<Health> sample(List<WorkerId> peers) {
        int stride = Math.ceilDiv(peers.size(), MOST_COMPARED);
        return IntStream.iterate(0, place -> place < peers.size(), place -> place + stride)
                .mapToObj(peers::get)
                .map(other -> chart(other).health)
                .toList();
    }

    private Chart chart(WorkerId worker) {
        return charts.computeIfAbsent(worker.name(), _ -> new Chart());
    }
}
