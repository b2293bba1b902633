package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.StateStore.NONE;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;

/**
 * The rows of one key form a doubly linked list. Its head is found by the key's hash and the others by the whole row's,
 * so no change walks the list, and a unique key costs one slot.
 */
final class PagedIndex implements RowIndex {
    private static final int COUNT = 0;
    private static final int NEXT = 8;
    private static final int PREVIOUS = 12;
    private static final int LENGTH = 16;
    private static final int ROW = 20;

    private final Arena arena;
    private final Slots heads;
    private final Slots followers;

    PagedIndex(HeapStore store) {
        this.arena = new Arena(store);
        this.heads = new Slots(store, arena, ROW);
        this.followers = new Slots(store, arena, ROW);
    }

    @Override
    public void prefetch(long[] hashes, int count) {
        heads.prefetch(hashes, count);
    }

    @Override
    public void prefetchRows(byte[] rows, int[] starts, int count) {
        if (followers.isCached()) {
            return;
        }
        long[] hashes = new long[count];
        for (int i = 0; i < count; i++) {
            hashes[i] = Hashing.hash(rows, starts[i], starts[i + 1] - starts[i]);
        }
        followers.prefetch(hashes, count);
    }

    @Override
    public KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        int head = heads.find(row, offset, keyLength, keyHash);
        if (head == NONE) {
            heads.insert(keyHash, create(row, offset, rowLength, diff));
            return KeyChange.APPEARED;
        }
        if (heads.startsWith(head, row, offset, rowLength)) {
            return addCount(head, diff) == 0 ? removeHead(head, keyHash) : KeyChange.NEITHER;
        }
        int rowHash = (int) Hashing.hash(row, offset, rowLength);
        int entry = followers.find(row, offset, rowLength, rowHash);
        if (entry == NONE) {
            entry = create(row, offset, rowLength, diff);
            link(entry, next(head));
            link(head, entry);
            followers.insert(rowHash, entry);
        } else if (addCount(entry, diff) == 0) {
            link(arena.getInt(entry, PREVIOUS), next(entry));
            followers.remove(rowHash, entry);
            free(entry);
        }
        return KeyChange.NEITHER;
    }

    @Override
    public int first(byte[] key, int offset, int length, int hash) {
        return heads.find(key, offset, length, hash);
    }

    @Override
    public int next(int entry) {
        return arena.getInt(entry, NEXT);
    }

    @Override
    public long count(int entry) {
        return arena.getLong(entry, COUNT);
    }

    @Override
    public void appendRow(int entry, RowBuilder out) {
        out.addEncoded(arena.page(entry), Arena.offset(entry) + ROW, arena.getInt(entry, LENGTH));
    }

    private KeyChange removeHead(int head, int keyHash) {
        int successor = next(head);
        if (successor == NONE) {
            heads.remove(keyHash, head);
        } else {
            long rowHash =
                    Hashing.hash(arena.page(successor), Arena.offset(successor) + ROW, arena.getInt(successor, LENGTH));
            followers.remove((int) rowHash, successor);
            heads.replace(keyHash, head, successor);
        }
        free(head);
        return successor == NONE ? KeyChange.VANISHED : KeyChange.NEITHER;
    }

    private int create(byte[] row, int offset, int length, long count) {
        int entry = arena.allocate(ROW + length);
        arena.putLong(entry, COUNT, count);
        arena.putInt(entry, NEXT, NONE);
        arena.putInt(entry, LENGTH, length);
        arena.putBytes(entry, ROW, row, offset, length);
        return entry;
    }

    private void free(int entry) {
        if (heads.isEmpty()) {
            arena.clear();
        } else {
            arena.free(entry, ROW + arena.getInt(entry, LENGTH));
        }
    }

    private void link(int entry, int next) {
        arena.putInt(entry, NEXT, next);
        if (next != NONE) {
            arena.putInt(next, PREVIOUS, entry);
        }
    }

    private long addCount(int entry, long diff) {
        long sum = Counts.add(count(entry), diff);
        arena.putLong(entry, COUNT, sum);
        return sum;
    }
}
