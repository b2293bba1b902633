package io.freshet.mirror.runs;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowFormat;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;

/** Goes through the rows of one run in a stretch of places. */
final class RowWalk {
    private final PlacedRows rows;
    private final int sign;
    private final Blocks.Window window = new Blocks.Window();
    private long from;
    private long to;
    private int firstBlock;
    private int block;
    private int lastBlock;
    private long count;
    private int offset;
    private int length;

    /** Of the present row, or -1 until it is asked for. */
    private long place;

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads of prefetch.
    private int touched;

    /** Takes rows in order. */
    @FunctionalInterface
    interface Sink {
        void add(long place, long count, byte[] data, int offset, int length);
    }

    RowWalk(PlacedRows rows, int sign) {
        this.rows = rows;
        this.sign = sign;
    }

    static long placeOf(byte[] row, int offset, int length) {
        return Hashing.hash(row, offset, length) >>> Integer.SIZE;
    }

    /** Gives the sum of the runs in a stretch that is not empty, in order. A row's count may be zero. */
    static void merge(List<Run> runs, long from, long to, Sink sink) {
        ObjectHeapPriorityQueue<RowWalk> others = new ObjectHeapPriorityQueue<>(runs.size(), RowWalk::compareTo);
        for (Run run : runs) {
            RowWalk walk = run.walk().over(from, to);
            if (walk.next()) {
                others.enqueue(walk);
            }
        }
        while (!others.isEmpty()) {
            others.dequeue().giveWhileFirst(others, sink);
        }
    }

    /** Most rows come from the biggest run, and cost one comparison. */
    private void giveWhileFirst(ObjectHeapPriorityQueue<RowWalk> others, Sink sink) {
        do {
            // Sums of some of the runs may overflow, and come back into range with the rest.
            long sum = count;
            int order;
            while ((order = others.isEmpty() ? -1 : compareTo(others.first())) == 0) {
                sum += others.first().count;
                if (others.first().next()) {
                    others.changed();
                } else {
                    others.dequeue();
                }
            }
            if (order > 0) {
                others.enqueue(this);
                return;
            }
            sink.add(place(), sum, window.data, offset, length);
        } while (next());
    }

    /** Hints that the rows at these places, which all have some, are about to be read. */
    void prefetch(long[] places, int size) {
        if (size > 1) {
            int[] blocks = new int[size];
            Arrays.setAll(blocks, i -> rows.blockOf(places[i]));
            touched = rows.blocks().touch(blocks, size);
        }
    }

    /** Stands before the first row of a stretch that is not empty. */
    RowWalk over(long firstPlace, long endPlace) {
        from = firstPlace;
        to = endPlace;
        firstBlock = rows.blockOf(firstPlace);
        lastBlock = rows.blockOf(endPlace - 1);
        block = firstBlock;
        load();
        return this;
    }

    boolean next() {
        while (true) {
            int at = offset + length;
            if (at < window.end) {
                byte[] data = window.data;
                count = sign * RowFormat.word(data, at);
                at = RowFormat.skip(data, at);
                length = (int) RowFormat.word(data, at);
                offset = RowFormat.skip(data, at);
                place = -1;
                if (block == lastBlock && place() >= to) {
                    return false;
                }
                if (block != firstBlock || place() >= from) {
                    return true;
                }
            } else if (block < lastBlock) {
                block++;
                load();
            } else {
                return false;
            }
        }
    }

    long place() {
        if (place < 0) {
            place = placeOf(window.data, offset, length);
        }
        return place;
    }

    /** Whether another row of the same place follows this one. */
    boolean sharesPlace() {
        int at = offset + length;
        if (at >= window.end) {
            return false;
        }
        at = RowFormat.skip(window.data, at);
        return placeOf(window.data, RowFormat.skip(window.data, at), (int) RowFormat.word(window.data, at)) == place();
    }

    byte[] data() {
        return window.data;
    }

    int offset() {
        return offset;
    }

    void addTo(RowSink sink) {
        sink.add(count, window.data, offset, length);
    }

    private void load() {
        rows.blocks().load(block, window);
        offset = window.start;
        length = 0;
    }

    private int compareTo(RowWalk other) {
        return place() != other.place()
                ? Long.compare(place, other.place)
                : Arrays.compareUnsigned(
                        window.data,
                        offset,
                        offset + length,
                        other.window.data,
                        other.offset,
                        other.offset + other.length);
    }
}
