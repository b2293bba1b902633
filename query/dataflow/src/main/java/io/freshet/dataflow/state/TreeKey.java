package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.TreePage.HEAD_BYTES;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A key that is being sought in a {@link BTree}, split as the tree's cells are. */
final class TreeKey {
    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final Arena tails;
    // The words have their sign flipped, so that signed order is the bytes' order.
    private long high;
    private long low;
    private byte[] tail = ByteArrays.EMPTY_ARRAY;
    private int length;

    /** @param tails where the tree keeps the bytes of its keys after the sixteenth */
    TreeKey(Arena tails) {
        this.tails = tails;
    }

    TreeKey load(ByteArrayList key) {
        key.ensureCapacity(HEAD_BYTES);
        length = key.size();
        high = headWord(key.elements(), 0);
        low = headWord(key.elements(), Long.BYTES);
        if (length > HEAD_BYTES) {
            if (length - HEAD_BYTES > tail.length) {
                tail = ByteArrays.grow(tail, length - HEAD_BYTES, 0);
            }
            key.getElements(HEAD_BYTES, tail, 0, length - HEAD_BYTES);
        }
        return this;
    }

    /** Writes this key to a cell. */
    void store(TreePage page, int cell) {
        page.set(cell, TreePage.HIGH, high);
        page.set(cell, TreePage.LOW, low);
        page.setTail(cell, tails, tail, 0, length);
    }

    /** Replaces the contents of {@code out} with a cell's key. */
    void copy(TreePage page, int cell, ByteArrayList out) {
        int keyLength = page.keyLength(cell);
        out.ensureCapacity(HEAD_BYTES);
        out.size(keyLength);
        BIG_ENDIAN.set(out.elements(), 0, page.get(cell, TreePage.HIGH) ^ Long.MIN_VALUE);
        BIG_ENDIAN.set(out.elements(), Long.BYTES, page.get(cell, TreePage.LOW) ^ Long.MIN_VALUE);
        if (keyLength > HEAD_BYTES) {
            int record = page.tailRecord(cell);
            System.arraycopy(
                    tails.page(record), Arena.offset(record), out.elements(), HEAD_BYTES, keyLength - HEAD_BYTES);
        }
    }

    /** The child of a branch that holds this key's place. */
    int childIn(TreePage branch) {
        int cell = search(branch, 1);
        return cell >= 0 ? cell : ~cell - 1;
    }

    /** This key's cell in a leaf, or the complement of where it belongs. */
    int cellIn(TreePage leaf) {
        return search(leaf, 0);
    }

    private int search(TreePage page, int first) {
        int from = first;
        int to = page.size;
        while (from < to) {
            int middle = (from + to) >>> 1;
            int order = compare(page, middle);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return ~from;
    }

    private int compare(TreePage page, int cell) {
        if (page.get(cell, TreePage.HIGH) != high) {
            return Long.compare(page.get(cell, TreePage.HIGH), high);
        }
        if (page.get(cell, TreePage.LOW) != low) {
            return Long.compare(page.get(cell, TreePage.LOW), low);
        }
        int cellLength = page.keyLength(cell);
        if (cellLength <= HEAD_BYTES || length <= HEAD_BYTES) {
            return Integer.compare(cellLength, length);
        }
        int record = page.tailRecord(cell);
        int start = Arena.offset(record);
        return Arrays.compareUnsigned(
                tails.page(record), start, start + cellLength - HEAD_BYTES, tail, 0, length - HEAD_BYTES);
    }

    private long headWord(byte[] key, int at) {
        int missing = Math.clamp((long) at + Long.BYTES - length, 0, Long.BYTES);
        long word = missing == Long.BYTES ? 0 : (long) BIG_ENDIAN.get(key, at) & -1L << (Byte.SIZE * missing);
        return word ^ Long.MIN_VALUE;
    }
}
