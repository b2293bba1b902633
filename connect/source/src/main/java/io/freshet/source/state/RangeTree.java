package io.freshet.source.state;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keys in the order of their {@link Ranks}, kept in a map that has no order, so that it spills like any other.
 *
 * <p>It is a trie on four bits at a time of each key's {@link Spot}. An inner node is one word, with a bit for each child. A leaf is a NULL and
 * then ranks and keys, unsorted, and is split when it is long. A node is found by its depth and path alone, so a change starts at the depth of the
 * last one, and mostly reads and writes a single leaf.
 */
public final class RangeTree {
    private static final int MOST_LEAF_BYTES = 768;
    private static final int BITS = 4;
    private static final int CHILDREN = 1 << BITS;
    private static final int DIGITS_IN_A_WORD = Long.SIZE / BITS;
    private static final int MOST_DEPTH = 2 * DIGITS_IN_A_WORD;

    private final SpillingMap nodes = new SpillingMap();
    private final RowBuilder name = new RowBuilder();
    private final RowBuilder written = new RowBuilder();
    private int depth;

    /** A place in the order: 128 unsigned bits, of a rank and then a key's hash. */
    public record Spot(long high, long low) {
        public static final Spot FIRST = new Spot(0, 0);

        public static Spot firstOf(long rank) {
            return new Spot(rank ^ Long.MIN_VALUE, 0);
        }

        static Spot of(long rank, Slice key) {
            return new Spot(rank ^ Long.MIN_VALUE, key.hash());
        }

        public long rank() {
            return high ^ Long.MIN_VALUE;
        }

        boolean isBefore(Spot other) {
            return high != other.high
                    ? Long.compareUnsigned(high, other.high) < 0
                    : Long.compareUnsigned(low, other.low) < 0;
        }

        /** Which child of a node at this depth it lies under. */
        int digit(int depth) {
            return (int) ((depth < DIGITS_IN_A_WORD ? high : low) >>> shift(depth)) & (CHILDREN - 1);
        }

        /** The first under the node at this depth. */
        Spot cutTo(int depth) {
            return new Spot(high & firstDigits(depth), low & firstDigits(depth - DIGITS_IN_A_WORD));
        }

        /** The first under a child of the node that starts here. */
        Spot child(int depth, long digit) {
            return depth < DIGITS_IN_A_WORD
                    ? new Spot(high | digit << shift(depth), low)
                    : new Spot(high, low | digit << shift(depth));
        }

        private static int shift(int depth) {
            return Long.SIZE - BITS * (depth % DIGITS_IN_A_WORD + 1);
        }

        private static long firstDigits(int count) {
            return count <= 0 ? 0 : count >= DIGITS_IN_A_WORD ? -1 : -1L << (Long.SIZE - BITS * count);
        }
    }

    public record Entry(Spot spot, Slice key) {}

    /** Reads the keys of a stretch, some at a time. The tree may change in between. */
    public static final class Cursor {
        private final RowMapView nodes;
        private final RowBuilder name = new RowBuilder();
        private final long lastRank;
        private @Nullable Spot next;

        private Cursor(RowMapView nodes, Spot from, long lastRank) {
            this.nodes = nodes;
            this.next = from;
            this.lastRank = lastRank;
        }

        /** Where it goes on, or null at the end. */
        public @Nullable Spot next() {
            return next;
        }

        /** Copies of at least so many keys, if there are, and at most a leaf's more. */
        public List<Slice> take(int count) {
            return takeEntries(count).stream().map(Entry::key).collect(Collectors.toCollection(ArrayList::new));
        }

        /** The same with their spots, in order, so that a later cursor can begin at any of them. */
        public List<Entry> takeInOrder(int count) {
            List<Entry> entries = takeEntries(count);
            entries.sort((one, other) -> one.spot.isBefore(other.spot) ? -1 : other.spot.isBefore(one.spot) ? 1 : 0);
            return entries;
        }

        private List<Entry> takeEntries(int count) {
            List<Entry> entries = new ArrayList<>();
            next = next == null ? null : collect(Spot.FIRST, 0, next, entries, count);
            return entries;
        }

        /** Returns null once it has passed the whole node. */
        private @Nullable Spot collect(Spot start, int depth, Spot from, List<Entry> keys, int count) {
            if (keys.size() >= count) {
                return start.isBefore(from) ? from : start;
            }
            Slice node = nodes.get(nameOf(start, depth, name));
            if (node != null && isLeaf(node)) {
                forEachIn(node, (rank, key) -> {
                    Spot spot = Spot.of(rank, key);
                    if (rank <= lastRank && !spot.isBefore(from)) {
                        keys.add(new Entry(spot, key.copy()));
                    }
                });
                return null;
            }
            long children = node == null ? 0 : childrenOf(node);
            for (int digit = start.isBefore(from) ? from.digit(depth) : 0; digit < CHILDREN; digit++) {
                Spot child = start.child(depth, digit);
                Spot rest = (children >>> digit & 1) == 0 || child.rank() > lastRank
                        ? null
                        : collect(child, depth + 1, from, keys, count);
                if (rest != null) {
                    return rest;
                }
            }
            return null;
        }
    }

