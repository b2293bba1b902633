package io.freshet.dataflow.batch;

import io.freshet.core.Check;
import io.freshet.core.row.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Some rows with signed counts, by column. A column that nothing reads is null.
 *
 * @param diffs the counts, in an array that may be longer
 */
public record Chunk(int size, long[] diffs, @Nullable Column[] columns) {
    /** The rows in a full chunk. One more is allowed, to keep a pair together. */
    public static final int ROWS = Sizes.of(1024, 2);

    /** The length of an array that has room for any chunk. */
    public static final int CAPACITY = ROWS + 1;

    private static final int[] IN_ORDER = IntStream.range(0, CAPACITY).toArray();

    /** Whether a chunk of this size, whose last row has this count, should take no more. */
    public static boolean isFull(int size, long lastDiff) {
        return size == CAPACITY || (size == ROWS && lastDiff > 0);
    }

    public Column column(int index) {
        return Check.notNull(columns[index], "a column that the compiler pruned");
    }

    public Vector vector(int index) {
        return column(index).values();
    }

    /** Whether this row and the next are a retraction and an insertion of the same size. */
    public boolean startsPair(int row) {
        return diffs[row] < 0 && row + 1 < size && diffs[row + 1] == -diffs[row];
    }

    /** The same rows and counts with other columns. */
    public Chunk with(@Nullable Column[] others) {
        return new Chunk(size, diffs, others);
    }

    /** The first {@code count} of these rows, which ascend. The array must not change while the result is in use. */
    public Chunk select(int[] rows, int count) {
        return count == size ? this : gather(rows, count, columns.length);
    }

    /** The first {@code count} of these rows, in a chunk that has room for {@code width} columns. */
    public Chunk gather(int[] rows, int count, int width) {
        long[] kept = new long[count];
        for (int i = 0; i < count; i++) {
            kept[i] = diffs[rows[i]];
        }
        @Nullable Column[] gathered = new Column[width];
        gatherInto(gathered, 0, rows, count);
        return new Chunk(count, kept, gathered);
    }

    /** Puts the given rows of every column in {@code target}, from place {@code first} on. */
    public void gatherInto(@Nullable Column[] target, int first, int[] rows, int count) {
        boolean isWhole = count == size && Arrays.equals(rows, 0, count, IN_ORDER, 0, count);
        for (int i = 0; i < columns.length; i++) {
            Column column = columns[i];
            if (column != null) {
                target[first + i] = isWhole ? column : column.gather(rows, count);
            }
        }
    }
}
