package io.freshet.controller.placement;

import io.freshet.core.Moment;
import java.util.List;

/** A checkpoint on a worker's disk: the state of its key range of a run, after the step to a moment. */
public record SavedRange(Run run, Moment moment) {
    /** The newest may turn out to be ahead of what the stores have, or torn by a loss of power. */
    private static final int NEWEST_KEPT = 2;

    /** Names the checkpoint, on all of the run's workers. */
    public record Id(long run, long seq) {}

    /** Whether this one can go, given those of its group from the newest on. */
    public boolean isOutdoneBy(List<SavedRange> newestFirst) {
        return newestFirst.size() >= NEWEST_KEPT
                && moment.seq() < newestFirst.get(NEWEST_KEPT - 1).moment.seq();
    }

    public Id id() {
        return new Id(run.id(), moment.seq());
    }
}
