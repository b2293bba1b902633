package io.freshet.worker;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.controller.placement.Run;
import io.freshet.controller.protocol.Cadence;
import io.freshet.controller.protocol.Work;
import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.TableInput;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.plan.OperatorProfile;
import io.freshet.runtime.Env;
import io.freshet.source.SourceChanges;
import io.freshet.worker.checkpoint.Borrower;
import io.freshet.worker.checkpoint.Checkpoints;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of one key range, on a loop of its own. The worker's main loop starts, steers and stops it. */
final class RangeTask implements Refresh.Ending {
    private static final Logger LOG = LoggerFactory.getLogger(RangeTask.class);

    private final Env loop;
    private final SourceChanges logs;
    private final Runnable onChange;
    private final KeyRange range;
    private final RangeMemory memory;
    private final Checkpoints saved;
    private final long startedNanos;
    private volatile RangeReport report;
    private volatile RangeLoad load = RangeLoad.UNKNOWN;
    private volatile long computed;
    private volatile @Nullable OperatorMeter operators;
    private volatile boolean stopping;

    /** A copy learns its start only when it has its checkpoint. */
    private Run run;

    private @Nullable Borrower borrower;
    private @Nullable Refresh refresh;
    private Work.@Nullable Standing standing;

    /** {@code onChange} is called on the worker's loop when the {@link #report} is another. */
    RangeTask(
            Env worker,
            SourceChanges logs,
            StateBudget budget,
            Checkpoints saved,
            Work.Build build,
            int index,
            Runnable onChange) {
        this.logs = logs;
        this.onChange = () -> worker.execute(onChange);
        this.memory = new RangeMemory(worker, budget, build.run().slices());
        this.saved = saved;
        this.startedNanos = worker.nanoTime();
        this.run = build.run();
        this.range = new KeyRange(index, run.workers().size());
        this.report = RangeReport.of(run.id(), Phase.FILLING, null);
        this.loop = worker.fork("group-" + run.group() + "-range-" + index);
        loop.execute(() -> begin(build));
    }

    RangeReport report() {
        return report;
    }

    RangeLoad load() {
        return load;
    }

    /** The operators that work for a view, as last measured. Any thread may ask. */
    List<OperatorProfile> profile(long view) {
        OperatorMeter meter = operators;
        return meter == null ? List.of() : meter.profile(view);
    }

    /** The seq of the last moment that the range has computed. */
    long computed() {
        return computed;
    }

    void setStanding(Work.Standing next) {
        loop.execute(() -> {
            standing = next;
            if (refresh != null) {
                refresh.setStanding(next);
            }
        });
    }

    void stop() {
        stopping = true;
        memory.close();
        loop.execute(() -> {
            closeRefresh();
            loop.close();
        });
    }

    /** A copy that can't be had costs only time: the run is then filled like any other. */
    private void begin(Work.Build build) {
        Run.Origin origin = run.origin();
        if (origin == null) {
            start(build);
            return;
        }
        borrower = new Borrower(
                loop, saved, run, origin, copy -> start(new Work.Build(copy, build.definitions())), reason -> {
                    LOG.info("Run {} is filled in place of a copy of run {}: {}", run.id(), origin.run(), reason);
                    start(build);
                });
    }

    private void start(Work.Build build) {
        run = build.run();
        try {
            start(new RangeCheckpoints(loop, saved, build));
        } catch (RangeCheckpoints.Unusable e) {
            lostCheckpoint(e);
        }
    }

    private void start(RangeCheckpoints checkpoints) {
        List<ViewDef> definitions = checkpoints.definitions();
        Set<Long> wanted = new HashSet<>(run.views());
        List<ViewDef> views =
                definitions.stream().filter(view -> wanted.contains(view.id())).toList();
        if (views.size() < wanted.size()) {
            // Another range may have been sent that view, and would then compile a different dataflow.
            failed("one of its views was dropped before it started");
            return;
        }
        Dataflow dataflow;
        try {
            dataflow = Dataflow.compile(views, definitions, range.count() * run.slices(), hints());
            requireSourcesOf(dataflow);
        } catch (RuntimeException | StackOverflowError e) {
            broken(e);
            return;
        }
        refresh = new Refresh(loop, logs, run, range, views, dataflow, checkpoints, memory, this);
        operators = refresh.operators();
        refresh.start();
        if (refresh != null && standing != null) {
            refresh.setStanding(standing);
        }
        loop.every(Cadence.of(loop.config()).look(range.index()), this::takeStock);
        loop.every(Work.LOAD_PERIOD, this::measure);
    }

