package io.freshet.core.storage;

import io.freshet.core.row.RowBatch;

/** Rows with signed counts. A row whose count reaches zero is forgotten, so it also consolidates changes. */
public final class RowMultiset extends RowCounts {
    private final RowMap counts;

    /** An empty multiset on the heap. */
    public RowMultiset() {
        this(RowMap.inMemory());
    }

    /** A multiset that is kept in this map, which must be empty or hold counts. */
    public RowMultiset(RowMap storage) {
        super(storage);
        this.counts = storage;
    }

    /** Adds to a row's count, and returns the new count. The row may not be a slice that this multiset gave out. */
    public long add(Slice row, long diff) {
        return add(row.place(), row, diff);
    }

    /** The same, for a row whose place is known. */
    public long add(long place, Slice row, long diff) {
        return counts.addCount(place, row, diff);
    }

    /** See {@link RowMap#prefetch}. */
    public void prefetch(long[] places, int count) {
        counts.prefetch(places, count);
    }

    public void addAll(RowBatch batch) {
        for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
            add(Slice.of(entry), entry.diff());
        }
    }

    /** A copy that can be changed on its own. See {@link RowMap#fork}. */
    public RowMultiset fork() {
        return new RowMultiset(counts.fork());
    }

    /** The contents as they are now, for good and for any thread. See {@link RowMap#image}. */
    public RowCounts image() {
        return new RowCounts(counts.image());
    }
}
