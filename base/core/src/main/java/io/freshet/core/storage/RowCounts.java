package io.freshet.core.storage;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;

/** Rows with counts other than zero, to be read: a live {@link RowMultiset}, or an image of one. */
public sealed class RowCounts permits RowMultiset {
    private static final Slice ONE = newWord(1);

    private final RowMapView counts;

    RowCounts(RowMapView counts) {
        this.counts = counts;
    }

    /** Reads a map whose values are counts, each one word. */
    public static RowCounts of(RowMapView counts) {
        return new RowCounts(counts);
    }

    /** Sees rows. It must not change the multiset that it is visiting. */
    @FunctionalInterface
    public interface Visitor {
        void visit(Slice row, long count);
    }

    /** The number of different rows. */
    public long size() {
        return counts.size();
    }

    public boolean isEmpty() {
        return counts.size() == 0;
    }

    /** About the length of all the different rows together. */
    public long byteSize() {
        return counts.byteSize();
    }

    /** The row's count, which is 0 if it is absent. */
    public long count(Slice row) {
        Slice count = counts.get(row);
        return count == null ? 0 : decode(count);
    }

    public void forEach(Visitor visitor) {
        counts.forEach((row, count) -> visitor.visit(row, decode(count)));
    }

    /**
     * Visits the next few hundred rows. Start from 0, and go on from the result until it is {@link RowMapView#END}. A
     * live multiset may change between calls: no row is seen twice, and none that stays throughout is missed.
     */
    public long scanPage(long from, Visitor visitor) {
        long end = counts.pageEnd(from);
        scan(from, end, visitor);
        return end;
    }

    /** Visits the rows whose places are at least {@code from} and less than {@code to}. */
    public void scan(long from, long to, Visitor visitor) {
        counts.scan(from, to, (row, count) -> visitor.visit(row, decode(count)));
    }

    /** Like {@link #scanPage}, but adds pages to {@code out} until it has at least {@code bytes} or none is left. */
    public long copyTo(RowBatch.Builder out, long from, int bytes) {
        long place = from;
        while (place < RowMapView.END && out.byteSize() < bytes) {
            place = scanPage(place, (row, count) -> out.add(count, row.data(), row.offset(), row.length()));
        }
        return place;
    }

    /** All rows with their counts. */
    public RowBatch toBatch() {
        RowBatch.Builder out = RowBatch.builder();
        copyTo(out, 0, Integer.MAX_VALUE);
        return out.build();
    }

    static Slice encode(long count) {
        return count == 1 ? ONE : newWord(count);
    }

    private static Slice newWord(long count) {
        byte[] word = new byte[RowFormat.SLACK];
        return new Slice(word, 0, RowFormat.putWord(word, 0, count));
    }

    static long decode(Slice count) {
        return RowFormat.word(count.data(), count.offset());
    }
}
