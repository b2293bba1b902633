package io.freshet.dataflow.operator;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.Counts;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.function.IntConsumer;

/**
 * The rows of partitions, in order, where the first few are quick to reach. They are the partition's <em>head</em>, a string in its own entry. The
 * others, if there are any, are its <em>tail</em>, in a tree that all partitions share. Every row of a head comes before every row of its tail.
 *
 * <p>A head is a list of cells, with room to grow. A cell is a row, wrapped in one value, and then its count unless that is 1. Between flushes a count
 * may be negative.
 */
final class Heads {
    /** How many words it needs in each partition's entry, from the first. */
    static final int WORDS = 3;

    /** The head's blob in the low half, and in the high half how much of it the cells take. */
    private static final int HEAD = 0;

    /** Twice the tail's rows, plus one while it may have any cells. */
    private static final int TAIL = 1;

    /** How many rows are shown in the low half, and in the high half where the head's last cell starts. */
    private static final int SHAPE = 2;

    /** A longer head costs more to search than the tree does. It then passes half of its cells on. */
    private static final int HEAD_BYTES = Sizes.of(1600, 60);

    /** Four cache lines. */
    private static final int FETCHED_BYTES = 256;

    private static final int SIZE_STEP = 16;

    private final KeyedTable partitions;
    private final EncodedOrder order;
    private final Blobs blobs;
    private final SortedBag tails;
    private final SortedBag.Cursor inTails;
    private final boolean keepsTails;
    private final RowBuilder cell = new RowBuilder();
    private final ByteArrayList key = new ByteArrayList();
    private int[] cellStarts = IntArrays.EMPTY_ARRAY;

    // The head that was opened last.
    private byte[] page = ByteArrays.EMPTY_ARRAY;
    private int start;
    private int end;

    /** Where the cell starts that is before the one which was last sought. */
    private int previous;

    /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** If no row is ever taken back, only the shown ones need be kept. */
    Heads(KeyedTable partitions, EncodedOrder order, boolean keepsTails, StateStore store) {
        this.partitions = partitions;
        this.order = order;
        this.keepsTails = keepsTails;
        this.blobs = partitions.blobs(HEAD);
        this.tails = store.sortedBag();
        this.inTails = tails.cursor();
    }

    /** Where the cell after this one starts, in cells that end there. */
    static int after(byte[] cells, int cell, int end) {
        int at = RowFormat.skip(cells, cell);
        return at < end && RowFormat.tag(cells, at) == RowFormat.WORD ? RowFormat.skip(cells, at) : at;
    }

    static long countOf(byte[] cells, int cell, int end) {
        int at = RowFormat.skip(cells, cell);
        return at < end && RowFormat.tag(cells, at) == RowFormat.WORD ? RowFormat.word(cells, at) : 1;
    }

