package io.freshet.core.storage;

/** A map from encoded keys to encoded rows. The slices that it gives out are valid until it next changes. */
public interface RowMap extends RowMapView {
    /** An empty map on the heap. It takes about 200 bytes, and some 20 for each entry beyond the entry's own. */
    static RowMap inMemory() {
        return new PagedRowMap();
    }

    /** An empty map that is about to get so many entries, and so need not grow step by step. */
    static RowMap inMemory(long expectedEntries, long expectedBytes) {
        return new PagedRowMap(expectedEntries, expectedBytes);
    }

    /** Adds or replaces an entry. Neither argument may be a slice that this map gave out. */
    void put(Slice key, Slice value);

    /** Removes an entry, and says whether there was one. */
    boolean remove(Slice key);

    /**
     * In a map whose values are counts of one word, adds to that of the key, which has this place. An entry whose count reaches zero
     * is removed, and one whose count would overflow is left as it is.
     *
     * @return the new count
     */
    default long addCount(long place, Slice key, long diff) {
        long count = Math.addExact(RowCounts.of(this).count(key), diff);
        if (count == 0) {
            remove(key);
        } else {
            put(key, RowCounts.encode(count));
        }
        return count;
    }

    /**
     * The contents as they are now, for good. Taking an image copies one reference for every few hundred entries, and
     * it needs no closing.
     */
    RowMapView image();

    /** A copy that can be changed on its own, as cheap as an {@link #image}. Both must be changed on one thread. */
    RowMap fork();

    /** Hints that keys with the first {@code count} of these places are about to be used. */
    void prefetch(long[] places, int count);

    /**
     * A way to add about so many entries, with keys and values of about this length in all. The map must be left alone
     * until that has finished.
     */
    Filler filler(long entries, long bytes);

    /** Moves out the entries of the page that holds this place, and returns the place at which the next page starts. */
    long drainPage(long place, Visitor visitor);
}
