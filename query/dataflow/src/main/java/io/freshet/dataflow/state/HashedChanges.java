package io.freshet.dataflow.state;

import static io.freshet.dataflow.state.SortedChain.HEADER;
import static io.freshet.dataflow.state.SortedChain.NEXT;
import static io.freshet.dataflow.state.SortedChain.STRING;
import static io.freshet.dataflow.state.StateStore.NONE;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.ObjLongConsumer;

/**
 * Changes to strings that start with a hash. Buckets are in the order of the hashes, and a change is just put at the front of
 * its bucket's chain, which is sorted when it is read. A long chain, such as a hot key's, moves to the tree only if it changes again
 * after that, since many are never searched.
 */
final class HashedChanges extends Changes {
    private static final int LONGEST_STRING = 1 << 20;

    // A bucket is its first record, then its chain's length up to that of a long one, and then two bits for each of its
    // hashes.
    private static final int LENGTH_SHIFT = Integer.SIZE;
    private static final int LONG_CHAIN = 15;
    private static final int SIGNATURE_SHIFT = LENGTH_SHIFT + 4;
    private static final long IN_TREE = -1;

    private static final int USUAL_CHAIN = 2;

    /** So many chains are walked side by side, so that their cache misses overlap. */
    private static final int WALKED_TOGETHER = 64;

    private final Arena arena = new Arena(memory);
    private final ByteArrayList moved = new ByteArrayList(0);

    /** The long chains that have been searched since they last changed, by bucket. Only the owner's thread uses it. */
    private final Int2ObjectMap<SortedChain> searched = new Int2ObjectOpenHashMap<>(0);

    private final int firstBuckets;
    private long[] buckets = {0};
    private long chained;

    /** The sum of the lengths that the buckets show. More buckets would not shorten a hot key's chain. */
    private long crowd;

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
        if (crowd >= 2L * USUAL_CHAIN * buckets.length || buckets.length < firstBuckets) {
            grow(Math.max(2 * USUAL_CHAIN, Math.ceilDiv(firstBuckets, buckets.length)));
        }
        int hash = LayerCursor.prefixOf(string.elements(), string.size());
        int at = bucketOf(hash);
        if ((lengthOf(buckets[at]) == LONG_CHAIN && (buckets[at] == IN_TREE || searched.containsKey(at)))
                || diff != (byte) diff
                || string.size() > LONGEST_STRING) {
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
        Sweep chains = new Sweep(visitor);
        tree.forEach((inTree, count) -> {
            chains.visitUpTo(bucketOf(LayerCursor.prefixOf(inTree.elements(), inTree.size())));
            visitor.accept(inTree, count);
        });
        chains.visitUpTo(buckets.length);
    }

    /** It serves only {@link SummingCursor#seekStart}, since it may end after the sought string's hash. */
    @Override
    LayerCursor cursor() {
        return new ChainCursor();
    }

