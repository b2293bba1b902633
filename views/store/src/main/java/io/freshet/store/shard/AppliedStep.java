package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A step as history keeps it.
 *
 * @param deltas those of the views that changed, sorted by view
 * @param repeats whether a row of a view may come more than once, so that only their sum may be shown
 */
public record AppliedStep(FencingToken token, Moment moment, List<ViewDelta> deltas, boolean repeats, long byteSize) {
    private static final int OVERHEAD_BYTES = 400;

    static AppliedStep of(FencingToken token, Moment moment, List<ViewDelta> deltas, boolean repeats) {
        List<ViewDelta> sorted = new ArrayList<>(deltas);
        sorted.sort(Comparator.comparingLong(ViewDelta::view));
        return new AppliedStep(token, moment, sorted, repeats, ViewDelta.byteSize(sorted) + OVERHEAD_BYTES);
    }

    public List<RowBatch> changesOf(long view) {
        int low = 0;
        for (int high = deltas.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (deltas.get(middle).view() < view) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        List<RowBatch> changes = new ArrayList<>(1);
        for (int i = low; i < deltas.size() && deltas.get(i).view() == view; i++) {
            changes.add(deltas.get(i).rows());
        }
        return changes;
    }
}
