package io.freshet.dataflow;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * How rows travel between ranges. A block is its exchange's number as a word, the length of its entries in four bytes, and those.
 * An entry is its own length in four bytes, its count as a word, and its row. So a reader finds each without decoding the one before.
 */
final class Blocks {
    /** The room that a block needs beyond its entries, for its header and for what writing the last may touch. */
    static final int SPARE_BYTES = RowFormat.SLACK + Integer.BYTES + Bytes.SHORT_RUN;

    private static final VarHandle LENGTHS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private Blocks() {}

    static int entryBytes(long diff, int rowBytes) {
        return Integer.BYTES + RowFormat.wordBytes(diff) + rowBytes;
    }

    /** Returns where the first entry goes. */
    static int putHeader(byte[] data, int at, int exchange, int entryBytes) {
        int lengthAt = RowFormat.putWord(data, at, exchange);
        LENGTHS.set(data, lengthAt, entryBytes);
        return lengthAt + Integer.BYTES;
    }

    /** Returns where the next entry goes. */
    static int putEntry(byte[] data, int at, long diff, PackedRows rows, int row) {
        int rowAt = RowFormat.putWord(data, at + Integer.BYTES, diff);
        int end = rowAt + rows.length(row);
        LENGTHS.set(data, at, end - at);
        Bytes.append(rows.data(), rows.start(row), data, rowAt, rows.length(row));
        return end;
    }

    private static int firstEntry(byte[] data, int block) {
        return RowFormat.skip(data, block) + Integer.BYTES;
    }

    static int end(byte[] data, int block) {
        int first = firstEntry(data, block);
        return first + (int) LENGTHS.get(data, first - Integer.BYTES);
    }

    /** Goes through the entries of some blocks, a chunk at a time. */
    static final class Reader {
        private final byte[] data;
        private final IntList blocks;
        private final int[] starts;
        private final long[] diffs;
        private int begun;
        private int next;
        private int end;

        /** It puts where each row starts in {@code starts}, and its count in {@code diffs}. */
        Reader(byte[] data, IntList blocks, int[] starts, long[] diffs) {
            this.data = data;
            this.blocks = blocks;
            this.starts = starts;
            this.diffs = diffs;
        }

        /** Returns the number of rows, which is 0 at the end. */
        int readChunk() {
            int size = read(0, Chunk.ROWS);
            return size < Chunk.ROWS || Chunk.isFull(size, diffs[size - 1]) ? size : read(size, Chunk.CAPACITY);
        }

        private int read(int from, int most) {
            int size = from;
            while (size < most && (next < end || begun < blocks.size())) {
                if (next == end) {
                    next = firstEntry(data, blocks.getInt(begun));
                    end = end(data, blocks.getInt(begun++));
                }
                size = readInBlock(size, most);
            }
            return size;
        }

        private int readInBlock(int from, int most) {
            int size = from;
            int at = next;
            for (; at < end && size < most; at += (int) LENGTHS.get(data, at)) {
                diffs[size] = RowFormat.word(data, at + Integer.BYTES);
                starts[size++] = RowFormat.skip(data, at + Integer.BYTES);
            }
            next = at;
            return size;
        }
    }
}
