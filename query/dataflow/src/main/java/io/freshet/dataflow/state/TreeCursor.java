package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** A tree as a layer of a bag. */
class TreeCursor extends LayerCursor {
    private final SortedBag.Cursor cursor;
    private final ByteArrayList entry = new ByteArrayList();

    TreeCursor(BTree tree) {
        this.cursor = tree.cursor();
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
            standAt(entry.elements(), entry.size(), cursor.count());
        }
        return found;
    }
}
