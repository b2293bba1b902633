package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.runs.Run;
import io.freshet.store.rows.Batches;

/**
 * One step of one view. The views that a step leaves alone share one instance.
 *
 * @param byteSize about what keeping it costs the heap. It is needed again when its changes have long left the cache.
 */
record ViewStep(Frontier from, Moment to, Changes changes, boolean movesFrontier, long byteSize) {
    /** The view's contents have the same runs, until they merge them. */
    private static final int SHARED_RUNS_DISCOUNT = 4;

    ViewStep(Frontier from, Moment to, Changes changes) {
        this(from, to, changes, !from.equals(to.frontier()));
    }

    ViewStep(Frontier from, Moment to, Changes changes, boolean movesFrontier) {
        this(from, to, changes, movesFrontier, sizeOf(changes));
    }

    private static long sizeOf(Changes changes) {
        long bytes = Batches.byteSize(changes.batches());
        for (Run run : changes.runs()) {
            bytes += run.heapBytes() / SHARED_RUNS_DISCOUNT;
        }
        return bytes;
    }
}
