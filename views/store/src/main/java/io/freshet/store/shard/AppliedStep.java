package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;

/**
 * A step as history keeps it. Any thread may read it. A small one has deltas, which are on the heap at first, and may move to a
 * {@link HistoryFile}. A streamed step or a switch has a {@link Difference} for each view instead.
 */
public final class AppliedStep {
    private static final int OVERHEAD_BYTES = 400;

    private final FencingToken token;
    private final Moment moment;
    private final boolean repeats;
    private final boolean isSwitch;
    private final long byteSize;

    /** The view of each delta, in ascending order. */
    private final long[] views;

    private volatile IntFunction<RowBatch> rows;
    private volatile Map<Long, Difference> differences;

    private AppliedStep(
            FencingToken token,
            Moment moment,
            List<ViewDelta> sorted,
            Map<Long, Difference> differences,
            boolean repeats,
            boolean isSwitch) {
        this.differences = differences;
        this.isSwitch = isSwitch;
        this.token = token;
        this.moment = moment;
        this.repeats = repeats;
        this.byteSize = ViewDelta.byteSize(sorted) + differenceBytes() + OVERHEAD_BYTES;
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
        return new AppliedStep(token, moment, sorted, Map.of(), repeats, false);
    }

    /** The differences no longer change, and none is empty. */
    static AppliedStep ofDifferences(
            FencingToken token, Moment moment, Map<Long, Difference> differences, boolean isSwitch) {
        return new AppliedStep(token, moment, List.of(), differences, true, isSwitch);
    }

    /** Whether it is the switch of a fork, as long as it has that fork's differences. */
    public boolean isSwitch() {
        return isSwitch;
    }

    boolean hasDifferences() {
        return !differences.isEmpty();
    }

    /** Each changed view's, by its id. */
    public Map<Long, Difference> differences() {
        return differences;
    }

    private long differenceBytes() {
        return differences.values().stream().mapToLong(Difference::byteSize).sum();
    }

    /** Lets go of the differences of views that have left the shard, so that their files can go. */
    void keepDifferencesOf(LongPredicate views) {
        Map<Long, Difference> kept = new LinkedHashMap<>(differences);
        kept.keySet().removeIf(view -> !views.test(view));
        differences = kept;
    }

    /** Its deltas, or the parts of its differences. */
    Pieces<ViewDelta> everyChange() {
        return Pieces.concat(List.of(
                Pieces.of(deltas()),
                Pieces.<Map.Entry<Long, Difference>>of(List.copyOf(differences.entrySet()))
                        .flatMap(each -> each.getValue().snapshot().map(rows -> new ViewDelta(each.getKey(), rows)))));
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

    /** Those of the views that changed, sorted by view, unless it has differences. Each is read when it is asked for. */
    public List<ViewDelta> deltas() {
        return lazily(views.length, index -> new ViewDelta(views[index], rows.apply(index)));
    }

    /** Each is read when it is asked for. */
    public List<RowBatch> changesOf(long view) {
        Difference difference = differences.get(view);
        if (difference != null) {
            return lazily(difference.size(), difference::part);
        }
        int first = countBelow(view);
        int size = (view == Long.MAX_VALUE ? views.length : countBelow(view + 1)) - first;
        return lazily(size, index -> rows.apply(first + index));
    }

    private static <T> List<T> lazily(int size, IntFunction<T> element) {
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                return element.apply(Objects.checkIndex(index, size));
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
