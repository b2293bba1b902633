package io.freshet.dataflow.state;

import io.freshet.dataflow.batch.Sizes;
import org.jspecify.annotations.Nullable;

/**
 * A page of a {@link BTree}. A cell is four words: the key's first sixteen bytes, its length with the record that holds
 * the rest, and a count. In a branch, cell i is the least key that child i may hold, and cell 0 has no key.
 * In a ranked tree, its count is the sum of that child's.
 */
final class TreePage {
    static final int CAPACITY = Sizes.of(32, 8);
    static final int HEAD_BYTES = 2 * Long.BYTES;
    static final int WORDS = 4;
    static final int BYTES = CAPACITY * WORDS * Long.BYTES + 64;

    static final int HIGH = 0;
    static final int LOW = 1;
    static final int TAIL = 2;
    static final int COUNT = 3;

    private static final TreePage[] NO_CHILDREN = {};

    final long[] cells = new long[CAPACITY * WORDS];
    final TreePage[] children;
    private final boolean leaf;
    int size;

    @Nullable
    TreePage previous;

    @Nullable
    TreePage next;

    TreePage(boolean leaf) {
        this.leaf = leaf;
        this.children = leaf ? NO_CHILDREN : new TreePage[CAPACITY];
    }

    boolean isLeaf() {
        return leaf;
    }

    long get(int cell, int word) {
        return cells[cell * WORDS + word];
    }

    void set(int cell, int word, long value) {
        cells[cell * WORDS + word] = value;
    }

    int keyLength(int cell) {
        return (int) get(cell, TAIL);
    }

    int tailRecord(int cell) {
        return (int) (get(cell, TAIL) >>> Integer.SIZE);
    }

    /** Notes a key's length, and copies to the arena what lies beyond its head, which starts at {@code offset}. */
    void setTail(int cell, Arena tails, byte[] tail, int offset, int keyLength) {
        int record = StateStore.NONE;
        if (keyLength > HEAD_BYTES) {
            record = tails.allocate(keyLength - HEAD_BYTES);
            tails.putBytes(record, 0, tail, offset, keyLength - HEAD_BYTES);
        }
        set(cell, TAIL, (long) record << Integer.SIZE | keyLength);
    }

    void freeTail(int cell, Arena tails) {
        if (keyLength(cell) > HEAD_BYTES) {
            tails.free(tailRecord(cell), keyLength(cell) - HEAD_BYTES);
        }
        set(cell, TAIL, 0);
    }

    /** Loads a word from every fourth cell, which brings the page into the cache. */
    long touch() {
        long sum = 0;
        for (int cell = 0; cell < CAPACITY; cell += 4) {
            sum += get(cell, HIGH);
        }
        return sum;
    }

    /** The sum of the counts in the cells before this one. */
    long countBefore(int cell) {
        long sum = 0;
        for (int i = 0; i < cell; i++) {
            sum += get(i, COUNT);
        }
        return sum;
    }

    /** Takes the count of a branch's cell from its child. */
    void recount(int cell) {
        set(cell, COUNT, children[cell].countBefore(children[cell].size));
    }

    /** Makes room for a cell. */
    void open(int cell) {
        copy(cell, this, cell + 1, size - cell);
        size++;
    }

    void close(int cell) {
        size--;
        copy(cell + 1, this, cell, size - cell);
    }

    /** Moves the cells from {@code first} on to the end of another page. */
    void moveTo(TreePage target, int first) {
        copy(first, target, target.size, size - first);
        target.size += size - first;
        size = first;
    }

    /** Puts this leaf after another in the chain of leaves. */
    void linkAfter(TreePage left) {
        previous = left;
        next = left.next;
        left.next = this;
        if (next != null) {
            next.previous = this;
        }
    }

    /** Saves this page, and then those below it in order. */
    void save(Tape tape) {
        tape.flag(leaf);
        transferCells(tape);
        for (int cell = 0; !leaf && cell < size; cell++) {
            children[cell].save(tape);
        }
    }

    void transferCells(Tape tape) {
        size = tape.number(size);
        tape.words(cells, size * WORDS);
    }

    void unlink() {
        if (previous != null) {
            previous.next = next;
        }
        if (next != null) {
            next.previous = previous;
        }
        previous = null;
        next = null;
    }

    private void copy(int from, TreePage target, int to, int count) {
        System.arraycopy(cells, from * WORDS, target.cells, to * WORDS, count * WORDS);
        if (!isLeaf()) {
            System.arraycopy(children, from, target.children, to, count);
        }
    }
}
