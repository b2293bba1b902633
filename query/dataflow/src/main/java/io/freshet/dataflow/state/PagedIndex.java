package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.StateStore.NONE;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.RowIndex.KeyChange;

/**
 * The rows of one key form a doubly linked list. Its head is found by the key's hash and the others by the whole row's,
 * so no change walks the list, and a unique key costs one slot.
 *
 * <p>Long rows are costly to hash and rarely repeat. So while a key has only ever gained such rows, they are just linked in.
 * They are hashed when it first gets another change, or before there are so many that doing so would hold up a step.
 */
final class PagedIndex implements RowIndex, Tape.Part {
    /** About what it spends on a row beyond its bytes, at least. */
    static final int BYTES_A_ROW = 34;

    private static final int COUNT = 0;
    private static final int NEXT = 8;
    private static final int PREVIOUS = 12;
    private static final int LENGTH = 16;
    private static final int ROW = 20;

    /** What a head has in place of {@link #PREVIOUS}: the number of its followers, or {@link #HASHED}. */
    private static final int UNHASHED = PREVIOUS;

    private static final int HASHED = -1;
    private static final int MOST_UNHASHED = Sizes.of(4000, 3);
    private static final int LONG_ROW = 64;
    private static final int BIG_KEY_ROWS = 32;
    private static final int KEYS_DRAINED_TOGETHER = 32;

    interface Drained {
        void take(int keyHash, byte[] row, int offset, int length, long count);
    }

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
    public void prefetchRows(long[] keyHashes, byte[] rows, int[] starts, int[] ends, int count) {
        heads.prefetch(keyHashes, count);
        if (followers.isCached()) {
            return;
        }
        long[] hashes = new long[count];
        for (int i = 0; i < count; i++) {
            hashes[i] = Hashing.hash(rows, starts[i], ends[i] - starts[i]);
        }
        followers.prefetch(hashes, count);
    }

    @Override
    public KeyChange add(byte[] row, int offset, int keyLength, int rowLength, int keyHash, long diff) {
        int head = heads.find(row, offset, keyLength, keyHash);
        if (head == NONE) {
            addKey(row, offset, rowLength, keyHash, diff);
            return KeyChange.APPEARED;
        }
        if (heads.startsWith(head, row, offset, rowLength)) {
            return addCount(head, diff) == 0 ? removeHead(head, keyHash) : KeyChange.NEITHER;
        }
        int unhashed = arena.getInt(head, UNHASHED);
        if (unhashed != HASHED && diff > 0 && rowLength >= LONG_ROW && unhashed < MOST_UNHASHED) {
            addFollower(head, row, offset, rowLength, diff);
            arena.putInt(head, UNHASHED, unhashed + 1);
            return KeyChange.NEITHER;
        }
        hashFollowers(head);
        int rowHash = (int) Hashing.hash(row, offset, rowLength);
        int entry = followers.find(row, offset, rowLength, rowHash);
        if (entry == NONE) {
            followers.insert(rowHash, addFollower(head, row, offset, rowLength, diff));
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

    /** Adds the first row of a key, and gives its entry. */
    int addKey(byte[] row, int offset, int length, int keyHash, long count) {
        int entry = create(row, offset, length, count);
        heads.insert(keyHash, entry);
        return entry;
    }

    @Override
    public boolean mayHave(int hash) {
        return heads.hasHash(hash);
    }

    boolean isEmpty() {
        return heads.isEmpty();
    }

    /** About how many rows it has. */
    long size() {
        return (long) heads.size() + followers.size();
    }

    /** Whether the average key has many rows. */
    boolean hasBigKeys() {
        return followers.size() / BIG_KEY_ROWS > heads.size();
    }

    /**
     * Removes whole keys until about so many rows have gone. A row may come more than once. From then on it must get no new key,
     * since the rows stay among the followers until all have gone.
     */
    void drain(int rows, Drained drained) {
        int together = hasBigKeys() ? 1 : KEYS_DRAINED_TOGETHER;
        int[] keyHashes = new int[together];
        int[] entries = new int[together];
        int[] following = new int[together];
        int open = 0;
        for (int left = rows; open > 0 || (left > 0 && !heads.isEmpty()); ) {
            for (; open < Math.min(together, left) && !heads.isEmpty(); open++) {
                long slot = heads.takeNext();
                keyHashes[open] = (int) (slot >>> Integer.SIZE);
                entries[open] = (int) slot;
            }
            // Several keys' lists are walked side by side, so that their cache misses overlap.
            for (int i = 0; i < open; i++) {
                following[i] = next(entries[i]);
            }
            left -= open;
            int stillOpen = 0;
            for (int i = 0; i < open; i++) {
                int entry = entries[i];
                drained.take(
                        keyHashes[i],
                        arena.page(entry),
                        Arena.offset(entry) + ROW,
                        arena.getInt(entry, LENGTH),
                        count(entry));
                keyHashes[stillOpen] = keyHashes[i];
                entries[stillOpen] = following[i];
                stillOpen += following[i] == NONE ? 0 : 1;
            }
            open = stillOpen;
        }
        if (heads.isEmpty()) {
            discard();
        }
    }

    private int addFollower(int head, byte[] row, int offset, int length, long count) {
        int entry = create(row, offset, length, count);
        link(entry, next(head));
        link(head, entry);
        return entry;
    }

    @Override
    public void discard() {
        heads.clear();
        followers.clear();
        arena.clear();
    }

    /** Empties it, and frees its first page too. */
    void release() {
        discard();
        arena.release();
    }

    @Override
    public void transfer(Tape tape) {
        arena.transfer(tape);
        heads.transfer(tape);
        followers.transfer(tape);
    }

    /** Makes a key's followers findable, and merges those that repeat. */
    private void hashFollowers(int head) {
        if (arena.getInt(head, UNHASHED) == HASHED) {
            return;
        }
        arena.putInt(head, UNHASHED, HASHED);
        for (int entry = next(head); entry != NONE; ) {
            int following = next(entry);
            int hash = rowHash(entry);
            int same = followers.find(arena.page(entry), Arena.offset(entry) + ROW, arena.getInt(entry, LENGTH), hash);
            if (same == NONE) {
                followers.insert(hash, entry);
            } else {
                addCount(same, count(entry));
                link(arena.getInt(entry, PREVIOUS), following);
                free(entry);
            }
            entry = following;
        }
    }

    private int rowHash(int entry) {
        return (int) Hashing.hash(arena.page(entry), Arena.offset(entry) + ROW, arena.getInt(entry, LENGTH));
    }

    private KeyChange removeHead(int head, int keyHash) {
        hashFollowers(head);
        int successor = next(head);
        if (successor == NONE) {
            heads.remove(keyHash, head);
        } else {
            followers.remove(rowHash(successor), successor);
            arena.putInt(successor, UNHASHED, HASHED);
            heads.replace(keyHash, head, successor);
        }
        free(head);
        return successor == NONE ? KeyChange.VANISHED : KeyChange.NEITHER;
    }

    private int create(byte[] row, int offset, int length, long count) {
        int entry = arena.allocate(ROW + length);
        arena.putLong(entry, COUNT, count);
        arena.putInt(entry, NEXT, NONE);
        arena.putInt(entry, UNHASHED, 0);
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
