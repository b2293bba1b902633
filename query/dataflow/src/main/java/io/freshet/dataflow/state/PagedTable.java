package io.freshet.dataflow.state;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import java.util.function.IntConsumer;

/** A record is its words, perhaps an id, its key's length and its key. */
sealed class PagedTable implements KeyedTable, Tape.Part permits SpillingTable {
    private final HeapStore store;
    private final Arena arena;
    private final Slots slots;
    private final int idAt;
    private final int lengthAt;
    private final int keyAt;

    PagedTable(HeapStore store, int words, boolean storesIds) {
        this.store = store;
        this.idAt = words * Long.BYTES;
        this.lengthAt = idAt + (storesIds ? Integer.BYTES : 0);
        this.keyAt = lengthAt + Integer.BYTES;
        this.arena = new Arena(store);
        this.slots = new Slots(store, arena, keyAt);
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        slots.prefetch(hashes, count);
    }

    @Override
    public int find(byte[] key, int offset, int length, int hash) {
        return slots.find(key, offset, length, hash);
    }

    @Override
    public final int findOrAdd(byte[] key, int offset, int length, int hash) {
        int entry = find(key, offset, length, hash);
        return entry != StateStore.NONE ? entry : add(key, offset, length, hash);
    }

    @Override
    public void remove(int entry) {
        int length = arena.getInt(entry, lengthAt);
        slots.remove((int) Hashing.hash(arena.page(entry), Arena.offset(entry) + keyAt, length), entry);
        if (slots.isEmpty()) {
            arena.clear();
        } else {
            arena.free(entry, keyAt + length);
        }
    }

    @Override
    public int id(int entry) {
        return entry;
    }

    @Override
    public Blobs blobs(int... slots) {
        return store.kept(new PagedBlobs(store));
    }

    @Override
    public final WordLists wordLists() {
        return store.kept(new PagedWordLists(store));
    }

    /** Adds a key that isn't here. */
    final int add(byte[] key, int offset, int length, int hash) {
        int entry = arena.allocate(keyAt + length);
        for (int at = 0; at < idAt; at += Long.BYTES) {
            arena.putLong(entry, at, 0);
        }
        arena.putInt(entry, idAt, StateStore.NONE);
        arena.putInt(entry, lengthAt, length);
        arena.putBytes(entry, keyAt, key, offset, length);
        slots.insert(hash, entry);
        return entry;
    }

    final int storedId(int entry) {
        return arena.getInt(entry, idAt);
    }

    final void setStoredId(int entry, int id) {
        arena.putInt(entry, idAt, id);
    }

    final boolean hasHash(int hash) {
        return slots.hasHash(hash);
    }

    final int size() {
        return slots.size();
    }

    final boolean isEmpty() {
        return slots.isEmpty();
    }

    /** Some entry of a table that isn't empty. */
    final int any() {
        return (int) slots.any();
    }

    /** No entry may be added or removed meanwhile. */
    final void forEachEntry(IntConsumer visitor) {
        slots.forEach(visitor);
    }

    final void clear() {
        slots.clear();
        arena.clear();
    }

    @Override
    public final long word(int entry, int slot) {
        return arena.getLong(entry, slot * Long.BYTES);
    }

    @Override
    public final void setWord(int entry, int slot, long value) {
        arena.putLong(entry, slot * Long.BYTES, value);
    }

    @Override
    public final long addWord(int entry, int slot, long amount) {
        long sum = Counts.add(word(entry, slot), amount);
        setWord(entry, slot, sum);
        return sum;
    }

    @Override
    public final void appendKey(int entry, RowBuilder out) {
        out.addEncoded(arena.page(entry), Arena.offset(entry) + keyAt, arena.getInt(entry, lengthAt));
    }

    @Override
    public void discard() {
        clear();
    }

    @Override
    public void transfer(Tape tape) {
        arena.transfer(tape);
        slots.transfer(tape);
    }
}
