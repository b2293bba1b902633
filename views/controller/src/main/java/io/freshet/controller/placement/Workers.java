package io.freshet.controller.placement;

import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.placement.RangeReport.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has heard from the workers. Silence is counted in the leader's own {@link #tick}s, so that a pause of
 * the leader isn't blamed on them.
 */
public final class Workers {
    /** How long a closed link may stay closed. A live worker reconnects well within it. */
    private static final Duration RECONNECT = Duration.ofMillis(300);
    /** How long a new leader waits for one more of the workers that it has yet to hear from. */
    private static final Duration ROLL_CALL = Duration.ofSeconds(3);
    /** Hundreds of workers take a while to start, and the first few couldn't hold all the work. */
    private static final Duration LONGEST_ROLL_CALL = Duration.ofMinutes(1);

    private static final class Worker {
        final WorkerId id;
        final Map<Long, RangeReport> ranges = new HashMap<>();
        final Map<Long, RangeLoad> loads = new HashMap<>();
        Duration silentAt = Duration.ZERO;
        boolean connected = true;
        Capacity capacity = Capacity.UNKNOWN;

        Worker(WorkerId id) {
            this.id = id;
        }
    }

    private final Map<String, Worker> byName = new TreeMap<>();
    private final SickWorkers sick = new SickWorkers();
    private final int expected;
    private final Duration patience;
    private final Duration grace;
    private Duration lastNewcomerAt = Duration.ZERO;
    private Duration now = Duration.ZERO;
    private boolean hasNews;

    /** Expects so many workers, and gives each up after it has been silent for {@code patience}. Every wait is longer by {@code grace}. */
    public Workers(int expected, Duration patience, Duration grace) {
        this.grace = grace;
        this.expected = expected;
        this.patience = patience.plus(grace);
    }

    public void tick(Duration elapsed) {
        now = now.plus(elapsed);
    }

    public SickWorkers sick() {
        return sick;
    }

    /** Compares the live workers' health. */
    public void diagnose() {
        sick.review(live(), this::rowsPerSecond, now);
    }

    /** Files a report. A range whose load isn't given keeps the last. */
    public void heard(WorkerId id, Capacity capacity, Collection<RangeReport> reports, Map<Long, RangeLoad> loads) {
        if (!allCalled() && !byName.containsKey(id.name())) {
            lastNewcomerAt = now;
        }
        Worker worker = byName.compute(id.name(), (_, old) -> old != null && old.id.equals(id) ? old : new Worker(id));
        hasNews |= !worker.connected
                || !isLive(worker)
                || reports.size() != worker.ranges.size()
                || !reports.stream().allMatch(report -> report.equals(worker.ranges.get(report.run())));
        if (reports.stream().anyMatch(report -> RangeReport.blamesDisk(report.waitingFor()))) {
            sick.onBadDisk(id, now);
        }
        worker.silentAt = now.plus(patience);
        worker.connected = true;
        worker.capacity = capacity;
        worker.ranges.clear();
        reports.forEach(report -> worker.ranges.put(report.run(), report));
        worker.loads.putAll(loads);
        worker.loads.keySet().retainAll(worker.ranges.keySet());
    }

    public void disconnected(WorkerId id) {
        Worker worker = byName.get(id.name());
        if (worker != null && worker.id.equals(id)) {
            worker.connected = false;
            hasNews = true;
            worker.silentAt =
                    Collections.min(List.of(worker.silentAt, now.plus(RECONNECT).plus(grace)));
        }
    }

    /** Whether any worker has come, gone or reported a change since the last call, or one of these runs' is silent or unwell. */
    public boolean takeNews(List<Run> runs) {
        boolean had = hasNews;
        hasNews = false;
        return had
                || runs.stream().flatMap(run -> run.workers().stream()).anyMatch(id -> {
                    Worker worker = byName.get(id.name());
                    return worker == null || !isLive(worker) || sick.isSuspect(id);
                });
    }

    /** Whether enough is known to place work: everyone has reported, or has had the time to. */
    public boolean allCalled() {
        return byName.size() >= expected
                || now.minus(lastNewcomerAt).compareTo(ROLL_CALL.plus(grace)) >= 0
                || now.compareTo(LONGEST_ROLL_CALL) >= 0;
    }