    @Override
    void prefetch(long[] hashes, int count, boolean sought) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += buckets[bucketOf((int) hashes[i])];
        }
        touched = sum;
        if (sought && count > 1) {
            int[] records = new int[count];
            int chains = 0;
            for (int i = 0; i < count; i++) {
                long bucket = buckets[bucketOf((int) hashes[i])];
                records[chains] = (int) bucket;
                chains += lengthOf(bucket) < LONG_CHAIN && mayHave(bucket, (int) hashes[i]) ? 1 : 0;
            }
            walk(records, chains);
        }
    }

    @Override
    boolean mayHave(int hash) {
        return mayHave(buckets[bucketOf(hash)], hash);
    }

    @Override
    public void transfer(Tape tape) {
        tree.transfer(tape);
        arena.transfer(tape);
        chained = tape.word(chained);
        crowd = tape.word(crowd);
        int count = tape.number(buckets.length);
        if (tape.isLoading()) {
            setBuckets(count);
        }
        tape.words(buckets, count);
    }

    private int bucketOf(int hash) {
        return HashFilter.partOf(hash, buckets.length);
    }

    private static int lengthOf(long bucket) {
        return (int) (bucket >>> LENGTH_SHIFT) & LONG_CHAIN;
    }

    private static int firstOf(long bucket) {
        return bucket == IN_TREE ? NONE : (int) bucket;
    }

    private static boolean mayHave(long bucket, int hash) {
        return (~bucket & signatureOf(hash)) == 0;
    }

    /** From the hash's low bits, since the high ones chose the bucket. */
    private static long signatureOf(int hash) {
        int bits = Long.SIZE - SIGNATURE_SHIFT;
        return ((1L << HashFilter.partOf(hash << 25, bits)) | (1L << HashFilter.partOf(hash << 18, bits)))
                << SIGNATURE_SHIFT;
    }

    /** Called for each bucket in turn, it has the chains in the cache before they are needed. It overwrites {@code firsts}. */
    private void walkAhead(long[] table, int next, int[] firsts) {
        if (next % WALKED_TOGETHER != 0) {
            return;
        }
        int chains = 0;
        for (int at = next; at < Math.min(next + WALKED_TOGETHER, table.length); at++) {
            firsts[chains] = (int) table[at];
            chains += table[at] != 0 && lengthOf(table[at]) < LONG_CHAIN ? 1 : 0;
        }
        walk(firsts, chains);
    }

    /** Brings short chains into the cache, given their first records, which it overwrites. */
    private void walk(int[] records, int count) {
        for (int open = count; open > 0; ) {
            for (int i = 0; i < open; i++) {
                records[i] = arena.getInt(records[i], NEXT);
            }
            int stillOpen = 0;
            for (int i = 0; i < open; i++) {
                records[stillOpen] = records[i];
                stillOpen += records[i] == NONE ? 0 : 1;
            }
            open = stillOpen;
        }
    }

    private void link(int record, int hash) {
        int at = bucketOf(hash);
        long bucket = buckets[at];
        int added = lengthOf(bucket) == LONG_CHAIN ? 0 : 1;
        arena.putInt(record, NEXT, (int) bucket);
        buckets[at] = ((bucket >>> LENGTH_SHIFT) + added) << LENGTH_SHIFT | signatureOf(hash) | record;
        crowd += added;
    }

    private void moveToTree(int at) {
        if (buckets[at] == IN_TREE) {
            return;
        }
        for (int record = (int) buckets[at]; record != NONE; chained--) {
            int next = arena.getInt(record, NEXT);
            moved.clear();
            moved.addElements(
                    0, arena.page(record), Arena.offset(record) + STRING, SortedChain.lengthOf(arena, record));
            tree.add(moved, SortedChain.diffOf(arena, record));
            arena.free(record, STRING + moved.size());
            record = next;
        }
        crowd -= lengthOf(buckets[at]);
        buckets[at] = IN_TREE;
        searched.remove(at);
    }

    /** Each bucket becomes so many neighbours. */
    private void grow(int times) {
        long[] old = buckets;
        setBuckets(old.length * times);
        searched.clear();
        crowd = 0;
        int[] firsts = new int[WALKED_TOGETHER];
        for (int at = 0; at < old.length; at++) {
            walkAhead(old, at, firsts);
            for (int record = firstOf(old[at]); record != NONE; ) {
                int next = arena.getInt(record, NEXT);
                link(record, hashOf(record));
                record = next;
            }
        }
        // Only the neighbours that have strings in the tree stay there, or one early hot key would keep many from their
        // chains.
        tree.settle();
        tree.forEach(
                (string, _) -> buckets[bucketOf(LayerCursor.prefixOf(string.elements(), string.size()))] = IN_TREE);
    }

    private void setBuckets(int count) {
        memory.account((long) Long.BYTES * (count - buckets.length));
        buckets = new long[count];
    }

    private int hashOf(int record) {
        return arena.getBigEndianInt(record, STRING);
    }

    /** Goes through the chains in order, on any thread. */
    private final class Sweep {
        private final ObjLongConsumer<ByteArrayList> visitor;
        private final SortedChain chain = new SortedChain(arena);
        private final ByteArrayList string = new ByteArrayList();
        private final int[] firsts = new int[WALKED_TOGETHER];
        private int next;

        Sweep(ObjLongConsumer<ByteArrayList> visitor) {
            this.visitor = visitor;
        }

        void visitUpTo(int end) {
            for (; next < end; next++) {
                walkAhead(buckets, next, firsts);
                chain.of(firstOf(buckets[next]));
                for (int place = 0; place < chain.size(); place++) {
                    chain.copy(place, string);
                    visitor.accept(string, chain.count(place));
                }
            }
        }
    }

    /** Reads one chain in order, or else the tree. It changes neither, since other searches may be open. */
    private final class ChainCursor extends TreeCursor {
        private final SortedChain own = new SortedChain(arena);
        private final ByteArrayList entry = new ByteArrayList();
        private SortedChain longChain = own;
        private boolean isLong;
        private boolean inTree;
        private int place;

        ChainCursor() {
            super(tree);
        }

        @Override
        boolean mayHave(int hash) {
            return HashedChanges.this.mayHave(hash);
        }

        @Override
        public boolean seek(ByteArrayList sought) {
            int hash = prefixOf(sought.elements(), sought.size());
            int at = bucketOf(hash);
            inTree = buckets[at] == IN_TREE;
            if (inTree) {
                return super.seek(sought);
            }
            isLong = lengthOf(buckets[at]) == LONG_CHAIN;
            if (isLong) {
                longChain = searched.computeIfAbsent(at, _ -> new SortedChain(arena).of((int) buckets[at]));
            } else {
                own.clear();
                for (int record = (int) buckets[at]; record != NONE; record = arena.getInt(record, NEXT)) {
                    if (hashOf(record) == hash) {
                        own.add(record);
                    }
                }
                own.sort();
            }
            place = chain().placeOf(sought);
            return next();
        }

        @Override
        public boolean next() {
            if (inTree) {
                return super.next();
            }
            if (place == chain().size()) {
                return false;
            }
            chain().copy(place, entry);
            standAt(entry.elements(), entry.size(), chain().count(place++));
            return true;
        }

        private SortedChain chain() {
            return isLong ? longChain : own;
        }
    }
}
