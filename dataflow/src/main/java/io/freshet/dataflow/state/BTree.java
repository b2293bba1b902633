package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.TreePage.CAPACITY;
import static io.freshet.dataflow.state.TreePage.COUNT;
import static io.freshet.dataflow.state.TreePage.HIGH;
import static io.freshet.dataflow.state.TreePage.LOW;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree whose pages hold the first sixteen bytes of each key, so that most comparisons are of two words. The rest
 * of a longer key lies in an arena. Sparse leaves are merged; branches are only removed once empty.
 */
final class BTree implements SortedBag {
    private static final VarHandle BIG_ENDIAN =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    private final HeapStore store;
    private final Arena tails;
    private TreePage root;

    // The key being sought. Its words have their sign flipped, so that signed order is the bytes' order.
    private long high;
    private long low;
    private byte[] key = ByteArrays.EMPTY_ARRAY;
    private int length;

    /** The count that the last {@link #add} left. */
    private long sum;

    BTree(HeapStore store) {
        this.store = store;
        this.tails = new Arena(store);
        this.root = newPage(true);
    }

    @Override
    public long add(ByteArrayList added, long diff) {
        if (diff == 0) {
            return countOf(added);
        }
        load(added);
        add(root, diff);
        if (root.size == CAPACITY) {
            TreePage parent = newPage(false);
            parent.size = 1;
            parent.children[0] = root;
            root = parent;
            split(parent, 0);
        }
        while (!root.isLeaf() && root.size == 1) {
            store.account(-TreePage.BYTES);
            root = root.children[0];
        }
        return sum;
    }

    @Override
    public Cursor cursor() {
        return new LeafCursor();
    }

    private long countOf(ByteArrayList sought) {
        TreePage leaf = leafFor(sought);
        int cell = search(leaf, 0);
        return cell >= 0 ? leaf.get(cell, COUNT) : 0;
    }

    private void add(TreePage page, long diff) {
        if (page.isLeaf()) {
            addToLeaf(page, diff);
            return;
        }
        int cell = childFor(page);
        TreePage child = page.children[cell];
        add(child, diff);
        if (child.size == CAPACITY) {
            split(page, cell);
        } else if (child.size == 0) {
            removeChild(page, cell);
        } else if (child.isLeaf() && child.size < CAPACITY / 4 && page.size > 1) {
            mergeIfSparse(page, Math.max(cell, 1));
        }
    }

    private void addToLeaf(TreePage leaf, long diff) {
        int cell = search(leaf, 0);
        if (cell < 0) {
            cell = ~cell;
            leaf.open(cell);
            leaf.set(cell, HIGH, high);
            leaf.set(cell, LOW, low);
            leaf.set(cell, COUNT, 0);
            leaf.setTail(cell, storeTail(key, HEAD_BYTES, length), length);
        }
        sum = leaf.get(cell, COUNT) + diff;
        leaf.set(cell, COUNT, sum);
        if (sum == 0) {
            freeTail(leaf, cell);
            leaf.close(cell);
        }
    }

    private void split(TreePage parent, int cell) {
        TreePage left = parent.children[cell];
        TreePage right = newPage(left.isLeaf());
        left.moveTo(right, CAPACITY / 2);
        parent.open(cell + 1);
        parent.children[cell + 1] = right;
        parent.set(cell + 1, HIGH, right.get(0, HIGH));
        parent.set(cell + 1, LOW, right.get(0, LOW));
        int tail = right.tailRecord(0);
        int keyLength = right.keyLength(0);
        parent.setTail(cell + 1, storeTail(tails.page(tail), Arena.offset(tail), keyLength), keyLength);
        if (left.isLeaf()) {
            right.linkAfter(left);
        } else {
            freeTail(right, 0);
        }
    }

    /** Merges a leaf into the one before it, if that leaves room to grow. */
    private void mergeIfSparse(TreePage parent, int cell) {
        TreePage left = parent.children[cell - 1];
        TreePage right = parent.children[cell];
        if (left.size + right.size <= CAPACITY / 4 * 3) {
            right.moveTo(left, 0);
            removeChild(parent, cell);
        }
    }

    private void removeChild(TreePage parent, int cell) {
        store.account(-TreePage.BYTES);
        parent.children[cell].unlink();
        freeTail(parent, cell);
        parent.close(cell);
        if (cell == 0 && parent.size > 0) {
            freeTail(parent, 0);
        }
    }

    private int storeTail(byte[] bytes, int offset, int keyLength) {
        if (keyLength <= HEAD_BYTES) {
            return StateStore.NONE;
        }
        int record = tails.allocate(keyLength - HEAD_BYTES);
        tails.putBytes(record, 0, bytes, offset, keyLength - HEAD_BYTES);
        return record;
    }

