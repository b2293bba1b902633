package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.Slice;
import io.freshet.expr.SqlType;
import io.freshet.plan.IndexScan;
import io.freshet.plan.SortKey;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * All the rows of a view, in leaves that each hold one stretch of an order. As in {@link RowIndex}, a change is only
 * appended to its leaf, and what a lookup returns is immutable. A leaf is sorted only when it is split.
 */
final class OrderedIndex {
    private static final int LEAF_BYTES = 4 << 10;
    private static final int SLACK_ENTRIES = 16;

    private final KeyOrder order;
    private final List<Leaf> leaves = new ArrayList<>(List.of(new Leaf(Slice.EMPTY, List.of())));

    private static final class Leaf {
        /** No row before this one belongs here, except in the first leaf. */
        final Slice low;

        final List<RowBatch> sealed = new ArrayList<>(1);
        final long splitAt;
        final long firstEntries;
        RowBatch.Builder open = RowBatch.builder();
        long bytes;
        long entries;
        long rows;

        Leaf(Slice low, List<Entry> contents) {
            this.low = low;
            contents.forEach(entry -> add(entry.row, entry.count));
            this.splitAt = 2 * Math.max(bytes, LEAF_BYTES);
            this.firstEntries = entries;
            seal();
        }

        void add(Slice row, long diff) {
            open.add(diff, row.data(), row.offset(), row.length());
            bytes += 1 + row.length();
            entries++;
            rows += diff;
        }

        List<RowBatch> seal() {
            if (!open.isEmpty()) {
                sealed.add(open.build());
                open = RowBatch.builder();
            }
            return sealed;
        }
    }

    private record Entry(Slice row, long count) {}

    OrderedIndex(List<SortKey> keys, List<SqlType> types) {
        this.order = new KeyOrder(keys, types);
    }

    /** Adds changes, none of them an error. */
    void add(RowBatch changes) {
        for (RowBatch.Cursor change = changes.cursor(); change.next(); ) {
            Slice row = Slice.of(change);
            int place = leafOf(row);
            Leaf leaf = leaves.get(place);
            leaf.add(row, change.diff());
            if (leaf.bytes > leaf.splitAt
                    || leaf.rows == 0
                    || leaf.entries > Math.max(2 * leaf.rows, leaf.firstEntries) + SLACK_ENTRIES) {
                rebuild(place);
            }
        }
    }

    /** The places of the leaves that may hold rows of these stretches. */
    BitSet leavesOf(List<IndexScan.Stretch> stretches) {
        BitSet places = new BitSet();
        for (IndexScan.Stretch stretch : stretches) {
            ToIntFunction<Slice> toFirst = order.comparingTo(stretch.first());
            ToIntFunction<Slice> toLast = order.comparingTo(stretch.last());
            int first = lastLeafWhere(low -> toFirst.applyAsInt(low) < 0);
            places.set(first, Math.max(first, lastLeafWhere(low -> toLast.applyAsInt(low) <= 0)) + 1);
        }
        return places;
    }

    /** Of one run of leaves, the fewest from the scan's start that hold so many rows. */
    BitSet firstLeaves(BitSet run, IndexScan scan, long rows) {
        BitSet taken = new BitSet();
        int step = scan.backwards() ? -1 : 1;
        int place = scan.backwards() ? run.length() - 1 : run.nextSetBit(0);
        for (long counted = 0; counted < rows && place >= 0 && run.get(place); place += step) {
            taken.set(place);
            counted += leaves.get(place).rows;
        }
        return taken;
    }

    /** The first leaves of a run, and those after them that may hold a row which ties with one of theirs. */
    BitSet withTies(BitSet first, BitSet run, IndexScan scan) {
        BitSet taken = (BitSet) first.clone();
        int step = scan.backwards() ? -1 : 1;
        int place = scan.backwards() ? first.nextSetBit(0) - 1 : first.length();
        Slice edge = null;
        for (; place >= 0 && run.get(place); place += step) {
            Slice border = leaves.get(scan.backwards() ? place + 1 : place).low;
            edge = edge == null ? border : edge;
            if (order.compare(border, edge, scan.orderedKeys()) != 0) {
                break;
            }
            taken.set(place);
        }
        return taken;
    }

    /** Changes that add up to the rows of these leaves. */
    List<RowBatch> rowsOf(BitSet places) {
        List<RowBatch> rows = new ArrayList<>();
        places.stream().forEach(place -> rows.addAll(leaves.get(place).seal()));
        return rows;
    }

    /** Those of some changes that are errors, or belong in these leaves. */
    List<RowBatch> within(BitSet places, List<RowBatch> changes) {
        Batches kept = new Batches();
        for (RowBatch batch : changes) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                if (ErrorRows.isError(row) || places.get(leafOf(Slice.of(row)))) {
                    kept.add(row);
                }
            }
        }
        return kept.take();
    }

    private int leafOf(Slice row) {
        return lastLeafWhere(low -> order.compare(low, row) <= 0);
    }

    /** The last leaf whose lower bound passes a test that holds up to some point in the order, or else the first. */
    private int lastLeafWhere(Predicate<Slice> test) {
        int low = 0;
        for (int high = leaves.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (test.test(leaves.get(middle).low)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Adds a leaf up, and then splits it if it is still big, or removes it if it is empty. */
    private void rebuild(int place) {
        Leaf leaf = leaves.get(place);
        List<RowBatch> sum = RowSum.of(leaf.seal());
        List<Entry> entries = new ArrayList<>();
        for (RowBatch batch : sum) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                entries.add(new Entry(Slice.of(row), row.diff()));
            }
        }
        if (entries.isEmpty() && place > 0) {
            leaves.remove(place);
        } else if (entries.size() < 2 || Batches.byteSize(sum) < LEAF_BYTES + LEAF_BYTES / 2) {
            leaves.set(place, new Leaf(leaf.low, entries));
        } else {
            entries.sort(Comparator.comparing(Entry::row, order::compare));
            int half = entries.size() / 2;
            leaves.set(place, new Leaf(leaf.low, entries.subList(0, half)));
            leaves.add(place + 1, new Leaf(entries.get(half).row.copy(), entries.subList(half, entries.size())));
        }
    }
}
