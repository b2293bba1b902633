package io.freshet.dataflow.batch;

import io.freshet.core.row.RowBuilder;
import java.util.function.Consumer;

/** Collects encoded rows, and passes them on as chunks. */
public final class ChunkWriter {
    private final Layout layout;
    private final Consumer<Chunk> target;
    private final RowBuilder bytes;
    private final int[] starts;
    private final long[] diffs;
    private int size;

    /** What one writer after another may use. */
    static final class Buffers {
        private final int[] starts = new int[Chunk.CAPACITY];
        private final long[] diffs = new long[Chunk.CAPACITY];
        private RowBuilder bytes = new RowBuilder();

        void trim() {
            if (bytes.data().length > Scratch.KEPT_BYTES) {
                bytes = new RowBuilder();
            }
        }
    }

    /** A writer to keep. Most operators take one from a {@link Scratch} instead. */
    public ChunkWriter(Layout layout, Consumer<Chunk> target) {
        this(layout, target, new Buffers());
    }

    ChunkWriter(Layout layout, Consumer<Chunk> target, Buffers buffers) {
        this.layout = layout;
        this.target = target;
        this.bytes = buffers.bytes.clear();
        this.starts = buffers.starts;
        this.diffs = buffers.diffs;
    }

    /** Starts a row, whose values the caller appends to the result. A full chunk is passed on first, so its readers run meanwhile. */
    public RowBuilder addRow(long diff) {
        if (size >= Chunk.ROWS && Chunk.isFull(size, diffs[size - 1])) {
            flush();
        }
        starts[size] = bytes.length();
        diffs[size++] = diff;
        return bytes;
    }

    /** Flushes unless this many more rows can be added without that. */
    public void makeRoom(int rows) {
        if (size + rows > Chunk.ROWS) {
            flush();
        }
    }

    /** Has the next two rows go into one chunk. */
    public void keepTogether() {
        makeRoom(2);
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
