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

    /** Hints that rows with these keys' hashes are about to be added. Row i lies from {@code starts[i]} to {@code ends[i]}. */
    void prefetchRows(long[] keyHashes, byte[] rows, int[] starts, int[] ends, int count);

    /** Hints that a key seldom has more than one row, and is often sought several times in a pass. */
    default void expectRepeatedSearches() {}

    KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff);

    /** The same without saying what that did, which saves an index on disk a search. */
    default void addBlindly(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        add(row, offset, keyLength, rowLength, keyHash, diff);
    }

    /** False only if no key has this hash. It reads no file. */
    boolean mayHave(int hash);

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
