package io.freshet.dataflow.batch;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where the values of an encoded row go in a chunk.
 *
 * @param width the number of the chunk's columns
 * @param places for each value in turn, its column or {@link #SKIP}
 */
public record Layout(int width, int[] places) {
    public static final int SKIP = -1;

    /** For rows that hold every column in order. */
    public static Layout whole(int width) {
        return new Layout(width, IntStream.range(0, width).toArray());
    }

    /** Decodes the rows that begin at {@code starts}, which it overwrites. No bytes are copied. */
    public Chunk decode(byte[] data, int[] starts, long[] diffs, int size) {
        @Nullable Column[] columns = new Column[width];
        for (int place : places) {
            if (place == SKIP) {
                for (int row = 0; row < size; row++) {
                    starts[row] = RowFormat.skip(data, starts[row]);
                }
            } else {
                columns[place] = Column.of(decodeColumn(data, starts, size));
            }
        }
        return new Chunk(size, diffs, columns);
    }

    /** Decodes a whole batch, a chunk at a time. */
    public void decode(RowBatch batch, Consumer<Chunk> target) {
        int[] starts = new int[Math.min(batch.size(), Chunk.CAPACITY)];
        long[] diffs = new long[starts.length];
        int size = 0;
        for (RowBatch.Cursor cursor = batch.cursor(); cursor.next(); ) {
            starts[size] = cursor.offset();
            diffs[size++] = cursor.diff();
            if (Chunk.isFull(size, cursor.diff())) {
                target.accept(decode(batch.data(), starts, diffs, size));
                size = 0;
            }
        }
        if (size > 0) {
            target.accept(decode(batch.data(), starts, diffs, size));
        }
    }

    private static Vector decodeColumn(byte[] data, int[] starts, int size) {
        Vector values = Vector.over(data, size);
        values.decode(starts, size);
        return values;
    }
}
