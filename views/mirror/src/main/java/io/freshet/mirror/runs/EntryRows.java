package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Finds the rows that the entries of one index stand for. */
final class EntryRows {
    private final RowWalk walk;
    private final IndexKey.Encoder key;
    private final ByteArrayList ofRow = new ByteArrayList();

    EntryRows(RowWalk walk, IndexKey key) {
        this.walk = walk;
        this.key = key.newEncoder();
    }

    /** Gives the rows of an entry that is in the run's own index, so that a row which is alone at its place must be the one. */
    void give(Entries.Cursor entry, RowSink sink) {
        long place = entry.place();
        if (walk.over(place, place + 1).next() && !walk.sharesPlace()) {
            walk.addTo(sink);
            return;
        }
        for (walk.over(place, place + 1); walk.next(); ) {
            if (isOf(entry)) {
                walk.addTo(sink);
            }
        }
    }

    boolean hasAny(Entries.Cursor entry) {
        long place = entry.place();
        for (walk.over(place, place + 1); walk.next(); ) {
            if (isOf(entry)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOf(Entries.Cursor entry) {
        ofRow.clear();
        Entries.append(key, walk.place(), walk.data(), walk.offset(), ofRow);
        return entry.is(ofRow);
    }
}
