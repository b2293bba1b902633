package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.TreePage.CAPACITY;
import static io.freshet.dataflow.state.TreePage.COUNT;
import static io.freshet.dataflow.state.TreePage.HIGH;
import static io.freshet.dataflow.state.TreePage.LOW;

import io.freshet.core.Check;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree whose pages hold the first sixteen bytes of each key, so that most comparisons are of two words. The rest
 * of a longer key lies in an arena. Sparse leaves are merged; branches are only removed once empty.
 *
 * <p>A big tree is rarely in the cache, so changes to it wait for each other and go down the tree together, a level at a
 * time. Their cache misses then overlap.
 */
final class BTree implements RankedBag, Tape.Part {
    private static final int BATCH = Sizes.of(32, 4);
    /** Trees of fewer pages take each change at once. */
    private static final int CACHED_PAGES = Sizes.of(64, 2);

    private final HeapStore store;
    private final Arena tails;

    /** Whether branches keep their children's counts, for which every change must go down from the root. */
    private final boolean ranked;

    private final TreeKey sought;
    private TreePage root;
    private int pages;
    private long entries;
    /** Counts splits and merges, after which a leaf that was found before may be the wrong one. */
    private int reshapes;

    private TreeKey[] waitingKeys = {};
    private final long[] waitingDiffs = new long[BATCH];
    private int waiting;

    /** Keeps the compiler from dropping loads that only warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    BTree(HeapStore store, boolean ranked) {
        this.ranked = ranked;
        this.store = store;
        this.tails = new Arena(store);
        this.sought = new TreeKey(tails);
        this.root = newPage(true);
    }

    @Override
    public void add(ByteArrayList key, long diff) {
        if (ranked || pages < CACHED_PAGES) {
            addFromRoot(sought.load(key), diff);
            return;
        }
        if (waitingKeys.length == 0) {
            waitingKeys = new TreeKey[BATCH];
            Arrays.setAll(waitingKeys, _ -> new TreeKey(tails));
        }
        waitingKeys[waiting].load(key);
        waitingDiffs[waiting++] = diff;
        if (waiting == BATCH) {
            addWaiting();
        }
    }

    @Override
    public long count(ByteArrayList key) {
        TreePage leaf = leafFor(key);
        int cell = sought.cellIn(leaf);
        return cell >= 0 ? leaf.get(cell, COUNT) : 0;
    }

    @Override
    public Cursor cursor() {
        return new LeafCursor();
    }

    /** The sum of the counts of all lesser keys, in a ranked tree. */
    long countBefore(ByteArrayList key) {
        sought.load(key);
        long before = 0;
        TreePage page = root;
        while (!page.isLeaf()) {
            int cell = sought.childIn(page);
            before += page.countBefore(cell);
            page = page.children[cell];
        }
        int cell = sought.cellIn(page);
        return before + page.countBefore(cell >= 0 ? cell : ~cell);
    }

    @Override
    public void copyKeyAt(int prefix, long place, ByteArrayList out) {
        Check.that(ranked, "a place was sought in a tree that doesn't count");
        long left = countBefore(RankSearch.startOf(prefix)) + place;
        for (TreePage page = root; ; ) {
            int cell = 0;
            while (left >= page.get(cell, COUNT)) {
                left -= page.get(cell++, COUNT);
            }
            if (page.isLeaf()) {
                sought.copy(page, cell, out);
                return;
            }
            page = page.children[cell];
        }
    }

    /** How many keys a settled tree has. */
    long entries() {
        return entries;
    }

    boolean isEmpty() {
        return root.size == 0 && waiting == 0;
    }

    /** Makes the changes that are waiting, after which reading changes nothing that {@link #forEach} uses. */
    void settle() {
        if (waiting > 0) {
            addWaiting();
        }
    }

    /** Visits a settled tree in order. Another thread may do this while the owner reads. */
    void forEach(ObjLongConsumer<ByteArrayList> visitor) {
        TreeKey reader = new TreeKey(tails);
        ByteArrayList key = new ByteArrayList();
        TreePage first = root;
        while (!first.isLeaf()) {
            first = first.children[0];
        }
        for (TreePage leaf = first; leaf != null; leaf = leaf.next) {
            for (int cell = 0; cell < leaf.size; cell++) {
                reader.copy(leaf, cell, key);
                visitor.accept(key, leaf.get(cell, COUNT));
            }
        }
    }

    @Override
    public void transfer(Tape tape) {
        settle();
        tails.transfer(tape);
        entries = tape.word(entries);
        if (tape.isLoading()) {
            Check.that(isEmpty(), "a tree is loaded over another");
            forget(root);
            root = load(tape, new ArrayList<>());
        } else {
            root.save(tape);
        }
    }

    private TreePage load(Tape tape, List<TreePage> leaves) {
        TreePage page = newPage(tape.flag(false));
        page.transferCells(tape);
        if (page.isLeaf()) {
            if (!leaves.isEmpty()) {
                page.linkAfter(leaves.removeLast());
            }
            leaves.add(page);
        }
        for (int cell = 0; !page.isLeaf() && cell < page.size; cell++) {
            page.children[cell] = load(tape, leaves);
        }
        return page;
    }

