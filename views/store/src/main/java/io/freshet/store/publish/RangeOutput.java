package io.freshet.store.publish;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import java.util.List;

/**
 * One piece of what a key range computed for one step. A range's first step is its fill: its whole contents.
 *
 * @param moment where the step ends, restricted to the run's sources
 * @param changes only the views that changed. Each batch has a row once, but another batch of the step may repeat or cancel it.
 * @param last whether this ends the range's share of the step
 * @param evicted views that the range has given up on. The run must not publish this step of them, or any later one.
 */
public record RangeOutput(Moment moment, List<ViewChanges> changes, boolean last, List<Long> evicted) {
    public RangeOutput(Moment moment, List<ViewChanges> changes, boolean last) {
        this(moment, changes, last, List.of());
    }

    /**
     * Changes to one view. The batches may be of any size.
     *
     * @param errors rows of one ERROR value
     */
    public record ViewChanges(long view, RowBatch rows, RowBatch errors) {}
}
