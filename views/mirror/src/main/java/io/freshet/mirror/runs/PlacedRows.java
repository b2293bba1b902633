package io.freshet.mirror.runs;

import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.RowMapView;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.math.BigInteger;

/**
 * Different rows with counts, in the order of their places and then of their bytes. Each block has an equal share of the places, and
 * holds entries as a {@code RowBatch} does.
 *
 * @param bytes of the entries alone
 * @param negativeBytes of those with a negative count
 * @param total the sum of the counts
 */
record PlacedRows(Blocks blocks, long size, long bytes, long negativeBytes, BigInteger total) {
    private static final int ROWS_PER_BLOCK = 4;
    private static final int BYTES_PER_BLOCK = 512;

    int blockOf(long place) {
        return blockOf(place, blocks.count());
    }

    private static int blockOf(long place, int blocks) {
        return (int) (place * blocks / RowMapView.END);
    }

    PlacedRows in(Blocks copy) {
        return new PlacedRows(copy, size, bytes, negativeBytes, total);
    }

    /** Takes rows in order, and leaves out those with a count of zero. */
    static final class Writer {
        private final Blocks.Writer out;
        private final int blocks;
        private byte[] block = new byte[BYTES_PER_BLOCK];
        private int length;
        private int written;
        private long size;
        private long bytes;
        private long negativeBytes;
        private long total;

        /** How often the total has passed the greatest long, less how often the least. */
        private long wraps;

        Writer(Space space, long mostRows, long mostBytes) {
            this.out = space.writer(mostBytes);
            this.blocks = Math.clamp(
                    Math.max(mostRows / ROWS_PER_BLOCK, Math.min(2 * mostRows, mostBytes / BYTES_PER_BLOCK)),
                    1,
                    Integer.MAX_VALUE / 2);
        }

        void add(long place, long count, byte[] data, int offset, int rowLength) {
            if (count == 0) {
                return;
            }
            endBlocksBefore(blockOf(place, blocks));
            int start = length;
            block = ByteArrays.grow(block, length + rowLength + 2 * RowFormat.SLACK, length);
            length = RowFormat.putWord(block, RowFormat.putWord(block, length, count), rowLength);
            System.arraycopy(data, offset, block, length, rowLength);
            length += rowLength;
            size++;
            long sum = total + count;
            wraps += ((total ^ sum) & (count ^ sum)) < 0 ? Long.signum(count) : 0;
            total = sum;
            bytes += length - start;
            negativeBytes += count < 0 ? length - start : 0;
        }

        PlacedRows finish() {
            endBlocksBefore(blocks);
            BigInteger exact = BigInteger.valueOf(wraps).shiftLeft(Long.SIZE).add(BigInteger.valueOf(total));
            return new PlacedRows(out.finish(), size, bytes, negativeBytes, exact);
        }

        private void endBlocksBefore(int next) {
            for (; written < next; written++) {
                out.add(block, 0, length);
                length = 0;
            }
        }
    }
}
