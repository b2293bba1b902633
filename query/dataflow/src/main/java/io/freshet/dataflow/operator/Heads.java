package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.Counts;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The rows of partitions, in order, where the first few are quick to reach. They are the partition's <em>head</em>, a string in its own entry. The
 * others, if there are any, are its <em>tail</em>, in a tree that all partitions share. Every row of a head comes before every row of its tail.
 *
 * <p>A head is a list of cells, each a count and then a row's {@link TreeKeys key} without the partition. Between flushes a count may be negative.
 */
final class Heads {
    /** How many words it needs in each partition's entry, from the first. */
    static final int WORDS = 2;

    /** The head's blob in the low half, and in the high half where its last cell starts. */
    private static final int HEAD = 0;

    /** Twice the tail's rows, plus one while it may have any cells. */
    private static final int TAIL = 1;

    /** A longer head costs more to search and copy than the tree does. It then passes half of its cells on. */
    private static final int HEAD_BYTES = Sizes.of(2040, 150);

    private static final int CACHE_LINE = 64;
    private static final int FETCHED_BYTES = 4 * CACHE_LINE;

    private final KeyedTable partitions;
    private final Blobs blobs;
    private final SortedBag tails;
    private final SortedBag.Cursor inTails;
    private final boolean keepsTails;
    private final RowBuilder next = new RowBuilder();
    private final ByteArrayList moved = new ByteArrayList();

    // The head that was opened last.
    private byte[] page = next.data();
    private int start;
    private int end;

    /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** Tails needn't be kept if no row is ever taken back. */
    Heads(KeyedTable partitions, boolean keepsTails, StateStore store) {
        this.partitions = partitions;
        this.keepsTails = keepsTails;
        this.blobs = partitions.blobs(HEAD);
        this.tails = store.sortedBag();
        this.inTails = tails.cursor();
    }

