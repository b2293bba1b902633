package io.freshet.mirror.delivery;

import io.freshet.core.Heap;
import io.freshet.core.row.Effort;

/** What the filters of one view's subscribers may take of the mirror's loop and heap for one step. */
final class StepBudget {
    private static final long COPIED_BYTES = Heap.BYTES / 64;

    private Effort effort = new Effort();
    private long bytesLeft = COPIED_BYTES;

    /** The loop's other work has had a turn since the last piece. */
    void nextPiece() {
        effort = new Effort();
    }

    void nextStep() {
        bytesLeft = COPIED_BYTES;
    }

    Effort effort() {
        return effort;
    }

    boolean hasRoom() {
        return bytesLeft > 0;
    }

    void spend(long bytes) {
        bytesLeft -= bytes;
    }
}