    /** The workers that can be given work, in order of name. */
    public List<WorkerId> live() {
        return byName.values().stream()
                .filter(worker -> worker.connected && isLive(worker))
                .map(worker -> worker.id)
                .toList();
    }

    public Capacity capacity(WorkerId id) {
        Worker worker = byName.get(id.name());
        return worker == null ? Capacity.UNKNOWN : worker.capacity;
    }

    public RunHealth health(Run run) {
        Phase phase = Phase.FILLING;
        boolean leased = false;
        boolean failed = false;
        String silent = null;
        String waitingFor = null;
        String peer = null;
        for (WorkerId id : run.workers()) {
            Worker worker = byName.get(id.name());
            if (worker == null ? allCalled() : !isLive(worker)) {
                silent = id.name();
            }
            failed |= worker != null && !worker.id.equals(id);
            RangeReport report = report(worker, run);
            if (report != null) {
                if (report.phase() == Phase.BROKEN) {
                    return new RunHealth(Phase.BROKEN, false, false, null, report.waitingFor());
                }
                failed |= report.phase() == Phase.FAILED;
                waitingFor = waitingFor == null || RangeReport.blamesDisk(report.waitingFor())
                        ? report.waitingFor()
                        : waitingFor;
                peer = peer == null ? report.awaitedPeer() : peer;
                if (id.equals(run.workers().getFirst())) {
                    phase = report.phase();
                    leased = report.leased();
                }
            }
        }
        if (waitingFor == null && peer != null) {
            waitingFor = "rows from " + peer;
        }
        return new RunHealth(
                failed ? Phase.FAILED : phase,
                leased && !failed,
                run.workers().stream().anyMatch(sick::contains),
                silent,
                waitingFor);
    }

    /** Whether the run's state has rows that may never commit, as far as is known. Such a run is in no {@link Group}. */
    boolean isShadow(Run run) {
        return run.prepares() != null && !(readiness(run).getFirst() instanceof Readiness.Sealed);
    }

    /** What each range of the run last said of a big transaction. */
    List<@Nullable Readiness> readiness(Run run) {
        List<@Nullable Readiness> ranges = new ArrayList<>();
        for (WorkerId id : run.workers()) {
            RangeReport report = report(byName.get(id.name()), run);
            ranges.add(report == null ? null : report.readiness());
        }
        return ranges;
    }

    @Nullable
    Foreseen foreseen(Run run) {
        RangeReport lead = report(byName.get(run.workers().getFirst().name()), run);
        return lead == null ? null : lead.foreseen();
    }

    /** The views that the run has given up. */
    List<Long> dropped(Run run) {
        RangeReport lead = report(byName.get(run.workers().getFirst().name()), run);
        return lead == null ? List.of() : lead.dropped();
    }

    /** What each range of the run last said that it costs. */
    public RunLoad load(Run run, RunHealth health) {
        List<RunLoad.Range> ranges = new ArrayList<>();
        for (WorkerId id : run.workers()) {
            Worker worker = byName.get(id.name());
            ranges.add(new RunLoad.Range(
                    id.name(),
                    worker == null ? RangeLoad.UNKNOWN : worker.loads.getOrDefault(run.id(), RangeLoad.UNKNOWN)));
        }
        return new RunLoad(
                run.id(),
                run.group(),
                run.views(),
                health.isSound() && health.leased(),
                health.isReady(),
                run.tableRows(),
                ranges);
    }

    private long rowsPerSecond(WorkerId id) {
        Worker worker = byName.get(id.name());
        return worker == null
                ? 0
                : worker.loads.values().stream()
                        .mapToLong(RangeLoad::rowsPerSecond)
                        .sum();
    }

    private static @Nullable RangeReport report(@Nullable Worker worker, Run run) {
        return worker == null ? null : worker.ranges.get(run.id());
    }

    private boolean isLive(Worker worker) {
        return now.compareTo(worker.silentAt) < 0;
    }
}
