package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** The latest changes to a spilled bag: a tree, with memory that is counted for it alone. */
final class TreeLayer {
    private static final int FIRST_FILTER_CHANGES = 64;
    private static final int FILTER_GROWTH = 8;

    private final HeapStore memory;
    private final BTree tree;
    private final boolean hashed;
    private HashFilter filter = HashFilter.NONE;
    private long changes;

    /** The filter is made anew after so many changes. */
    private long filterChanges;

    TreeLayer(HeapStore store, BagKind kind) {
        this.memory = store.part();
        this.tree = new BTree(memory, kind == BagKind.RANKED);
        this.hashed = kind == BagKind.HASHED;
    }

    BTree tree() {
        return tree;
    }

    long bytes() {
        return memory.bytes();
    }

    void add(ByteArrayList string, long diff) {
        tree.add(string, diff);
        if (hashed) {
            filter.add(LayerCursor.prefixOf(string.elements(), string.size()));
            if (++changes > filterChanges) {
                makeFilter();
            }
        }
    }

    void transfer(Tape tape) {
        tree.transfer(tape);
        if (hashed && tape.isLoading()) {
            makeFilter();
        }
    }

    void free() {
        memory.account(-memory.bytes());
    }

    LayerCursor cursor() {
        return new TreeCursor();
    }

    private void makeFilter() {
        tree.settle();
        changes = tree.entries();
        filterChanges = Math.max(FIRST_FILTER_CHANGES, FILTER_GROWTH * changes);
        HashFilter bigger = HashFilter.sizedFor(filterChanges);
        tree.forEach((string, _) -> bigger.add(LayerCursor.prefixOf(string.elements(), string.size())));
        memory.account(bigger.bytes() - filter.bytes());
        filter = bigger;
    }

    private final class TreeCursor extends LayerCursor {
        private final SortedBag.Cursor cursor = tree.cursor();
        private final ByteArrayList entry = new ByteArrayList();

        @Override
        boolean mayHave(int prefix) {
            return !tree.isEmpty() && filter.mayHave(prefix);
        }

        @Override
        public boolean seek(ByteArrayList sought) {
            return moved(cursor.seek(sought));
        }

        @Override
        public boolean seekBefore(ByteArrayList sought) {
            return moved(cursor.seekBefore(sought));
        }

        @Override
        public boolean next() {
            return moved(cursor.next());
        }

        @Override
        public boolean previous() {
            return moved(cursor.previous());
        }

        private boolean moved(boolean found) {
            if (found) {
                cursor.copyKey(entry);
                key = entry.elements();
                length = entry.size();
                count = cursor.count();
            }
            return found;
        }
    }
}
