package io.freshet.dataflow.batch;

import io.freshet.core.row.RowBuilder;
import java.util.function.Consumer;

/** Collects encoded rows, and passes them on as chunks. */
public final class ChunkWriter {
    private final Layout layout;
    private final Consumer<Chunk> target;
    private final RowBuilder bytes = new RowBuilder();
    private final int[] starts = new int[Chunk.CAPACITY];
    private final long[] diffs = new long[Chunk.CAPACITY];
    private int size;

    public ChunkWriter(Layout layout, Consumer<Chunk> target) {
        this.layout = layout;
        this.target = target;
    }

    /** Starts a row, whose values the caller appends to the result. */
    public RowBuilder addRow(long diff) {
        if (size >= Chunk.ROWS && Chunk.isFull(size, diffs[size - 1])) {
            flush();
        }
        starts[size] = bytes.length();
        diffs[size++] = diff;
        return bytes;
    }

    /** The place, in the coming chunk, of the row that was started last. */
    public int lastRow() {
        return size - 1;
    }

    public void flush() {
        if (size > 0) {
            target.accept(layout.decode(bytes.data(), starts, diffs, size));
            bytes.clear();
            size = 0;
        }
    }
}
