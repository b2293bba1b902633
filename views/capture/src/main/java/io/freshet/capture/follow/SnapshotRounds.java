package io.freshet.capture.follow;

import io.freshet.capture.log.PartCopy;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Bounds how long a snapshot waits for the copies that DDL starts meanwhile. Each round waits for those that were under way at the end
 * of the last. Where tables come or change without a pause, there would be no last round.
 */
final class SnapshotRounds {
    private static final int MOST = 4;

    private Set<Long> awaited = Set.of();
    private int begun;

    /** Whether the snapshot may end without these copies. A restless table's are not waited for, since its chunks are all dropped. */
    boolean areOver(List<PartCopy> copies, Restlessness restlessness) {
        Set<Long> unfinished = copies.stream()
                .filter(copy -> !restlessness.isRestless(copy.tableId()))
                .map(PartCopy::id)
                .collect(Collectors.toSet());
        if (begun <= MOST && Collections.disjoint(awaited, unfinished)) {
            awaited = unfinished;
            begun++;
        }
        return begun > MOST;
    }
}
