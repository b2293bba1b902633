package io.freshet.controller.placement;

import io.freshet.core.Moment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A checkpoint on a worker's disk: the state of its key range of a run, after the step to a moment. */
public record SavedRange(Run run, Moment moment) {
    /** The newest may turn out to be damaged, or ahead of what the stores have. */
    private static final int NEWEST_KEPT = 2;

    /** Nothing is synced, but a machine writes what it has held for half as long as this. */
    private static final long PERIOD_MICROS = 60_000_000;

    /** Names the checkpoint, on all of the run's workers. */
    public record Id(long run, long seq) {}

    /**
     * Whether this one can go, given those of its group from the newest on. The first of each of the last two minutes stay beside the
     * newest, so that one survives a loss of power.
     */
    public boolean isOutdoneBy(List<SavedRange> newestFirst) {
        if (newestFirst.size() < NEWEST_KEPT
                || moment.seq() >= newestFirst.get(NEWEST_KEPT - 1).moment.seq()) {
            return false;
        }
        Map<Long, Id> firstOfPeriod = new LinkedHashMap<>();
        newestFirst.forEach(each -> firstOfPeriod.put(each.moment.timeMicros() / PERIOD_MICROS, each.id()));
        return firstOfPeriod.values().stream().limit(2).noneMatch(id()::equals);
    }

    public Id id() {
        return new Id(run.id(), moment.seq());
    }
}
