package io.freshet.dataflow.state;

import io.freshet.core.row.RowBuilder;
import java.util.function.IntUnaryOperator;

/**
 * A map from keys to a fixed number of words. An entry is known by a positive number, until it is removed or moves out of
 * memory. That happens only in {@link #makeRoom} and between passes.
 */
public interface KeyedTable {
    /** Hints that the first {@code count} of these hashes are about to be looked up. */
    void prefetch(long[] hashes, int count);

    /** The key's entry, or {@link StateStore#NONE}. */
    int find(byte[] key, int offset, int length, int hash);

    /** The key's entry. A new one has words of zero. */
    int findOrAdd(byte[] key, int offset, int length, int hash);

    void remove(int entry);

    /** A positive number that no other entry has, and that stays the same until this one is removed. */
    int id(int entry);

    /** Says that nobody holds an entry. */
    default void makeRoom() {}

    /** Has the listener run whenever entries are about to move out of memory. */
    default void beforeMoves(Runnable listener) {}

    /** Has the listener see each entry as it is about to move out of memory, and say how many rows it moved on its account. */
    default void beforeEachMove(IntUnaryOperator listener) {}

    /** Blobs whose numbers are kept in the low halves of these slots. They move with their entries, and get new numbers. */
    Blobs blobs(int... slots);

    /** Lists that count toward the table's memory. An entry's must be emptied before it moves. */
    WordLists wordLists();

    long word(int entry, int slot);

    void setWord(int entry, int slot, long value);

    /** Adds to a word that is a {@link Counts count}, and returns the sum. */
    long addWord(int entry, int slot, long amount);

    void appendKey(int entry, RowBuilder out);
}
