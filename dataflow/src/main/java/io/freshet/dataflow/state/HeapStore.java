package io.freshet.dataflow.state;

import org.jspecify.annotations.Nullable;

/** The store whose structures are arrays on the Java heap, until a {@link Spiller} moves some. */
final class HeapStore implements StateStore {
    private final @Nullable HeapStore whole;
    private final @Nullable Spiller spiller;
    private long bytes;

    HeapStore(@Nullable HeapStore whole, @Nullable Spiller spiller) {
        this.whole = whole;
        this.spiller = spiller;
    }

    HeapStore(Overflow overflow) {
        this.whole = null;
        this.spiller = new Spiller(this, overflow);
    }

    @Override
    public HeapStore part() {
        return new HeapStore(this, spiller);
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
    public RowIndex joinIndex() {
        return spiller == null ? index() : new SpillingIndex(this, spiller);
    }

    @Override
    public Tally tally() {
        return new Tally(this, spiller);
    }

    @Override
    public SortedBag sortedBag() {
        return spiller == null ? new BTree(this, false) : new SpillingBag(this, spiller);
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

    @Override
    public long diskBytes() {
        return spiller == null ? 0 : spiller.diskBytes();
    }

    @Override
    public void relieve() {
        if (spiller != null) {
            spiller.relieve();
        }
    }

    @Override
    public void relieveBetweenPasses() {
        if (spiller != null) {
            spiller.relieveBetweenPasses();
        }
    }

    /** Records memory that a structure took or, when negative, gave back. */
    void account(long change) {
        bytes += change;
        if (whole != null) {
            whole.account(change);
        }
    }
}