    /** An earlier release could give a view the wrong sources. That must stop only the view, until it has been planned again. */
    private void requireSourcesOf(Dataflow dataflow) {
        for (TableInput input : dataflow.inputs()) {
            String source = input.table().source();
            Check.that(run.sources().contains(source), "it reads %s, and was given only %s", source, run.sources());
        }
    }

    private Hints hints() {
        return new Hints(
                run.tableRows(),
                run.hotKeys().stream()
                        .map(key -> new Hints.HotValue(key.table(), key.column(), key.value()))
                        .toList());
    }

    private void measure() {
        load = refresh == null ? RangeLoad.UNKNOWN : refresh.measure();
    }

    private void takeStock() {
        Refresh current = refresh;
        if (current != null) {
            computed = current.computed();
            setReport(current.report());
            String lost = current.rebuildReason();
            if (lost != null && current.isShadow()) {
                gaveUp(lost);
            } else if (lost != null && current.isTooBig()) {
                broken(new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, lost));
            } else if (lost != null) {
                failed(lost);
            }
        }
    }

    @Override
    public void failed(String reason) {
        LOG.warn(
                "Range {} of run {} stops, because {}. The controller will rebuild it.",
                range.index(),
                run.id(),
                reason);
        end(Phase.FAILED, "a rebuild, because " + reason);
    }

    @Override
    public void gaveUp(String reason) {
        if (!stopping) {
            LOG.info("Range {} of run {} gives up {}, because {}", range.index(), run.id(), run.prepares(), reason);
        }
        end(Phase.FAILED, reason);
    }

    @Override
    public void hasNews() {
        takeStock();
    }

    @Override
    public void lostCheckpoint(RangeCheckpoints.Unusable cause) {
        if (!stopping) {
            failed(String.valueOf(cause.getMessage()));
            RangeCheckpoints.checkpointOf(run).ifPresent(saved::discard);
        }
    }

    @Override
    public void broken(Throwable cause) {
        if (stopping) {
            closeRefresh();
            return;
        }
        // Any other message could quote a value, and every reader of the group's views is shown the reason.
        boolean isLimit = cause instanceof SqlException limit
                && (limit.state() == SqlState.PROGRAM_LIMIT_EXCEEDED || limit.state() == SqlState.OUT_OF_MEMORY);
        if (isLimit) {
            LOG.warn(
                    "Range {} of run {} stops, because {}. freshet.views names the view.",
                    range.index(),
                    run.id(),
                    cause.getMessage());
        } else {
            LOG.error(
                    "Range {} of run {} can't be computed. Please report this as a bug.",
                    range.index(),
                    run.id(),
                    cause);
        }
        end(
                Phase.BROKEN,
                "a change to the view or its data, because "
                        + (isLimit ? cause.getMessage() : "of a bug, which its worker has logged"));
    }

    private void end(Phase phase, String waitingFor) {
        closeRefresh();
        setReport(RangeReport.of(run.id(), phase, waitingFor));
    }

    private void setReport(RangeReport next) {
        if (next.phase() != report.phase() && !next.phase().hasStopped()) {
            LOG.info(
                    "Range {} of run {} of group {} is {} after {} ms",
                    range.index(),
                    run.id(),
                    run.group(),
                    next.phase(),
                    (loop.nanoTime() - startedNanos) / 1_000_000);
        }
        if (!next.equals(report)) {
            report = next;
            onChange.run();
        }
    }

    private void closeRefresh() {
        memory.close();
        if (borrower != null) {
            borrower.close();
        }
        if (refresh != null) {
            refresh.close();
            refresh = null;
            operators = null;
        }
    }
}
