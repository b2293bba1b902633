package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Finds the rows that the entries of one index stand for. */
final class EntryRows {
    private static final int FETCHED_TOGETHER = 32;

    private final RowWalk walk;
    private final IndexKey.Encoder key;
    private final ByteArrayList ofRow = new ByteArrayList();

    EntryRows(RowWalk walk, IndexKey key) {
        this.walk = walk;
        this.key = key.newEncoder();
    }

    /** Gives the rows of some entries of the run's own index. Each is a miss of the cache or two, so a few are fetched together. */
    void give(Entries.Cursor entries, long from, long to, RowSink sink) {
        long[] places = new long[(int) Math.min(to - from, FETCHED_TOGETHER)];
        for (long first = from; first < to; first += places.length) {
            int count = (int) Math.min(to - first, places.length);
            for (int i = 0; i < count; i++) {
                places[i] = entries.moveTo(first + i).place();
            }
            walk.prefetch(places, count);
            for (int i = 0; i < count; i++) {
                // A row that is alone at its place must be the one.
                if (walk.over(places[i], places[i] + 1).next() && !walk.sharesPlace()) {
                    walk.addTo(sink);
                } else {
                    give(entries.moveTo(first + i), sink);
                }
            }
        }
    }

    void give(Entries.Cursor entry, RowSink sink) {
        long place = entry.place();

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
