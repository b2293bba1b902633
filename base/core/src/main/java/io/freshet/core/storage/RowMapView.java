package io.freshet.core.storage;

import org.jspecify.annotations.Nullable;

/** The reading half of a {@link RowMap}: the live map, or an image of it. */
public interface RowMapView {
    /** The place after all keys. A whole scan runs from 0 to here. */
    long END = 1L << Integer.SIZE;

    /** Sees entries. It must not change the map that it is visiting. */
    @FunctionalInterface
    interface Visitor {
        void visit(Slice key, Slice value);
    }

    /** The number of entries. */
    long size();

    /** The length of all keys and values together. */
    long byteSize();

    @Nullable
    Slice get(Slice key);

    /** Where the page that holds this place ends. A page has a few hundred entries at most: a good step for a scan. */
    long pageEnd(long place);

    /** Visits the entries whose keys' places are at least {@code from} and less than {@code to}, in no set order. */
    void scan(long from, long to, Visitor visitor);

    default void forEach(Visitor visitor) {
        scan(0, END, visitor);
    }
}
