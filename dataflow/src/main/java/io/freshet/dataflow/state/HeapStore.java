package io.freshet.dataflow.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The store whose structures are arrays on the Java heap. */
final class HeapStore implements StateStore {
    private final List<Consumer<Tape>> parts = new ArrayList<>();
    private long bytes;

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
        return new BTree(this);
    }

    @Override
    public Blobs blobs() {
        return new PagedBlobs(this);
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public void copy(Tape tape) {
        parts.forEach(part -> part.accept(tape));
        long[] total = {bytes};
        tape.words(total, 1);
        bytes = total[0];
    }

    void register(Consumer<Tape> part) {
        parts.add(part);
    }

    /** Records memory that a structure took or, when negative, gave back. */
    void account(long change) {
        bytes += change;
    }
}