    private interface Entries {
        void visit(long rank, Slice key);
    }

    /** One that is frozen sees the tree as it is now, for good. */
    public Cursor cursor(Spot from, long lastRank, boolean frozen) {
        return new Cursor(frozen ? nodes.image() : nodes, from, lastRank);
    }

    SpillingMap nodes() {
        return nodes;
    }

    /** Adds a key that is not there. */
    void add(long rank, Slice key) {
        Spot spot = Spot.of(rank, key);
        Slice node = descend(spot);
        if (node != null && !isLeaf(node)) {
            write(spot, node, written.clear().addWord(childrenOf(node) | 1L << spot.digit(depth)));
            depth++;
            node = null;
        }
        if (node == null) {
            written.clear().addNull();
        } else {
            written.clear().addEncoded(node.data(), node.offset(), node.length());
        }
        written.addWord(rank).addBytes(key.data(), key.offset(), key.length());
        if (node == null || written.length() <= MOST_LEAF_BYTES || depth == MOST_DEPTH) {
            write(spot, node, written);
            return;
        }
        Slice moved = Slice.of(written.toBytes());
        write(spot, node, written.clear().addWord(0));
        forEachIn(moved, this::add);
    }

    /** Removes a key that is there. */
    void remove(long rank, Slice key) {
        Spot spot = Spot.of(rank, key);
        Slice leaf = Check.notNull(descend(spot), "an indexed key's leaf");
        byte[] data = leaf.data();
        int end = leaf.offset() + leaf.length();
        int at = leaf.offset() + 1;
        while (at < end
                && !(RowFormat.word(data, at) == rank && keyAfter(data, at).equals(key))) {
            at = RowFormat.skip(data, at, 2);
        }
        Check.that(isLeaf(leaf) && at < end, "a range index lacks a row of rank %d", rank);
        int after = RowFormat.skip(data, at, 2);
        written.clear().addEncoded(data, leaf.offset(), at - leaf.offset()).addEncoded(data, after, end - after);
        // A leaf with no key and an inner node with no child are each one byte.
        Slice node = leaf;
        while (written.length() == 1 && depth > 0) {
            nodes.replace(nameOf(spot, depth, name), node, null);
            depth--;
            node = Check.notNull(nodes.get(nameOf(spot, depth, name)), "a node's parent");
            written.clear().addWord(childrenOf(node) & ~(1L << spot.digit(depth)));
        }
        write(spot, node, written);
    }

    /** The deepest node on the way to a spot, whose {@link #depth} it notes. An empty tree may have none. */
    private @Nullable Slice descend(Spot spot) {
        Slice node = nodes.get(nameOf(spot, depth, name));
        while (node == null && depth > 0) {
            node = nodes.get(nameOf(spot, --depth, name));
        }
        while (node != null && !isLeaf(node) && (childrenOf(node) >>> spot.digit(depth) & 1) != 0) {
            node = nodes.get(nameOf(spot, ++depth, name));
        }
        return node;
    }

    private void write(Spot spot, @Nullable Slice present, RowBuilder contents) {
        nodes.replace(nameOf(spot, depth, name), present, Slice.of(contents));
    }

    private static Slice nameOf(Spot spot, int depth, RowBuilder name) {
        Spot path = spot.cutTo(depth);
        return Slice.of(name.clear().addWord(path.rank()).addWord(path.low).addWord(depth));
    }

    private static boolean isLeaf(Slice node) {
        return node.data()[node.offset()] == RowFormat.NULL;
    }

    private static long childrenOf(Slice inner) {
        return RowFormat.word(inner.data(), inner.offset());
    }

    private static Slice keyAfter(byte[] leaf, int rankAt) {
        int at = RowFormat.skip(leaf, rankAt);
        return new Slice(leaf, RowFormat.payloadOffset(leaf, at), RowFormat.payloadLength(leaf, at));
    }

    private static void forEachIn(Slice leaf, Entries entries) {
        byte[] data = leaf.data();
        for (int at = leaf.offset() + 1; at < leaf.offset() + leaf.length(); at = RowFormat.skip(data, at, 2)) {
            entries.visit(RowFormat.word(data, at), keyAfter(data, at));
        }
    }
}
