package io.freshet.dataflow;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.operator.ExchangeOperator;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/**
 * What one stage has yet to send to each range, as entries for an {@link Inbox}. All exchanges write to one buffer, which is
 * dealt out to the ranges at the end. A small step has only a row or two for each exchange and range, and a buffer for each
 * would cost more in cache misses than its rows do. What doesn't fit in a message waits for the next pass.
 */
final class Outbox {
    private static final int MESSAGE_BYTES = 2 << 20;
    /** What all of a stage's messages hold together. With many ranges, it also bounds what one of them receives. */
    private static final int STAGE_BYTES = 16 << 20;

    private static final int DEAL_BYTES = 1 << 18;

    /** A buffer that has held more than this is let go once the rows are few again. */
    private static final int KEPT_BYTES = 1 << 15;

    private final int ranges;

    /** Each has some entries for each range. */
    private final Queue<byte[][]> deals = new ArrayDeque<>(1);

    private RowBuilder entries = new RowBuilder();

    /** For each entry in turn, its range and its end. */
    private IntArrayList addresses = new IntArrayList(0);

    private long dealtBytes;
    private long undealtBytes;

    Outbox(int ranges) {
        this.ranges = ranges;
    }

    void add(int exchange, int range, long diff, byte[] row, int offset, int length) {
        int start = entries.length();
        entries.addWord(exchange).addWord(diff).addWord(length).addEncoded(row, offset, length);
        addresses.add(range);
        addresses.add(entries.length());
        undealtBytes += (entries.length() - start) * (range == ExchangeOperator.EVERY_RANGE ? (long) ranges : 1);
        if (undealtBytes > DEAL_BYTES) {
            deal();
        }
    }

    /** Takes one message for each range. */
    byte[][] take() {
        if (undealtBytes < KEPT_BYTES / 4 && deals.isEmpty() && entries.data().length > KEPT_BYTES) {
            deal();
            entries = new RowBuilder();
            addresses = new IntArrayList(0);
        }
        deal();
        List<byte[][]> taken = new ArrayList<>(1);
        int[] sizes = new int[ranges];
        int most = Math.min(MESSAGE_BYTES, STAGE_BYTES / ranges);
        for (boolean hasRoom = true; hasRoom && !deals.isEmpty(); ) {
            byte[][] deal = deals.remove();
            taken.add(deal);
            for (int range = 0; range < ranges; range++) {
                sizes[range] += deal[range].length;
                dealtBytes -= deal[range].length;
                hasRoom &= sizes[range] < most;
            }
        }
        return taken.size() == 1 ? taken.getFirst() : joined(taken, sizes);
    }

    long bytes() {
        return dealtBytes + undealtBytes;
    }

    private void deal() {
        if (addresses.isEmpty()) {
            return;
        }
        int[] sizes = new int[ranges];
        forEachCopy((range, _, length) -> sizes[range] += length);
        byte[][] deal = messagesOf(sizes);
        Arrays.fill(sizes, 0);
        forEachCopy((range, start, length) -> {
            System.arraycopy(entries.data(), start, deal[range], sizes[range], length);
            sizes[range] += length;
        });
        deals.add(deal);
        dealtBytes += undealtBytes;
        undealtBytes = 0;
        entries.clear();
        addresses.clear();
    }

    @FunctionalInterface
    private interface Copy {
        void of(int range, int start, int length);
    }

    private void forEachCopy(Copy copy) {
        for (int i = 0, start = 0; i < addresses.size(); i += 2) {
            int address = addresses.getInt(i);
            int end = addresses.getInt(i + 1);
            if (address == ExchangeOperator.EVERY_RANGE) {
                for (int range = 0; range < ranges; range++) {
                    copy.of(range, start, end - start);
                }
            } else {
                copy.of(address, start, end - start);
            }
            start = end;
        }
    }

    private byte[][] joined(List<byte[][]> taken, int[] sizes) {
        byte[][] messages = messagesOf(sizes);
        for (int range = 0; range < ranges; range++) {
            int at = 0;
            for (byte[][] deal : taken) {
                System.arraycopy(deal[range], 0, messages[range], at, deal[range].length);
                at += deal[range].length;
            }
        }
        return messages;
    }

    private byte[][] messagesOf(int[] sizes) {
        byte[][] messages = new byte[ranges][];
        for (int range = 0; range < ranges; range++) {
            messages[range] = sizes[range] == 0 ? ByteArrays.EMPTY_ARRAY : new byte[sizes[range]];
        }
        return messages;
    }
}
