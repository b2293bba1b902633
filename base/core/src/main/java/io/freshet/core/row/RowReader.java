package io.freshet.core.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlError;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Reusable random access to the values of one encoded row. */
public final class RowReader {
    private byte[] data = ByteArrays.EMPTY_ARRAY;
    private int[] starts = new int[16];
    private int columns;

    public RowReader wrap(byte[] row) {
        return wrap(row, 0, row.length);
    }

    public RowReader wrap(RowBatch.Cursor cursor) {
        return wrap(cursor.data(), cursor.offset(), cursor.length());
    }

    public RowReader wrap(byte[] row, int offset, int length) {
        return wrapFirst(row, offset, length, Integer.MAX_VALUE);
    }

    /** Looks at no more than so many of the row's values. */
    public RowReader wrapFirst(byte[] row, int offset, int length, int most) {
        data = row;
        columns = 0;
        starts[0] = offset;
        for (int at = offset; at < offset + length && columns < most; ) {
            at = RowFormat.skip(row, at);
            if (++columns == starts.length) {
                starts = IntArrays.grow(starts, columns + 1);
            }
            starts[columns] = at;
        }
        return this;
    }

    public int columns() {
        return columns;
    }

    public byte[] data() {
        return data;
    }

    /** Where a value's encoding starts in {@link #data}. */
    public int start(int column) {
        return starts[column];
    }

    /** Where a value's encoding ends in {@link #data}. */
    public int end(int column) {
        return starts[column + 1];
    }

    public byte tag(int column) {
        return RowFormat.tag(data, starts[column]);
    }

    public boolean isNull(int column) {
        return tag(column) == RowFormat.NULL;
    }

    public long word(int column) {
        return RowFormat.word(data, starts[column]);
    }

    /** Where the bytes of a bytes or error value start in {@link #data}. */
    public int offset(int column) {
        return RowFormat.payloadOffset(data, starts[column]);
    }

    public int length(int column) {
        return RowFormat.payloadLength(data, starts[column]);
    }

    public String text(int column) {
        return new String(data, offset(column), length(column), UTF_8);
    }

    public SqlError error(int column) {
        return SqlError.fromBytes(data, offset(column), length(column));
    }

    /** Adds the given columns of this row to {@code out}, in the given order. */
    public RowBuilder project(int[] kept, RowBuilder out) {
        for (int next = 0; next < kept.length; ) {
            int first = kept[next++];
            int last = first;
            // Neighbours are copied together.
            while (next < kept.length && kept[next] == last + 1) {
                last = kept[next++];
            }
            out.addEncoded(data, start(first), end(last) - start(first));
        }
        return out;
    }
}
