package io.freshet.worker;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewShares;
import io.freshet.controller.placement.Run;
import io.freshet.core.KeyRange;
import io.freshet.dataflow.Dataflow;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.Readings;
import io.micrometer.core.instrument.Counter;
import java.util.List;

/** What one key range costs, for the controller and the metrics. */
final class RangeMeters {
    private final Run run;
    private final OperatorMeter operators;
    private final LoadMeter meter;
    private final boolean reportsShares;
    private final Counter leasedSteps;
    private boolean isReadingDue;

    RangeMeters(Env env, Run run, KeyRange range, List<ViewDef> views, Dataflow group, Slices slices) {
        this.run = run;
        this.operators = new OperatorMeter(env, group, slices.usage(), views);
        this.meter = new LoadMeter(env, group.newKeySampler(), slices, operators);
        this.reportsShares = range.index() < ViewShares.REPORTING_RANGES;
        this.leasedSteps = Counter.builder(Readings.LEASED_STEPS)
                .description("Steps that key ranges computed while their run held its leases")
                .register(env.metrics());
    }

    OperatorMeter operators() {
        return operators;
    }

    void fed(StepInput.Chunk chunk, boolean isFill) {
        meter.fed(chunk.input(), chunk.rows(), isFill);
    }

    void stepEnded(boolean isLeased) {
        leasedSteps.increment(isLeased ? 1 : 0);
    }

    /** What the range has cost since the last call. The size of state that is {@code inUse} is read once it no longer is. */
    RangeLoad read(StepTimes times, long scannedRows, boolean isReady, boolean isCatchingUp, boolean inUse) {
        isReadingDue = inUse;
        if (!inUse) {
            meter.readState();
        }
        meter.scanned(scannedRows);
        return meter.read(
                times, isReady, isCatchingUp, reportsShares ? operators.shares(run.views()) : ViewShares.NONE);
    }

    /** A job of the slices has ended. */
    void onStateFree() {
        if (isReadingDue) {
            isReadingDue = false;
            meter.readState();
        }
    }
}
