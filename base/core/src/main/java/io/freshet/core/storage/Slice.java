package io.freshet.core.storage;

import io.freshet.core.Bytes;
import io.freshet.core.Hashing;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** Some bytes of an array that belongs to someone else, compared by content. Keep a {@link #copy}, not the slice. */
public record Slice(byte[] data, int offset, int length) {
    public static final Slice EMPTY = of(ByteArrays.EMPTY_ARRAY);

    public static Slice of(byte[] bytes) {
        return new Slice(bytes, 0, bytes.length);
    }

    /** The row built so far, until the builder next changes. */
    public static Slice of(RowBuilder row) {
        return new Slice(row.data(), 0, row.length());
    }

    /** The row that the cursor stands on. */
    public static Slice of(RowBatch.Cursor entry) {
        return new Slice(entry.data(), entry.offset(), entry.length());
    }

    /** The bytes of one value of a row, which must have bytes. */
    public static Slice of(RowReader row, int column) {
        return new Slice(row.data(), row.offset(column), row.length(column));
    }

    public boolean isEmpty() {
        return length == 0;
    }

    public byte[] toBytes() {
        return Arrays.copyOfRange(data, offset, offset + length);
    }

    public Slice copy() {
        return of(toBytes());
    }

    public int compareUnsigned(Slice other) {
        return Arrays.compareUnsigned(
                data, offset, offset + length, other.data, other.offset, other.offset + other.length);
    }

    public long hash() {
        return Hashing.hash(data, offset, length);
    }

    /** Where this key comes in a scan: at least 0, and less than {@link RowMapView#END}. */
    public long place() {
        return placeOf(hash());
    }

    /** The place of a key that has this hash. */
    public static long placeOf(long hash) {
        return hash >>> Integer.SIZE;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Slice that
                && length == that.length
                && Bytes.equal(data, offset, that.data, that.offset, length);
    }

    @Override
    public int hashCode() {
        return (int) hash();
    }

    @Override
    public String toString() {
        return "Slice[" + length + " bytes]";
    }
}
