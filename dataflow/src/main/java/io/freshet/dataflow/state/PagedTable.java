package io.freshet.dataflow.state;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;

/** A record is its words, its key's length and its key. */
final class PagedTable implements KeyedTable, Tape.Part {
    private final Arena arena;
    private final Slots slots;
    private final int lengthAt;
    private final int keyAt;

    PagedTable(HeapStore store, int words) {
        this.lengthAt = words * Long.BYTES;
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
    public int findOrAdd(byte[] key, int offset, int length, int hash) {
        int entry = slots.find(key, offset, length, hash);
        if (entry == StateStore.NONE) {
            entry = arena.allocate(keyAt + length);
            for (int at = 0; at < lengthAt; at += Long.BYTES) {
                arena.putLong(entry, at, 0);
            }
            arena.putInt(entry, lengthAt, length);
            arena.putBytes(entry, keyAt, key, offset, length);
            slots.insert(hash, entry);
        }
        return entry;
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
    public void clear() {
        slots.clear();
        arena.clear();
    }

    @Override
    public long word(int entry, int slot) {
        return arena.getLong(entry, slot * Long.BYTES);
    }

    @Override
    public void setWord(int entry, int slot, long value) {
        arena.putLong(entry, slot * Long.BYTES, value);
    }

    @Override
    public long addWord(int entry, int slot, long amount) {
        long sum = Counts.add(word(entry, slot), amount);
        setWord(entry, slot, sum);
        return sum;
    }

    @Override
    public void appendKey(int entry, RowBuilder out) {
        out.addEncoded(arena.page(entry), Arena.offset(entry) + keyAt, arena.getInt(entry, lengthAt));
    }

    @Override
    public void transfer(Tape tape) {
        arena.transfer(tape);
        slots.transfer(tape);
    }
}
