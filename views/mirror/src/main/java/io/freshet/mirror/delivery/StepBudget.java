package io.freshet.mirror.delivery;

import io.freshet.core.Heap;
import io.freshet.core.row.Effort;

/** What the filters of one view's subscribers may take of the mirror's loop and heap for one step. */
final class StepBudget {
    private static final long COPIED_BYTES = Heap.BYTES / 64;

    /** However big a step is, it may be sorted by this many sets of columns. Thousands of topics may depend on each. */
    private static final int FREE_COPIES = 2;

    private final WasteBudget waste;
    private Effort effort = new Effort();
    private long routingBytesLeft;
    private long bytesLeft = COPIED_BYTES;

    StepBudget(WasteBudget waste) {
        this.waste = waste;
    }

    WasteBudget waste() {
        return waste;
    }

    /** The loop's other work has had a turn since the last piece. */
    void nextPiece(long bytes) {
        routingBytesLeft += FREE_COPIES * bytes;
        effort = new Effort();
    }

    void nextStep() {
        bytesLeft = COPIED_BYTES;
        routingBytesLeft = COPIED_BYTES;
    }

    boolean mayRoute() {
        return routingBytesLeft > 0;
    }

    void spendOnRouting(long bytes) {
        routingBytesLeft -= bytes;
    }

    Effort effort() {
        return effort;
    }

    long room() {
        return bytesLeft;
    }

    boolean hasRoom() {
        return bytesLeft > 0;
    }

    void spend(long bytes) {
        bytesLeft -= bytes;
    }
}
