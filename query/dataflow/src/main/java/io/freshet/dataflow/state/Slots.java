package io.freshet.dataflow.state;

import io.freshet.core.Bytes;
import io.freshet.dataflow.batch.Sizes;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Finds an arena's records by their leading bytes, with linear probing. A slot holds a hash beside its record, so a
 * search touches only the record that it is after, and resizing touches none.
 */
final class Slots {
    private static final int MIN_CAPACITY = 8;
    /** A table smaller than this is in the cache after a few searches. */
    private static final int CACHED_CAPACITY = 1 << 8;
    /** A table this small isn't worth shrinking. */
    private static final int KEPT_CAPACITY = Sizes.of(1 << 14, 16);

    private static final int VISITED_TOGETHER = 128;

    /** It is odd, so it reaches every slot. */
    private static final int STRIDE = 0x9E3779B1;

    private final HeapStore store;
    private final Arena arena;
    private final int keyAt;
    private long[] slots = new long[MIN_CAPACITY];
    private int size;
    private int lastTaken;

    /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** @param keyAt where a record's key starts */
    Slots(HeapStore store, Arena arena, int keyAt) {
        this.store = store;
        this.arena = arena;
        this.keyAt = keyAt;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean isCached() {
        return slots.length < CACHED_CAPACITY;
    }

    /** Loads slots and then records in loops without dependencies, so that their cache misses overlap. */
    void prefetch(long[] hashes, int count) {
        if (isCached()) {
            return;
        }
        int mask = slots.length - 1;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += slots[(int) hashes[i] & mask];
        }
        for (int i = 0; i < count; i++) {
            int hash = (int) hashes[i];
            int at = hash & mask;
            while (slots[at] != 0 && hashOf(slots[at]) != hash) {
                at = (at + 1) & mask;
            }
            if (slots[at] != 0) {
                sum += arena.getInt((int) slots[at], 0) + arena.getInt((int) slots[at], keyAt - Integer.BYTES);
            }
        }
        touched = sum;
    }

    /** Whether any record has this hash. */
    boolean hasHash(int hash) {
        int mask = slots.length - 1;
        int at = hash & mask;
        while (slots[at] != 0 && hashOf(slots[at]) != hash) {
            at = (at + 1) & mask;
        }
        return slots[at] != 0;
    }

    int find(byte[] key, int offset, int length, int hash) {
        int mask = slots.length - 1;
        for (int at = hash & mask; slots[at] != 0; at = (at + 1) & mask) {
            if (hashOf(slots[at]) == hash && startsWith((int) slots[at], key, offset, length)) {
                return (int) slots[at];
            }
        }
        return StateStore.NONE;
    }

    /** The hash and the record of some slot.  The table must not be empty. */
    long any() {
        // Taking neighbours in turn would leave the rest crowded together when the table shrinks.
        do {
            lastTaken = (lastTaken + STRIDE) & (slots.length - 1);
        } while (slots[lastTaken] == 0);
        return slots[lastTaken];
    }

    /** Removes the next slot in the table's order, and gives its hash and record. The table must not be empty, nor ever gain another. */
    long takeNext() {
        do {
            lastTaken = (lastTaken - 1) & (slots.length - 1);
        } while (slots[lastTaken] == 0);
        long slot = slots[lastTaken];
        remove(hashOf(slot), (int) slot);
        return slot;
    }

    /** Visits every record. A few are loaded together beforehand, so that their cache misses overlap. */
    void forEach(IntConsumer visitor) {
        for (int from = 0; from < slots.length; from += VISITED_TOGETHER) {
            int to = Math.min(slots.length, from + VISITED_TOGETHER);
            long sum = 0;
            for (int at = from; at < to; at++) {
                sum += slots[at] == 0 ? 0 : arena.getInt((int) slots[at], keyAt - Integer.BYTES);
            }
            touched = sum;
            for (int at = from; at < to; at++) {
                if (slots[at] != 0) {
                    visitor.accept((int) slots[at]);
                }
            }
        }
    }

    boolean startsWith(int record, byte[] key, int offset, int length) {
        byte[] page = arena.page(record);
        int start = Arena.offset(record) + keyAt;
        return length <= page.length - start && Bytes.equal(page, start, key, offset, length);
    }

    /** Adds a record whose key is not yet here. */
    void insert(int hash, int record) {
        if (++size > slots.length / 4 * 3) {
            resize(slots.length * 2);
        }
        place(slot(hash, record));
    }

    void replace(int hash, int record, int successor) {
        slots[locate(hash, record)] = slot(hash, successor);
    }

    /** Closes the gap by moving later slots back, so that no tombstones pile up under steady change. */
    void remove(int hash, int record) {
        int mask = slots.length - 1;
        int gap = locate(hash, record);
        for (int at = (gap + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
            if (((at - hashOf(slots[at])) & mask) >= ((at - gap) & mask)) {
                slots[gap] = slots[at];
                gap = at;
            }
        }
        slots[gap] = 0;
        if (--size < slots.length / 16 && slots.length > KEPT_CAPACITY) {
            resize(slots.length / 4);
        }
    }

    /** Empties the table, keeping its capacity if that is small and was put to use. */
    void clear() {
        if (slots.length <= KEPT_CAPACITY && size >= slots.length / 16) {
            Arrays.fill(slots, 0);
        } else {
            store.account((long) Long.BYTES * (MIN_CAPACITY - slots.length));
            slots = new long[MIN_CAPACITY];
        }
        size = 0;
    }

    void transfer(Tape tape) {
        size = tape.number(size);
        int capacity = tape.number(slots.length);
        if (tape.isLoading()) {
            store.account((long) Long.BYTES * (capacity - slots.length));
            slots = new long[capacity];
        }
        tape.words(slots, capacity);
    }

    private int locate(int hash, int record) {
        int mask = slots.length - 1;
        int at = hash & mask;
        while ((int) slots[at] != record) {
            at = (at + 1) & mask;
        }
        return at;
    }

    private void place(long slot) {
        int mask = slots.length - 1;
        int at = hashOf(slot) & mask;
        while (slots[at] != 0) {
            at = (at + 1) & mask;
        }
        slots[at] = slot;
    }

    private void resize(int capacity) {
        long[] old = slots;
        store.account((long) Long.BYTES * (capacity - old.length));
        slots = new long[capacity];
        for (long slot : old) {
            if (slot != 0) {
                place(slot);
            }
        }
    }

    private static long slot(int hash, int record) {
        return (long) hash << Integer.SIZE | record;
    }

    private static int hashOf(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }
}
