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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers that are sick beside most of the others, or have lately been. */
public final class SickWorkers {
    private static final Logger LOG = LoggerFactory.getLogger(SickWorkers.class);
    private static final int MOST_COMPARED = 15;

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

    void review(List<WorkerId> live, Duration now) {
        nowNanos = now.toNanos();
        for (WorkerId worker : live) {
            Chart chart = chart(worker);
            if (!chart.health.isSuspect()) {
                chart.diagnosis.clear();
                continue;
            }
            chart.diagnosis
                    .review(chart.health, peersOf(worker, live), nowNanos)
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

    /** Of many workers it takes some from all over, since neighbours by name may share a machine. */
    private List<Health> peersOf(WorkerId worker, List<WorkerId> live) {
        int stride = Math.ceilDiv(live.size(), MOST_COMPARED);
        return IntStream.iterate(0, place -> place < live.size(), place -> place + stride)
                .mapToObj(live::get)
                .filter(other -> !other.equals(worker))
                .map(other -> chart(other).health)
                .toList();
    }

    private Chart chart(WorkerId worker) {
        return charts.computeIfAbsent(worker.name(), _ -> new Chart());
    }
}
