package io.freshet.dataflow.state;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** Counted strings of bytes in unsigned order. A string whose count reaches zero is gone. */
public interface SortedBag {
    /** Adds to the key's count. It invalidates the places of all cursors. */
    void add(ByteArrayList key, long diff);

    long count(ByteArrayList key);

    /** A cursor to keep, since the bag may remember each that it has given. */
    Cursor cursor();

    /** A place in the bag. Each move says whether it ended on an entry; after one that didn't, seek again. */
    interface Cursor {
        /** Moves to the first entry at or after the key. */
        boolean seek(ByteArrayList key);

        /** Moves to the last entry before the key. */
        boolean seekBefore(ByteArrayList key);

        boolean next();

        boolean previous();

        /** The first four bytes of the entry, big-endian. */
        int prefix();

        long count();

        /** Replaces the contents of {@code out} with the entry. */
        void copyKey(ByteArrayList out);
    }
}
