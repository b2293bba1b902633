package io.freshet.dataflow;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sizes;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a range has been sent after a stage. A message is a run of self-contained parts, so that those for the
 * same range can be joined end to end on their way, and one that says nothing is empty. A part is a negative word that gives
 * news, or one of {@link Blocks}.
 */
final class Inbox {
    /** Says that the sender knows of changes, anywhere, that this pass won't bring this far. */
    private static final int UNFINISHED = -1;

    /** An evicted view is this number less its place. */
    private static final int FIRST_EVICTED = -2;

    /** Smaller messages are joined, since a chunk costs much the same however few its rows. */
    private static final int BUNDLE_BYTES = Sizes.of(1 << 16, 128);

    /** Takes rows that begin at {@code starts}, which it may overwrite. */
    @FunctionalInterface
    interface Receiver {
        void receive(int exchange, byte[] data, int[] starts, long[] diffs, int size);
    }

    /** @param blocks for each exchange that has rows here, where its blocks are */
    private record Bundle(byte[] data, @Nullable IntArrayList[] blocks) {}

    private final int exchanges;
    private final List<Bundle> bundles = new ArrayList<>(1);
    private final BitSet evicted = new BitSet(0);
    private boolean unfinished;

    Inbox(List<byte[]> messages, int exchanges) {
        this.exchanges = exchanges;
        int first = 0;
        int bytes = 0;
        for (int i = 0; i < messages.size(); i++) {
            if (i > first && messages.get(i).length > BUNDLE_BYTES - bytes) {
                sort(joined(messages.subList(first, i), bytes));
                first = i;
                bytes = 0;
            }
            bytes += messages.get(i).length;
        }
        sort(joined(messages.subList(first, messages.size()), bytes));
    }

    /** Adds to each message what its sender has to tell: see {@link #isUnfinished} and {@link #evicted}. */
    static void addNews(byte[][] messages, boolean unfinished, BitSet evicted) {
        if (!unfinished && evicted.isEmpty()) {
            return;
        }
        RowBuilder words = unfinished ? new RowBuilder().addWord(UNFINISHED) : new RowBuilder();
        evicted.stream().forEach(view -> words.addWord(FIRST_EVICTED - view));
        byte[] news = words.toBytes();
        for (int range = 0; range < messages.length; range++) {
            messages[range] = joined(List.of(messages[range], news), messages[range].length + news.length);
        }
    }

    boolean isUnfinished() {
        return unfinished;
    }

    /** The places of views that have been given up on, if there is news of that. */
    BitSet evicted() {
        return evicted;
    }

    /** Hands over the rows, one exchange after another, in chunks. */
    void deliver(Receiver receiver) {
        for (int exchange = 0; exchange < exchanges; exchange++) {
            for (Bundle bundle : bundles) {
                IntArrayList blocks = bundle.blocks[exchange];
                if (blocks != null) {
                    try (Scratch scratch = Scratch.take()) {
                        deliver(exchange, bundle.data, blocks, scratch, receiver);
                    }
                }
            }
        }
    }

    private static void deliver(int exchange, byte[] data, IntArrayList blocks, Scratch scratch, Receiver receiver) {
        Blocks.Reader reader = new Blocks.Reader(data, blocks, scratch.rows, scratch.hashes);
        for (int size = reader.readChunk(); size > 0; size = reader.readChunk()) {
            receiver.receive(exchange, data, scratch.rows, scratch.hashes, size);
        }
    }

    private void sort(byte[] data) {
        if (data.length == 0) {
            return;
        }
        @Nullable IntArrayList[] blocks = new IntArrayList[exchanges];
        for (int at = 0; at < data.length; ) {
            int exchange = (int) RowFormat.word(data, at);
            if (exchange == UNFINISHED) {
                unfinished = true;
            } else if (exchange <= FIRST_EVICTED) {
                evicted.set(FIRST_EVICTED - exchange);
            } else {
                IntArrayList own = blocks[exchange];
                if (own == null) {
                    own = new IntArrayList(32);
                    blocks[exchange] = own;
                }
                own.add(at);
            }
            at = exchange < 0 ? RowFormat.skip(data, at) : Blocks.end(data, at);
        }
        bundles.add(new Bundle(data, blocks));
    }

    private static byte[] joined(List<byte[]> messages, int bytes) {
        if (messages.size() == 1 || bytes == 0) {
            return bytes == 0 ? ByteArrays.EMPTY_ARRAY : messages.getFirst();
        }
        byte[] all = new byte[bytes];
        int at = 0;
        for (byte[] message : messages) {
            System.arraycopy(message, 0, all, at, message.length);
            at += message.length;
        }
        return all;
    }
}
