package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.StateStore.NONE;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * Changes to strings that start with a hash. Buckets are in the order of the hashes, and a change is just put at the front of
 * its bucket's chain, which is sorted when it is read. A bucket that gets many, as a hot key's does, moves to the tree.
 */
final class HashedChanges extends Changes {
    // A record is the next of its chain, its string's length above a byte for its count, and the string.
    private static final int NEXT = 0;
    private static final int HEADER = 4;
    private static final int STRING = 8;
    private static final int LONGEST_STRING = 1 << 20;

    // A bucket is its first record, then its chain's length, and then two bits for each of its hashes.
    private static final int LENGTH_SHIFT = Integer.SIZE;
    private static final int LONGEST_CHAIN = 15;
    private static final int SIGNATURE_SHIFT = LENGTH_SHIFT + 4;
    private static final long IN_TREE = -1;

    private static final int USUAL_CHAIN = 2;

    private final Arena arena = new Arena(memory);
    private final ByteArrayList moved = new ByteArrayList(0);
    private final int firstBuckets;
    private long[] buckets = {0};
    private long chained;

    /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    /** @param expected how many changes are likely to come */
    HashedChanges(HeapStore store, long expected) {
        super(store, false);
        this.firstBuckets = (int) (expected / USUAL_CHAIN + 1);
    }

    @Override
    void add(ByteArrayList string, long diff) {
        if (chained >= 2L * USUAL_CHAIN * buckets.length || buckets.length < firstBuckets) {
            grow(Math.max(2, Math.ceilDiv(firstBuckets, buckets.length)));
        }
        int hash = LayerCursor.prefixOf(string.elements(), string.size());
        int at = HashFilter.partOf(hash, buckets.length);
        if (lengthOf(buckets[at]) == LONGEST_CHAIN || diff != (byte) diff || string.size() > LONGEST_STRING) {
            moveToTree(at);
            tree.add(string, diff);
            return;
        }
        int record = arena.allocate(STRING + string.size());
        arena.putInt(record, HEADER, string.size() << Byte.SIZE | ((int) diff & 0xFF));
        arena.putBytes(record, STRING, string.elements(), 0, string.size());
        link(record, hash);
        chained++;
    }

    @Override
    boolean isEmpty() {
        return chained == 0 && tree.isEmpty();
    }

    @Override
    long seal() {
        tree.settle();
        return chained + tree.entries();
    }

    @Override
    void forEach(ObjLongConsumer<ByteArrayList> visitor) {
        ChainCursor chain = new ChainCursor();
        int[] next = {0};
        tree.forEach((inTree, count) -> {
            int at = HashFilter.partOf(LayerCursor.prefixOf(inTree.elements(), inTree.size()), buckets.length);
            for (; next[0] < at; next[0]++) {
                chain.visit(buckets[next[0]], visitor);
            }
            visitor.accept(inTree, count);
        });
        for (; next[0] < buckets.length; next[0]++) {
            chain.visit(buckets[next[0]], visitor);
        }
    }

    /** It serves only {@link SummingCursor#seekStart}, since it may end after the sought string's hash. */
    @Override
    LayerCursor cursor() {
        return new ChainCursor();
    }

