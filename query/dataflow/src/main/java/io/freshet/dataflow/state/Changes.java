package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.ObjLongConsumer;

/** The latest changes to a spilled bag, with memory that is counted for them alone. */
abstract sealed class Changes implements Tape.Part permits SortedChanges, HashedChanges {
    final HeapStore memory;
    final BTree tree;

    Changes(HeapStore store, boolean ranked) {
        this.memory = store.subtotal();
        this.tree = new BTree(memory, ranked);
    }

    abstract void add(ByteArrayList string, long diff);

    abstract boolean isEmpty();

    /** Says that there will be no more changes, and gives a bound on the number of strings. */
    abstract long seal();

    /** Visits the strings in order, once it is sealed. Another thread may do this while the owner reads. */
    abstract void forEach(ObjLongConsumer<ByteArrayList> visitor);

    abstract LayerCursor cursor();

    /** Hints that strings which start with these hashes are about to be added or, with {@code sought}, searched for. */
    void prefetch(long[] hashes, int count, boolean sought) {}

    /** False only if no string starts with this hash. */
    boolean mayHave(int hash) {
        return true;
    }

    final long bytes() {
        return memory.bytes();
    }

    final void free() {
        memory.account(-memory.bytes());
    }
}
