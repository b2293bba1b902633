package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;

/** A step as history keeps it. Its rows are on the heap at first, and may move to a {@link HistoryFile}. Any thread may read it. */
public final class AppliedStep {
    private static final int OVERHEAD_BYTES = 400;

    private final FencingToken token;
    private final Moment moment;
    private final boolean repeats;
    private final long byteSize;

    /** The view of each delta, in ascending order. */
    private final long[] views;

    private volatile IntFunction<RowBatch> rows;

    private AppliedStep(FencingToken token, Moment moment, List<ViewDelta> sorted, boolean repeats) {
        this.token = token;
        this.moment = moment;
        this.repeats = repeats;
        this.byteSize = ViewDelta.byteSize(sorted) + OVERHEAD_BYTES;
        this.views = new long[sorted.size()];
        RowBatch[] batches = new RowBatch[views.length];
        for (int i = 0; i < views.length; i++) {
            views[i] = sorted.get(i).view();
            batches[i] = sorted.get(i).rows();
        }
        this.rows = index -> batches[index];
    }

    static AppliedStep of(FencingToken token, Moment moment, List<ViewDelta> deltas, boolean repeats) {
        List<ViewDelta> sorted = new ArrayList<>(deltas);
        sorted.sort(Comparator.comparingLong(ViewDelta::view));
        return new AppliedStep(token, moment, sorted, repeats);
    }

    public FencingToken token() {
        return token;
    }

    public Moment moment() {
        return moment;
    }

    /** Whether a row of a view may come more than once, so that only their sum may be shown. */
    public boolean repeats() {
        return repeats;
    }

    /** What it takes while it is on the heap. */
    public long byteSize() {
        return byteSize;
    }

    /** Those of the views that changed, sorted by view. Each is read when it is asked for. */
    public List<ViewDelta> deltas() {
        return new AbstractList<>() {
            @Override
            public ViewDelta get(int index) {
                return new ViewDelta(views[index], rows.apply(index));
            }

            @Override
            public int size() {
                return views.length;
            }
        };
    }

    /** Each is read when it is asked for. */
    public List<RowBatch> changesOf(long view) {
        int first = countBelow(view);
        int size = (view == Long.MAX_VALUE ? views.length : countBelow(view + 1)) - first;
        return new AbstractList<>() {
            @Override
            public RowBatch get(int index) {
                return rows.apply(first + Objects.checkIndex(index, size));
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    /** From now on each delta's rows come from there. */
    void moveTo(IntFunction<RowBatch> place) {
        rows = place;
    }

    /** Reads the rows of some views, and forgets the others'. Those must have left the shard, so that nobody is sent them. */
    void keepOnHeap(LongPredicate wanted) {
        RowBatch[] batches = new RowBatch[views.length];
        Arrays.setAll(batches, i -> wanted.test(views[i]) ? rows.apply(i) : RowBatch.EMPTY);
        rows = index -> batches[index];
    }

    private int countBelow(long view) {
        int low = 0;
        for (int high = views.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (views[middle] < view) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