    @Override
    void prefetch(long[] hashes, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += buckets[HashFilter.partOf((int) hashes[i], buckets.length)];
        }
        touched = sum;
    }

    @Override
    public void transfer(Tape tape) {
        tree.transfer(tape);
        arena.transfer(tape);
        chained = tape.word(chained);
        int count = tape.number(buckets.length);
        if (tape.isLoading()) {
            setBuckets(count);
        }
        tape.words(buckets, count);
    }

    private static int lengthOf(long bucket) {
        return (int) (bucket >>> LENGTH_SHIFT) & LONGEST_CHAIN;
    }

    /** From the hash's low bits, since the high ones chose the bucket. */
    private static long signatureOf(int hash) {
        int bits = Long.SIZE - SIGNATURE_SHIFT;
        return ((1L << HashFilter.partOf(hash << 25, bits)) | (1L << HashFilter.partOf(hash << 18, bits)))
                << SIGNATURE_SHIFT;
    }

    private void link(int record, int hash) {
        int at = HashFilter.partOf(hash, buckets.length);
        long bucket = buckets[at];
        arena.putInt(record, NEXT, (int) bucket);
        buckets[at] = ((bucket >>> LENGTH_SHIFT) + 1) << LENGTH_SHIFT | signatureOf(hash) | record;
    }

    private void moveToTree(int at) {
        for (int record = buckets[at] == IN_TREE ? NONE : (int) buckets[at]; record != NONE; chained--) {
            int next = arena.getInt(record, NEXT);
            moved.clear();
            moved.addElements(0, arena.page(record), Arena.offset(record) + STRING, stringLength(record));
            tree.add(moved, diffOf(record));
            arena.free(record, STRING + moved.size());
            record = next;
        }
        buckets[at] = IN_TREE;
    }

    /** Each bucket becomes so many neighbours. */
    private void grow(int times) {
        long[] old = buckets;
        setBuckets(old.length * times);
        for (int at = 0; at < old.length; at++) {
            for (int record = old[at] == IN_TREE ? NONE : (int) old[at]; record != NONE; ) {
                int next = arena.getInt(record, NEXT);
                link(record, hashOf(record));
                record = next;
            }
        }
        // Only the neighbours that have strings in the tree stay there, or one early hot key would keep many from their
        // chains.
        tree.settle();
        tree.forEach((string, _) -> buckets[
                HashFilter.partOf(LayerCursor.prefixOf(string.elements(), string.size()), buckets.length)] = IN_TREE);
    }

    private void setBuckets(int count) {
        memory.account((long) Long.BYTES * (count - buckets.length));
        buckets = new long[count];
    }

    private int hashOf(int record) {
        return arena.getBigEndianInt(record, STRING);
    }

    private int stringLength(int record) {
        return arena.getInt(record, HEADER) >>> Byte.SIZE;
    }

    private int diffOf(int record) {
        return (byte) arena.getInt(record, HEADER);
    }

    private int compare(int record, byte[] other, int from, int length) {
        int start = Arena.offset(record) + STRING;
        return Arrays.compareUnsigned(
                arena.page(record), start, start + stringLength(record), other, from, from + length);
    }

    private int compare(int record, int other) {
        int order = Integer.compareUnsigned(hashOf(record), hashOf(other));
        return order != 0
                ? order
                : compare(record, arena.page(other), Arena.offset(other) + STRING, stringLength(other));
    }

    /** Reads one chain in order, or else the tree. */
    private final class ChainCursor extends TreeCursor {
        private final int[] records = new int[LONGEST_CHAIN];
        private final ByteArrayList entry = new ByteArrayList();
        private int size;
        private int taken;
        private boolean inTree;

        ChainCursor() {
            super(tree);
        }

        @Override
        boolean mayHave(int hash) {
            return (~buckets[HashFilter.partOf(hash, buckets.length)] & signatureOf(hash)) == 0;
        }

        @Override
        public boolean seek(ByteArrayList sought) {
            int hash = prefixOf(sought.elements(), sought.size());
            long bucket = buckets[HashFilter.partOf(hash, buckets.length)];
            inTree = bucket == IN_TREE;
            if (inTree) {
                return super.seek(sought);
            }
            size = 0;
            taken = 0;
            for (int record = (int) bucket; record != NONE; record = arena.getInt(record, NEXT)) {
                if (hashOf(record) == hash && compare(record, sought.elements(), 0, sought.size()) >= 0) {
                    insert(record);
                }
            }
            return next();
        }

        @Override
        public boolean next() {
            if (inTree) {
                return super.next();
            }
            while (taken < size) {
                int record = records[taken++];
                count = diffOf(record);
                while (taken < size && compare(records[taken], record) == 0) {
                    count += diffOf(records[taken++]);
                }
                if (count != 0) {
                    length = stringLength(record);
                    entry.size(length);
                    key = entry.elements();
                    System.arraycopy(arena.page(record), Arena.offset(record) + STRING, key, 0, length);
                    return true;
                }
            }
            return false;
        }

        void visit(long bucket, ObjLongConsumer<ByteArrayList> visitor) {
            size = 0;
            taken = 0;
            for (int record = bucket == IN_TREE ? NONE : (int) bucket;
                    record != NONE;
                    record = arena.getInt(record, NEXT)) {
                insert(record);
            }
            while (next()) {
                visitor.accept(entry, count);
            }
        }

        private void insert(int record) {
            int at = size++;
            for (; at > 0 && compare(records[at - 1], record) > 0; at--) {
                records[at] = records[at - 1];
            }
            records[at] = record;
        }
    }
}
