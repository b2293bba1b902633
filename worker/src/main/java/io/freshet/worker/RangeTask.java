package io.freshet.worker;

import io.freshet.controller.placement.RangeReport;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.controller.placement.Run;
import io.freshet.controller.protocol.Work;
import io.freshet.core.KeyRange;
import io.freshet.dataflow.Dataflow;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life of one key range, on a loop of its own. Its methods are called from the worker's main loop. */
final class RangeTask {
    private static final Logger LOG = LoggerFactory.getLogger(RangeTask.class);

    private final Env loop;
    private final Run run;
    private final KeyRange range;
    private volatile RangeReport report;
    private volatile long computed;
    private @Nullable Refresh refresh;

    RangeTask(Env worker, Work.Build build, int index) {
        this.run = build.run();
        this.range = new KeyRange(index, run.workers().size());
        this.report = new RangeReport(run.id(), Phase.FILLING, false, null, null);
        this.loop = worker.fork("group-" + run.group() + "-range-" + index);
        loop.execute(() -> start(build.definitions()));
    }

    RangeReport report() {
        return report;
    }

    /** The seq of the last moment that the range has computed. */
    long computed() {
        return computed;
    }

    void setStanding(Work.Standing standing) {
        loop.execute(() -> {
            if (refresh != null) {
                refresh.setStanding(standing);
            }
        });
    }

    void stop() {
        loop.execute(() -> {
            closeRefresh();
            loop.close();
        });
    }

    private void start(List<ViewDef> definitions) {
        Set<Long> wanted = new HashSet<>(run.views());
        List<ViewDef> views =
                definitions.stream().filter(view -> wanted.contains(view.id())).toList();
        if (views.size() < wanted.size()) {
            // Another range may have been sent that view, and would then compile a different dataflow.
            fail("one of its views was dropped before it started");
            return;
        }
        Dataflow dataflow;
        try {
            dataflow = Dataflow.compile(views, definitions, range.count(), run.tableRows());
        } catch (RuntimeException e) {
            LOG.error("Run {} can't be compiled", run.id(), e);
            fail("its views can't be compiled: " + e.getMessage());
            return;
        }
        refresh = new Refresh(loop, run, range, views, dataflow, this::fail);
        loop.every(Work.REPORT_PERIOD, this::takeStock);
    }

    private void takeStock() {
        Refresh current = refresh;
        if (current != null) {
            computed = current.computed();
            report = current.report();
            String lost = current.rebuildReason();
            if (lost != null) {
                fail(lost);
            }
        }
    }

    private void fail(String reason) {
        LOG.warn("Range {} of run {} stops, because {}", range.index(), run.id(), reason);
        closeRefresh();
        report = new RangeReport(run.id(), Phase.FAILED, false, "a rebuild, because " + reason, null);
    }

    private void closeRefresh() {
        if (refresh != null) {
            refresh.close();
            refresh = null;
        }
    }
}
