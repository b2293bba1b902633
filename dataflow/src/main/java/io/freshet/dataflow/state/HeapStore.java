package io.freshet.dataflow.state;

import org.jspecify.annotations.Nullable;

/** The store whose structures are arrays on the Java heap. */
final class HeapStore implements StateStore {
    private final @Nullable HeapStore whole;
    private long bytes;

    HeapStore(@Nullable HeapStore whole) {
        this.whole = whole;
    }

    @Override
    public StateStore part() {
        return new HeapStore(this);
    }

    @Override
    public KeyedTable table(int words) {
        return new PagedTable(this, words);
    }

    @Override
    public RowIndex index() {
        return new PagedIndex(this);
    }

    @Override
    public SortedBag sortedBag() {
        return new BTree(this, false);
    }

    @Override
    public RankedBag rankedBag() {
        return new BTree(this, true);
    }

    @Override
    public Blobs blobs() {
        return new PagedBlobs(this);
    }

    @Override
    public WordLists wordLists() {
        return new PagedWordLists(this);
    }

    @Override
    public long bytes() {
        return bytes;
    }

    /** Records memory that a structure took or, when negative, gave back. */
    void account(long change) {
        bytes += change;
        if (whole != null) {
            whole.account(change);
        }
    }
}
