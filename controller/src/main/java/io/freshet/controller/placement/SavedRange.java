package io.freshet.controller.placement;

import io.freshet.core.Moment;

/** A checkpoint on a worker's disk: the state of its key range of a run, after the step to a moment. */
public record SavedRange(Run run, Moment moment) {
    /** Names the checkpoint, on all of the run's workers. */
    public record Id(long run, long seq) {}

    public Id id() {
        return new Id(run.id(), moment.seq());
    }
}
