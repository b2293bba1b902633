package io.freshet.gateway.live;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.store.rows.Batches;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;

/** A row of a live query behind its sort key. Rows that tie in the query's order are ordered by their encodings, so alike on every gateway. */
public final class SortedRow implements Comparable<SortedRow> {
    /** What it takes besides its bytes, with its places in a window and an answer. */
    private static final int OVERHEAD_BYTES = 64;

    private final byte[] bytes;
    private final int start;

    /** @param start where the sort key ends, and the row begins */
    SortedRow(byte[] bytes, int start) {
        this.bytes = bytes;
        this.start = start;
    }

    public RowReader readWith(RowReader reader) {
        return reader.wrap(bytes, start, bytes.length - start);
    }

    void addTo(Batches rows, long diff) {
        rows.add(diff, bytes, start, bytes.length - start);
    }

    List<Datum> values() {
        return Datum.fromRow(Arrays.copyOfRange(bytes, start, bytes.length));
    }

    public long heapBytes() {
        return OVERHEAD_BYTES + (long) bytes.length;
    }

    /** Whether it comes before every row that has this sort key. */
    boolean isBefore(ByteArrayList key) {
        return Arrays.compareUnsigned(bytes, 0, start, key.elements(), 0, key.size()) < 0;
    }

    /** Throws the first of its values that is an error. */
    void checkValues() {
        for (int at = start; at < bytes.length; at = RowFormat.skip(bytes, at)) {
            if (RowFormat.tag(bytes, at) == RowFormat.ERROR) {
                throw new RowReader()
                        .wrap(bytes, at, RowFormat.skip(bytes, at) - at)
                        .error(0)
                        .toException();
            }
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public int compareTo(SortedRow other) {
        // Two answers of a query share most rows, which then need not be fetched.
        return this == other ? 0 : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(Object other) {
        return this == other || (other instanceof SortedRow that && Arrays.equals(bytes, that.bytes));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
