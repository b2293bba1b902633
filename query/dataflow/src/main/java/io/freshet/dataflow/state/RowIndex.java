package io.freshet.dataflow.state;

import io.freshet.core.row.RowBuilder;

/**
 * Counted rows, found by a key that is their first values. Changing one row takes constant time, however many share its
 * key. Entries are valid until the next change.
 */
public interface RowIndex {
    /** What a change did to the set of keys. */
    enum KeyChange {
        NEITHER,
        APPEARED,
        VANISHED
    }

    /** Hints that the first {@code count} of these hashes are about to be looked up. */
    void prefetch(long[] hashes, int count);

    /** Hints that rows with these keys' hashes are about to be added. Row i lies from {@code starts[i]} to {@code starts[i + 1]}. */
    void prefetchRows(long[] keyHashes, byte[] rows, int[] starts, int count);

    /** Without this, an index on disk may say {@link KeyChange#NEITHER} of every change, which saves it a search. */
    default void reportKeyChanges() {}

    /** Hints that a key seldom has more than one row, and is often sought several times in a pass. */
    default void expectRepeatedSearches() {}

    KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff);

    default boolean has(byte[] key, int offset, int length, int hash) {
        return first(key, offset, length, hash) != StateStore.NONE;
    }

    /** The first of the key's entries, or {@link StateStore#NONE}. */
    int first(byte[] key, int offset, int length, int hash);

    /** The next entry of the same key, or {@link StateStore#NONE}. */
    int next(int entry);

    long count(int entry);

    void appendRow(int entry, RowBuilder out);
}
