package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import java.util.List;

/** One step of one view. The views that a step leaves alone share one instance. */
record ViewStep(Frontier from, Moment to, List<RowBatch> changes, boolean movesFrontier) {
    ViewStep(Frontier from, Moment to, List<RowBatch> changes) {
        this(from, to, changes, !from.equals(to.frontier()));
    }
}
