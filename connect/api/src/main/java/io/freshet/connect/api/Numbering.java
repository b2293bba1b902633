package io.freshet.connect.api;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Gives positions to the commits of an upstream whose own are no numbers, or can't be made to move while it is idle. Each connection has
 * its own, for one thread. Another may give the positions beyond the log's head to other commits, so nothing that is logged may name one:
 * a description comes at its place in the stream, and a chunk is answered once the stream has passed it.
 */
public final class Numbering {
    private static final int STEP = 2;

    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList ids = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final RowBuilder edits = new RowBuilder();
    private long head;

    /** @param head the log's */
    public Numbering(long head) {
        this.head = head;
    }

    /** The last position that has been given. */
    public long head() {
        return head;
    }

    /** Answers {@link Connection#expedite}, and with one more than its position {@link Connection#restart}. No commit gets a position up to here. */
    public void reach(long position) {
        head = Math.max(head, Math.ceilDiv(position, STEP) * STEP);
    }

    /**
     * Takes the {@link Edits} of a whole transaction that has changed a followed table. DDL is one, though it has none: a view that it
     * has frozen would otherwise be at a position that has it.
     */
    public void commit(int id, RowBuilder transaction) {
        head += STEP;
        positions.add(head);
        ids.add(id);
        ends.add(edits.addEncoded(transaction.data(), 0, transaction.length()).length());
    }

    /** The transactions since the last call, and how far the stream has come. */
    public Change.Transactions take(Cursor cursor) {
        Change.Transactions taken = new Change.Transactions(
                positions.toLongArray(), ids.toIntArray(), ends.toIntArray(), edits.toBytes(), head, cursor);
        positions.clear();
        ids.clear();
        ends.clear();
        edits.clear();
        return taken;
    }

    /** Part of a big transaction, which is the next to commit. All before it must have been taken. */
    public Change.Piece piece(byte[] part) {
        return new Change.Piece(part, head + 1);
    }

    public Change.Seal seal(int id, Cursor cursor) {
        Check.that(positions.isEmpty(), "%d transactions have not been taken", positions.size());
        head += STEP;
        return new Change.Seal(head, id, cursor);
    }
}
