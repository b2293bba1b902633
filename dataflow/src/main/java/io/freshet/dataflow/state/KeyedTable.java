package io.freshet.dataflow.state;

import io.freshet.core.row.RowBuilder;

/** A map from keys to a fixed number of words. An entry is known by a positive number until it is removed. */
public interface KeyedTable {
    /** Hints that the first {@code count} of these hashes are about to be looked up. */
    void prefetch(long[] hashes, int count);

    /** The key's entry, or {@link StateStore#NONE}. */
    int find(byte[] key, int offset, int length, int hash);

    /** The key's entry. A new one has words of zero. */
    int findOrAdd(byte[] key, int offset, int length, int hash);

    void remove(int entry);

    void clear();

    long word(int entry, int slot);

    void setWord(int entry, int slot, long value);

    /** Adds to a word that is a {@link Counts count}, and returns the sum. */
    long addWord(int entry, int slot, long amount);

    void appendKey(int entry, RowBuilder out);
}
