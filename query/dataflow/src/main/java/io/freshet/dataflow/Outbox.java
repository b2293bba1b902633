package io.freshet.dataflow;

import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * What one stage has yet to send to each range, as {@link Blocks} for an {@link Inbox}. Each chunk is dealt into an array of its own. A
 * small step has only a row or two for each exchange and range, and a lasting buffer for each would cost more in cache misses than
 * its rows do. What doesn't fit in a message waits for the next pass.
 */
final class Outbox {
    private static final int MESSAGE_BYTES = Sizes.of(2 << 20, 128);

    /** What all of a stage's messages hold together. With many ranges, it also bounds what one of them receives. */
    private static final int STAGE_BYTES = 16 << 20;

    private static final int DEAL_BYTES = Sizes.of(1 << 18, 32);

    /** A block for each range that has rows, and after them one for every range. */
    private record Deal(byte[] data, int[] starts, int[] ends) {
        int bytesFor(int range) {
            return lengthOf(range) + lengthOf(starts.length - 1);
        }

        int copyFor(int range, byte[] message, int at) {
            return copy(starts.length - 1, message, copy(range, message, at));
        }

        long bytes() {
            return data.length + 2L * Integer.BYTES * starts.length;
        }

        private int copy(int block, byte[] message, int at) {
            if (lengthOf(block) > 0) {
                System.arraycopy(data, starts[block], message, at, lengthOf(block));
            }
            return at + lengthOf(block);
        }

        private int lengthOf(int block) {
            return ends[block] - starts[block];
        }
    }

    private final int ranges;
    private final Queue<Deal> deals = new ArrayDeque<>(1);
    private long bytes;

    Outbox(int ranges) {
        this.ranges = ranges;
    }

    /** As {@link io.freshet.dataflow.operator.ExchangeOperator.Post#send}. */
    void add(int exchange, PackedRows rows, long[] diffs, int[] targets, int size) {
        for (int from = 0, to = 0; from < size; from = to) {
            int[] sizes = new int[ranges + 1];
            for (long sent = 0; to < size && sent < DEAL_BYTES; to++) {
                int entry = diffs[to] == 0 ? 0 : Blocks.entryBytes(diffs[to], rows.length(to));
                sizes[targets[to]] += entry;
                sent += targets[to] == ranges ? (long) entry * ranges : entry;
            }
            Deal deal = emptyDeal(exchange, sizes);
            fill(deal, rows, diffs, targets, from, to);
            deals.add(deal);
            bytes += deal.bytes();
        }
    }

    /** Takes one message for each range. */
    byte[][] take() {
        List<Deal> taken = new ArrayList<>(deals.size());
        int[] sizes = new int[ranges];
        int most = Math.min(MESSAGE_BYTES, STAGE_BYTES / ranges);
        for (boolean hasRoom = true; hasRoom && !deals.isEmpty(); ) {
            Deal deal = deals.remove();
            taken.add(deal);
            bytes -= deal.bytes();
            for (int range = 0; range < ranges; range++) {
                sizes[range] += deal.bytesFor(range);
                hasRoom &= sizes[range] < most;
            }
        }
        byte[][] messages = new byte[ranges][];
        for (int range = 0; range < ranges; range++) {
            messages[range] = sizes[range] == 0 ? ByteArrays.EMPTY_ARRAY : messageFor(range, taken, sizes[range]);
        }
        return messages;
    }

    long bytes() {
        return bytes;
    }

    /** It has only its blocks' headers. It takes over {@code sizes}. */
    private static Deal emptyDeal(int exchange, int[] sizes) {
        int[] starts = new int[sizes.length];
        int room = 0;
        for (int block = 0; block < sizes.length; block++) {
            starts[block] = room;
            room += sizes[block] == 0 ? 0 : sizes[block] + Blocks.SPARE_BYTES;
        }
        byte[] data = new byte[room];
        for (int block = 0; block < sizes.length; block++) {
            sizes[block] =
                    sizes[block] == 0 ? starts[block] : Blocks.putHeader(data, starts[block], exchange, sizes[block]);
        }
        return new Deal(data, starts, sizes);
    }

    private static void fill(Deal deal, PackedRows rows, long[] diffs, int[] targets, int from, int to) {
        int[] ends = deal.ends;
        for (int row = from; row < to; row++) {
            if (diffs[row] != 0) {
                ends[targets[row]] = Blocks.putEntry(deal.data, ends[targets[row]], diffs[row], rows, row);
            }
        }
    }

    private static byte[] messageFor(int range, List<Deal> taken, int size) {
        byte[] message = new byte[size];
        int at = 0;
        for (Deal deal : taken) {
            at = deal.copyFor(range, message, at);
        }
        return message;
    }
}
