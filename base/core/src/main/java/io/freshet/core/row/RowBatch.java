package io.freshet.core.row;

import io.freshet.core.Bytes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Rows with signed counts, packed in one array: the unit of every delta, snapshot and result. An entry is its count
 * and its row's length, both as {@link RowFormat} words, and then the row. The same row may appear more than once.
 *
 * @param size the number of entries
 * @param data exactly those entries; never modified
 */
public record RowBatch(int size, byte[] data) {
    public static final RowBatch EMPTY = new RowBatch(0, ByteArrays.EMPTY_ARRAY);

    public static Builder builder() {
        return new Builder();
    }

    /** The entries of all these, in order. */
    public static RowBatch concat(List<RowBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        ByteBuffer data = ByteBuffer.allocate(
                batches.stream().mapToInt(RowBatch::byteSize).reduce(0, Math::addExact));
        int size = 0;
        for (RowBatch batch : batches) {
            data.put(batch.data);
            size += batch.size;
        }
        return new RowBatch(size, data.array());
    }

    public boolean isEmpty() {
        return size == 0;
    }

    public int byteSize() {
        return data.length;
    }

    /** A cursor that stands before the first entry. */
    public Cursor cursor() {
        return new Cursor(data);
    }

    /** Decodes every row into the first {@code width} columns. Counts are left out. */
    public Vector[] toColumns(int width) {
        Vector[] columns = new Vector[width];
        Arrays.setAll(columns, _ -> Vector.over(data, size));
        Cursor cursor = cursor();
        for (int row = 0; cursor.next(); row++) {
            int at = cursor.offset();
            for (Vector column : columns) {
                at = column.setEncoded(row, data, at);
            }
        }
        return columns;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RowBatch that && Arrays.equals(data, that.data);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(data);
    }

    @Override
    public String toString() {
        return "RowBatch[" + size + " entries, " + data.length + " bytes]";
    }

    /** Walks the entries without copying them. */
    public static final class Cursor {
        private final byte[] data;
        private long diff;
        private int offset;
        private int length;

        private Cursor(byte[] data) {
            this.data = data;
        }

        /** Moves to the next entry, if there is one. */
        public boolean next() {
            int at = offset + length;
            if (at >= data.length) {
                return false;
            }
            diff = RowFormat.word(data, at);
            at = RowFormat.skip(data, at);
            length = (int) RowFormat.word(data, at);
            offset = RowFormat.skip(data, at);
            return true;
        }

        /** How many copies of the row are added or, when negative, removed. */
        public long diff() {
            return diff;
        }

        public byte[] data() {
            return data;
        }

        public int offset() {
            return offset;
        }

        public int length() {
            return length;
        }

        public byte[] copyRow() {
            return Arrays.copyOfRange(data, offset, offset + length);
        }
    }

    /** Collects entries. It can be used again after {@link #build}. */
    public static final class Builder {
        private byte[] data = ByteArrays.EMPTY_ARRAY;
        private int length;
        private int size;

        private Builder() {}

        public Builder add(long diff, RowBuilder row) {
            return add(diff, row.data(), 0, row.length());
        }

        public Builder add(long diff, byte[] row) {
            return add(diff, row, 0, row.length);
        }

        /** Adds the entry that the cursor stands on. */
        public Builder add(Cursor entry) {
            return add(entry.diff, entry.data, entry.offset, entry.length);
        }

        public Builder add(long diff, byte[] row, int offset, int count) {
            int needed = Math.addExact(length, count + 2 * RowFormat.SLACK);
            // Storing the same array again would cost the collector's write barrier, which has a fence.
            if (needed > data.length) {
                data = Allowance.grow(data, needed, length);
            }
            length = RowFormat.putWord(data, length, diff);
            length = RowFormat.putWord(data, length, count);
            Bytes.append(row, offset, data, length, count);
            length += count;
            size++;
            return this;
        }

        public Builder addAll(RowBatch batch) {
            data = Allowance.grow(data, Math.addExact(length, batch.data.length), length);
            System.arraycopy(batch.data, 0, data, length, batch.data.length);
            length += batch.data.length;
            size += batch.size;
            return this;
        }

        public int size() {
            return size;
        }

        public boolean isEmpty() {
            return size == 0;
        }

        public int byteSize() {
            return length;
        }

        /** Returns the entries so far, and empties the builder. */
        public RowBatch build() {
            RowBatch batch = size == 0 ? EMPTY : new RowBatch(size, Arrays.copyOf(data, length));
            length = 0;
            size = 0;
            return batch;
        }
    }
}
