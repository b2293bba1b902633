package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.function.ObjLongConsumer;

/** Changes that are all in the tree. */
final class SortedChanges extends Changes {
    SortedChanges(HeapStore store, boolean ranked) {
        super(store, ranked);
    }

    @Override
    void add(ByteArrayList string, long diff) {
        tree.add(string, diff);
    }

    @Override
    boolean isEmpty() {
        return tree.isEmpty();
    }

    @Override
    long seal() {
        tree.settle();
        return tree.entries();
    }

    @Override
    void forEach(ObjLongConsumer<ByteArrayList> visitor) {
        tree.forEach(visitor);
    }

    @Override
    LayerCursor cursor() {
        return new TreeCursor(tree);
    }

    @Override
    public void transfer(Tape tape) {
        tree.transfer(tape);
    }
}
