package io.freshet.core.storage;

/** Adds new keys to a map. Several threads may call it at once, each for places of other {@linkplain #stretchOf stretches}. */
public interface Filler {
    int STRETCH_BITS = 4;
    int STRETCHES = 1 << STRETCH_BITS;

    static int stretchOf(long place) {
        return (int) (place >>> (Integer.SIZE - STRETCH_BITS));
    }

    /** See {@link RowMap#prefetch}. The result means nothing, but the caller must keep it, or nothing is loaded. */
    int prefetch(long[] places, int count);

    /** Adds an entry, unless the map may have its key. Returns whether it did. */
    boolean add(long place, Slice key, Slice value);

    /** Tells the map, on its own thread, how many entries have been added and how long their keys and values are. */
    void finish(long entries, long bytes);
}