    private void freeTail(TreePage page, int cell) {
        if (page.keyLength(cell) > HEAD_BYTES) {
            tails.free(page.tailRecord(cell), page.keyLength(cell) - HEAD_BYTES);
        }
        page.setTail(cell, StateStore.NONE, 0);
    }

    private TreePage newPage(boolean leaf) {
        store.account(TreePage.BYTES);
        return new TreePage(leaf);
    }

    private void load(ByteArrayList sought) {
        sought.ensureCapacity(HEAD_BYTES);
        key = sought.elements();
        length = sought.size();
        high = headWord(0);
        low = headWord(Long.BYTES);
    }

    private long headWord(int at) {
        int missing = Math.clamp((long) at + Long.BYTES - length, 0, Long.BYTES);
        long word = missing == Long.BYTES ? 0 : (long) BIG_ENDIAN.get(key, at) & -1L << (Byte.SIZE * missing);
        return word ^ Long.MIN_VALUE;
    }

    private TreePage leafFor(ByteArrayList sought) {
        load(sought);
        TreePage page = root;
        while (!page.isLeaf()) {
            page = page.children[childFor(page)];
        }
        return page;
    }

    private int childFor(TreePage branch) {
        int cell = search(branch, 1);
        return cell >= 0 ? cell : ~cell - 1;
    }

    /**
     * The sought key's cell, or the complement of where it belongs. Scanning the first words in order beats a binary
     * search here, because the page's cache lines then load together.
     */
    private int search(TreePage page, int first) {
        long[] cells = page.cells;
        int from = first;
        int to = first;
        for (int cell = first; cell < page.size; cell++) {
            long word = cells[cell * TreePage.WORDS];
            from += word < high ? 1 : 0;
            to += word <= high ? 1 : 0;
        }
        while (from < to) {
            int middle = (from + to) >>> 1;
            int order = compareAfterHigh(page, middle);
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

    private int compareAfterHigh(TreePage page, int cell) {
        if (page.get(cell, LOW) != low) {
            return Long.compare(page.get(cell, LOW), low);
        }
        int cellLength = page.keyLength(cell);
        if (cellLength <= HEAD_BYTES || length <= HEAD_BYTES) {
            return Integer.compare(cellLength, length);
        }
        int tail = page.tailRecord(cell);
        int start = Arena.offset(tail);
        return Arrays.compareUnsigned(
                tails.page(tail), start, start + cellLength - HEAD_BYTES, key, HEAD_BYTES, length);
    }

    private final class LeafCursor implements Cursor {
        private TreePage leaf = root;
        private int cell;

        @Override
        public boolean seek(ByteArrayList sought) {
            standAt(sought);
            cell--;
            return next();
        }

        @Override
        public boolean seekBefore(ByteArrayList sought) {
            standAt(sought);
            return previous();
        }

        @Override
        public boolean next() {
            cell++;
            if (cell < leaf.size) {
                return true;
            }
            cell = 0;
            return enter(leaf.next);
        }

        @Override
        public boolean previous() {
            if (cell == 0) {
                if (!enter(leaf.previous)) {
                    return false;
                }
                cell = leaf.size;
            }
            cell--;
            return true;
        }

        @Override
        public int prefix() {
            return (int) ((leaf.get(cell, HIGH) ^ Long.MIN_VALUE) >>> Integer.SIZE);
        }

        @Override
        public long count() {
            return leaf.get(cell, COUNT);
        }

        @Override
        public void copyKey(ByteArrayList out) {
            int keyLength = leaf.keyLength(cell);
            out.ensureCapacity(HEAD_BYTES);
            out.size(keyLength);
            BIG_ENDIAN.set(out.elements(), 0, leaf.get(cell, HIGH) ^ Long.MIN_VALUE);
            BIG_ENDIAN.set(out.elements(), Long.BYTES, leaf.get(cell, LOW) ^ Long.MIN_VALUE);
            if (keyLength > HEAD_BYTES) {
                int tail = leaf.tailRecord(cell);
                System.arraycopy(
                        tails.page(tail), Arena.offset(tail), out.elements(), HEAD_BYTES, keyLength - HEAD_BYTES);
            }
        }

        private void standAt(ByteArrayList sought) {
            leaf = leafFor(sought);
            int found = search(leaf, 0);
            cell = found >= 0 ? found : ~found;
        }

        private boolean enter(@Nullable TreePage neighbour) {
            if (neighbour != null) {
                leaf = neighbour;
            }
            return neighbour != null;
        }
    }
}