    /** Loads the heads of these partitions in loops without dependencies, so that their cache misses overlap. */
    void prefetch(int[] entries, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            int blob = (int) partitions.word(entries[i], HEAD);
            sum += blob == StateStore.NONE ? 0 : blobs.length(blob);
        }
        for (int i = 0; i < count; i++) {
            open(entries[i]);
            for (int at = Math.min(end, start + FETCHED_BYTES) - 1; at > start; at -= CACHE_LINE) {
                sum += page[at];
            }
        }
        fetched = sum;
    }

    /** Adds a row to the partition's tail if it belongs there, and says whether it did. The key's partition is filled in. */
    boolean addToTail(int partition, ByteArrayList key, long diff) {
        if ((partitions.word(partition, TAIL) & 1) == 0) {
            return false;
        }
        open(partition);
        if (start < end && compare(start + (int) (partitions.word(partition, HEAD) >>> Integer.SIZE), key) >= 0) {
            return false;
        }
        store(partition, key, diff);
        return true;
    }

    /**
     * Adds a row to the partition's head, which keeps at least {@code kept} cells.
     *
     * @param beforeShown runs first, unless that many rows come before this one
     */
    void addToHead(int partition, ByteArrayList key, long diff, int kept, IntConsumer beforeShown) {
        open(partition);
        int at = start;
        int previous = start;
        long place = 0;
        int order = 1;
        for (; at < end && (order = compare(at, key)) < 0; at = after(page, at)) {
            place += RowFormat.word(page, at);
            previous = at;
        }
        if (place < kept) {
            beforeShown.accept(partition);
        }
        int rest = order == 0 ? after(page, at) : at;
        long count = order == 0 ? Counts.add(RowFormat.word(page, at), diff) : diff;
        next.clear().addEncoded(page, start, at - start);
        if (count != 0) {
            next.addWord(count).addBytes(key.elements(), Integer.BYTES, key.size() - Integer.BYTES);
        }
        int last = rest < end
                ? (int) (partitions.word(partition, HEAD) >>> Integer.SIZE) + next.length() - (rest - start)
                : (count != 0 ? at : previous) - start;
        next.addEncoded(page, rest, end - rest);
        if (next.length() > HEAD_BYTES) {
            shorten(partition, kept);
        } else {
            replace(partition, next.length(), last);
        }
    }

    /** Takes rows from the tail until the head has so many, or all. No count may be negative. */
    void refill(int partition, int rows) {
        if (partitions.word(partition, TAIL) > 1 && keepsTails) {
            open(partition);
            long has = 0;
            for (int at = start; at < end && has < rows; at = after(page, at)) {
                has += RowFormat.word(page, at);
            }
            if (has < rows) {
                takeFromTail(partition, rows - has);
            }
        }
        if (partitions.word(partition, TAIL) == 1) {
            partitions.setWord(partition, TAIL, 0);
        }
    }

    boolean isEmpty(int partition) {
        return (int) partitions.word(partition, HEAD) == StateStore.NONE;
    }

    /** Appends the cells of the head's first so many rows. */
    void copyFirst(int partition, int rows, RowBuilder out) {
        open(partition);
        int at = start;
        for (long copied = 0; at < end && copied < rows; at = after(page, at)) {
            copied += RowFormat.word(page, at);
        }
        out.addBytes(page, start, at - start);
    }

    /** Where the cell after this one starts. */
    static int after(byte[] cells, int cell) {
        return RowFormat.skip(cells, RowFormat.skip(cells, cell));
    }

    private void takeFromTail(int partition, long rows) {
        next.clear().addEncoded(page, start, end - start);
        int last = 0;
        // A few more than are needed, so that the next loss costs no search.
        for (long left = rows;
                (left > 0 || next.length() < HEAD_BYTES / 8)
                        && TreeKeys.seekFirst(inTails, partitions.id(partition), moved); ) {
            inTails.copyKey(moved);
            long count = inTails.count();
            last = next.length();
            next.addWord(count).addBytes(moved.elements(), Integer.BYTES, moved.size() - Integer.BYTES);
            store(partition, moved, -count);
            left -= count;
        }
        replace(partition, next.length(), last);
    }

    private void shorten(int partition, int kept) {
        byte[] cells = next.data();
        int last = 0;
        int length = 0;
        for (int cell = 0; length < next.length() && (cell < kept || length < HEAD_BYTES / 2); cell++) {
            last = length;
            length = after(cells, length);
        }
        for (int at = length; at < next.length(); at = after(cells, at)) {
            int key = RowFormat.skip(cells, at);
            TreeKeys.start(moved, 0)
                    .addElements(
                            Integer.BYTES,
                            cells,
                            RowFormat.payloadOffset(cells, key),
                            RowFormat.payloadLength(cells, key));
            store(partition, moved, RowFormat.word(cells, at));
        }
        replace(partition, length, last);
    }

    private void store(int partition, ByteArrayList key, long diff) {
        if (keepsTails) {
            TreeKeys.setGroup(key, partitions.id(partition));
            tails.add(key, diff);
        }
        partitions.setWord(partition, TAIL, Counts.add(partitions.word(partition, TAIL), Counts.multiply(2, diff)) | 1);
    }

    /** Makes the first bytes of {@link #next} the partition's head. */
    private void replace(int partition, int length, int last) {
        if (!isEmpty(partition)) {
            blobs.remove((int) partitions.word(partition, HEAD));
        }
        partitions.setWord(
                partition,
                HEAD,
                length == 0 ? StateStore.NONE : (long) last << Integer.SIZE | blobs.add(next.data(), 0, length));
    }

    private void open(int partition) {
        int blob = (int) partitions.word(partition, HEAD);
        start = 0;
        end = 0;
        if (blob != StateStore.NONE) {
            page = blobs.page(blob);
            start = blobs.start(blob);
            end = start + blobs.length(blob);
        }
    }

    private int compare(int cell, ByteArrayList key) {
        int at = RowFormat.skip(page, cell);
        int from = RowFormat.payloadOffset(page, at);
        return Arrays.compareUnsigned(
                page, from, from + RowFormat.payloadLength(page, at), key.elements(), Integer.BYTES, key.size());
    }
}
