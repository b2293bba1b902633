package io.freshet.mirror.runs;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** What an index orders rows by. Keys that are equal describe the same index. */
public interface IndexKey {
    /** An index has only so much of a longer key. */
    int MOST_BYTES = 120;

    /** Appends a row's key, which is the start of no other. One thread may use it. */
    @FunctionalInterface
    interface Encoder {
        void append(byte[] row, int offset, ByteArrayList out);
    }

    Encoder newEncoder();

    /** Whether the first four bytes of the keys are a hash, so that a search can guess where an entry is. */
    default boolean isHashed() {
        return false;
    }
}