    private void addWaiting() {
        TreePage[] leaves = findWaitingLeaves();
        int shape = reshapes;
        for (int i = 0; i < waiting; i++) {
            TreePage leaf = leaves[i];
            if (shape == reshapes && leaf.size > CAPACITY / 4 && leaf.size < CAPACITY - 1) {
                addToLeaf(leaf, waitingKeys[i], waitingDiffs[i]);
            } else {
                addFromRoot(waitingKeys[i], waitingDiffs[i]);
            }
        }
        waiting = 0;
    }

    private TreePage[] findWaitingLeaves() {
        // Stores into a new array skip the collector's write barrier, whose fence would keep the misses apart.
        TreePage[] waitingPages = new TreePage[waiting];
        Arrays.fill(waitingPages, root);
        long sum = 0;
        while (!waitingPages[0].isLeaf()) {
            for (int i = 0; i < waiting; i++) {
                waitingPages[i] = waitingPages[i].children[waitingKeys[i].childIn(waitingPages[i])];
            }
            for (int i = 0; i < waiting; i++) {
                sum += waitingPages[i].size;
            }
            for (int i = 0; i < waiting; i++) {
                sum += waitingPages[i].touch();
            }
        }
        touched = sum;
        return waitingPages;
    }

    private void addFromRoot(TreeKey key, long diff) {
        add(root, key, diff);
        if (root.size == CAPACITY) {
            TreePage parent = newPage(false);
            parent.size = 1;
            parent.children[0] = root;
            root = parent;
            split(parent, 0);
        }
        while (!root.isLeaf() && root.size == 1) {
            forget(root);
            root = root.children[0];
        }
    }

    private void add(TreePage page, TreeKey key, long diff) {
        if (page.isLeaf()) {
            addToLeaf(page, key, diff);
            return;
        }
        int cell = key.childIn(page);
        TreePage child = page.children[cell];
        add(child, key, diff);
        if (ranked) {
            page.set(cell, COUNT, Counts.add(page.get(cell, COUNT), diff));
        }
        if (child.size == CAPACITY) {
            split(page, cell);
        } else if (child.size == 0) {
            removeChild(page, cell);
        } else if (child.isLeaf() && child.size < CAPACITY / 4 && page.size > 1) {
            mergeIfSparse(page, Math.max(cell, 1));
        }
    }

    private void addToLeaf(TreePage leaf, TreeKey key, long diff) {
        int cell = key.cellIn(leaf);
        if (cell < 0) {
            cell = ~cell;
            leaf.open(cell);
            entries++;
            key.store(leaf, cell);
            leaf.set(cell, COUNT, 0);
        }
        long sum = Counts.add(leaf.get(cell, COUNT), diff);
        leaf.set(cell, COUNT, sum);
        if (sum == 0) {
            leaf.freeTail(cell, tails);
            leaf.close(cell);
            entries--;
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
        parent.setTail(cell + 1, tails, tails.page(tail), Arena.offset(tail), right.keyLength(0));
        if (left.isLeaf()) {
            right.linkAfter(left);
        } else {
            right.freeTail(0, tails);
        }
        if (ranked) {
            parent.recount(cell);
            parent.recount(cell + 1);
        }
    }

    /** Merges a leaf into the one before it, if that leaves room to grow. */
    private void mergeIfSparse(TreePage parent, int cell) {
        TreePage left = parent.children[cell - 1];
        TreePage right = parent.children[cell];
        if (left.size + right.size <= CAPACITY / 4 * 3) {
            right.moveTo(left, 0);
            removeChild(parent, cell);
            if (ranked) {
                parent.recount(cell - 1);
            }
        }
    }

    private void removeChild(TreePage parent, int cell) {
        forget(parent.children[cell]);
        parent.freeTail(cell, tails);
        parent.close(cell);
        if (cell == 0 && parent.size > 0) {
            parent.freeTail(0, tails);
        }
    }

    private TreePage newPage(boolean leaf) {
        store.account(TreePage.BYTES);
        pages++;
        reshapes++;
        return new TreePage(leaf);
    }

    private void forget(TreePage page) {
        store.account(-TreePage.BYTES);
        pages--;
        reshapes++;
        page.unlink();
    }

    /** The leaf that holds a key's place, after every waiting change. It leaves the key in {@link #sought}. */
    private TreePage leafFor(ByteArrayList key) {
        settle();
        sought.load(key);
        TreePage page = root;
        while (!page.isLeaf()) {
            page = page.children[sought.childIn(page)];
        }
        return page;
    }

    private final class LeafCursor implements Cursor {
        private TreePage leaf = root;
        private int cell;

        @Override
        public boolean seek(ByteArrayList key) {
            standAt(key);
            cell--;
            return next();
        }

        @Override
        public boolean seekBefore(ByteArrayList key) {
            standAt(key);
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
            sought.copy(leaf, cell, out);
        }

        private void standAt(ByteArrayList key) {
            leaf = leafFor(key);
            int found = sought.cellIn(leaf);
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