    /** Loads the heads of these partitions in loops without dependencies, so that their cache misses overlap. */
    void prefetch(int[] entries, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            long head = partitions.word(entries[i], HEAD);
            if ((int) head != StateStore.NONE) {
                byte[] cells = blobs.page((int) head);
                int from = blobs.start((int) head);
                int last = Math.min(high(head), FETCHED_BYTES) - 1;
                sum += cells[from] + cells[from + last / 3] + cells[from + 2 * last / 3] + cells[from + last];
            }
        }
        fetched = sum;
    }

    int limit(int partition) {
        return (int) partitions.word(partition, SHAPE);
    }

    /**
     * Adds a row to a partition that shows so many.
     *
     * @param beforeShown runs first, unless that many rows come before this one
     */
    void add(int partition, byte[] row, int offset, int length, long diff, int limit, IntConsumer beforeShown) {
        open(partition);
        int last = start + high(partitions.word(partition, SHAPE));
        if ((partitions.word(partition, TAIL) & 1) != 0
                && (start == end || order.compare(page, last, row, offset, length) < 0)) {
            store(partition, row, offset, length, diff);
            return;
        }
        int at = diff < 0 ? findEqual(row, offset, length) : end;
        at = at < end ? at : findPlace(row, offset, length);
        partitions.setWord(partition, SHAPE, word(last - start, limit));
        if (isAmongFirst(at, limit)) {
            beforeShown.accept(partition);
        }
        boolean isThere = at < end && holds(at, row, offset, length);
        int rest = isThere ? after(page, at, end) : at;
        writeCell(row, offset, length, isThere ? Counts.add(countOf(page, at, end), diff) : diff);
        last = rest < end ? last + cell.length() - (rest - at) : cell.length() > 0 ? at : previous;
        partitions.setWord(partition, SHAPE, word(last - start, limit));
        splice(partition, at, rest);
        if (end - start > HEAD_BYTES || !keepsTails) {
            shorten(partition, limit);
        }
    }

    /** Opens the partition's head, and takes rows from its tail until it has all that are shown. No count may be negative. */
    void refill(int partition) {
        open(partition);
        if (partitions.word(partition, TAIL) > 1 && keepsTails) {
            long missing = limit(partition);
            for (int at = start; at < end && missing > 0; at = after(page, at, end)) {
                missing -= countOf(page, at, end);
            }
            if (missing > 0) {
                takeFromTail(partition, missing);
            }
        }
        if (partitions.word(partition, TAIL) == 1) {
            partitions.setWord(partition, TAIL, 0);
        }
    }

    /** The array of the head that was opened or changed last. */
    byte[] page() {
        return page;
    }

    int start() {
        return start;
    }

    /** Where the cells of that head's first so many rows end. */
    int endOfFirst(int rows) {
        int at = start;
        for (long left = rows; at < end && left > 0; at = after(page, at, end)) {
            left -= countOf(page, at, end);
        }
        return at;
    }

    private boolean isAmongFirst(int place, int rows) {
        long left = rows;
        for (int at = start; at < place && left > 0; at = after(page, at, end)) {
            left -= countOf(page, at, end);
        }
        return left > 0;
    }

    /** The row's cell, or the end. A row that is taken back is nearly always there, and finding it needs no order. */
    private int findEqual(byte[] row, int offset, int length) {
        int at = start;
        for (previous = start; at < end && !holds(at, row, offset, length); at = after(page, at, end)) {
            previous = at;
        }
        return at;
    }

    private boolean holds(int at, byte[] row, int offset, int length) {
        return RowFormat.payloadLength(page, at) == length
                && Bytes.equal(page, RowFormat.payloadOffset(page, at), row, offset, length);
    }

    /** The first cell that is not before the row, or the end. A new row is often the first. */
    private int findPlace(byte[] row, int offset, int length) {
        previous = start;
        if (start == end || order.compare(page, start, row, offset, length) >= 0) {
            return start;
        }
        int cells = 0;
        for (int at = start; at < end; at = after(page, at, end)) {
            if (cells == cellStarts.length) {
                cellStarts = IntArrays.grow(cellStarts, cells + 1);
            }
            cellStarts[cells++] = at;
        }
        int low = 1;
        for (int high = cells; low < high; ) {
            int middle = (low + high) >>> 1;
            if (order.compare(page, cellStarts[middle], row, offset, length) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        previous = cellStarts[low - 1];
        return low < cells ? cellStarts[low] : end;
    }

    private void writeCell(byte[] row, int offset, int length, long count) {
        cell.clear();
        if (count != 0) {
            cell.addBytes(row, offset, length);
            if (count != 1) {
                cell.addWord(count);
            }
        }
    }

    /** It takes a few more than are needed, so that the next loss costs no search. */
    private void takeFromTail(int partition, long rows) {
        for (long left = rows;
                (left > 0 || end - start < HEAD_BYTES / 8)
                        && TreeKeys.seekFirst(inTails, partitions.id(partition), key); ) {
            inTails.copyKey(key);
            long count = inTails.count();
            writeCell(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key), count);
            tails.add(key, -count);
            countInTail(partition, -count);
            partitions.setWord(partition, SHAPE, word(end - start, limit(partition)));
            splice(partition, end, end);
            left -= count;
        }
    }

    private void shorten(int partition, int kept) {
        int last = start;
        int cut = start;
        for (int cells = 0; cut < end && (cells < kept || (keepsTails && cut - start < HEAD_BYTES / 2)); cells++) {
            last = cut;
            cut = after(page, cut, end);
        }
        for (int at = cut; at < end; at = after(page, at, end)) {
            store(
                    partition,
                    page,
                    RowFormat.payloadOffset(page, at),
                    RowFormat.payloadLength(page, at),
                    countOf(page, at, end));
        }
        partitions.setWord(partition, SHAPE, word(last - start, kept));
        cell.clear();
        splice(partition, cut, end);
    }

    private void store(int partition, byte[] row, int offset, int length, long diff) {
        if (keepsTails) {
            order.writeKey(partitions.id(partition), row, offset, length, key);
            tails.add(key, diff);
        }
        countInTail(partition, diff);
    }

    private void countInTail(int partition, long diff) {
        partitions.setWord(partition, TAIL, Counts.add(partitions.word(partition, TAIL), Counts.multiply(2, diff)) | 1);
    }

    /** Puts {@link #cell} in place of a part of the open head. */
    private void splice(int partition, int from, int to) {
        int blob = (int) partitions.word(partition, HEAD);
        int length = end - start + cell.length() - (to - from);
        int room = blob == StateStore.NONE ? 0 : blobs.length(blob);
        int target = length > room || roomFor(length) < room / 2 || length == 0 ? StateStore.NONE : blob;
        byte[] targetPage = page;
        int targetStart = start;
        if (target == StateStore.NONE && length > 0) {
            target = blobs.allocate(roomFor(length));
            targetPage = blobs.page(target);
            targetStart = blobs.start(target);
            System.arraycopy(page, start, targetPage, targetStart, from - start);
        }
        int at = targetStart + from - start;
        System.arraycopy(page, to, targetPage, at + cell.length(), end - to);
        System.arraycopy(cell.data(), 0, targetPage, at, cell.length());
        if (target != blob && blob != StateStore.NONE) {
            blobs.remove(blob);
        }
        partitions.setWord(partition, HEAD, word(length, target));
        page = targetPage;
        start = targetStart;
        end = start + length;
    }

    /** With the length that is kept before it, a blob is a multiple of the step, so that freed ones are soon used again. */
    private static int roomFor(int length) {
        return Math.ceilDiv(length + length / 4 + Integer.BYTES, SIZE_STEP) * SIZE_STEP - Integer.BYTES;
    }

    private void open(int partition) {
        long head = partitions.word(partition, HEAD);
        start = 0;
        if ((int) head != StateStore.NONE) {
            page = blobs.page((int) head);
            start = blobs.start((int) head);
        }
        end = start + high(head);
    }

    private static long word(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }

    private static int high(long word) {
        return (int) (word >>> Integer.SIZE);
    }
}
