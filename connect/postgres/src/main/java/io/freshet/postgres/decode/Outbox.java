package io.freshet.postgres.decode;

import io.freshet.connect.api.Change;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.Mark;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What has been decoded and not yet logged, between the thread that reads the server and the one that feeds the log.
 * Only a verdict is ever in a hurry, so batches are taken when one can be given, and otherwise at leisure.
 */
public final class Outbox {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MOST_BYTES = 4 << 20;

    /** Commits wait behind this much of a draft. With less, the round trips between batches would set its pace. */
    private static final int DRAFT_BYTES = 1 << 20;

    /** Where one has {@code committed}, that is where its transaction's commit record begins. */
    public sealed interface Item {}

    public record Whole(Change.Transactions commits) implements Item {}

    /** It concerns a draft, and needs no look at the catalog. */
    public record Drafting(Change change) implements Item {}

    /** Part of a big transaction. */
    public record Piece(byte[] edits, long committed) implements Item {}

    /** The big transaction on its way deletes all of a table's rows, by the record that starts at a position. */
    public record Truncation(long tableId, long committed, long record) implements Item {}

    public record Seal(Mark mark) implements Item {}

    /** A transaction did something to a table that its edits don't say. */
    public record Doubt(long tableId, long committed, String reason) implements Item {}

    /** A row has a value that is not known, at the positions after the one and up to the other. */
    public record Gap(long after, long upto) implements Item {}

    /** A transaction wrote to a relation that is not described. */
    public record Stranger() implements Item {}

    /** The server has described a relation for this transaction, as it does after any DDL. */
    public record Description(int xid) implements Item {}

    /**
     * What is to be appended next.
     *
     * @param upto with these items the log is complete up to here
     * @param ticket the latest that had been given out when they were taken
     * @param awaitsLook whether decoding waits for {@link #looked}
     */
    public record Batch(List<Item> items, long upto, long ticket, boolean awaitsLook) {}

    /**
     * The tables to decode for. They can change at any time, since to start the stream again would have the server read up
     * to half a minute of its log again, and the whole of any transaction that is open.
     *
     * @param describedAt how far the server had come when it described them
     */
    public record Tables(List<Followed> followed, long describedAt) {
        static final Tables NONE = new Tables(List.of(), 0);
    }

    private final List<Item> items = new ArrayList<>();
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList xids = new IntArrayList();
    private final IntArrayList ends = new IntArrayList();
    private final RowBuilder edits = new RowBuilder();
    private final PriorityQueue<Long> wanted = new PriorityQueue<>();

    private long ticket;
    private long decoded;
    private long expected;
    /** How far {@link #items} and the batches before them go. */
    private long itemised;

    private long bytes;
    private long oldRowBytes;
    private @Nullable Mark mark;
    private boolean woken;
    private boolean awaitsLook;
    private boolean awaitsAdoption;
    private boolean adopted;
    private volatile Tables tables = Tables.NONE;

    /** Forgets what was decoded. Decoding starts again after this position. */
    public synchronized void restart(long head) {
        closeCommits();
        items.clear();
        bytes = 0;
        decoded = head;
        itemised = head;
        awaitsLook = false;
        awaitsAdoption = false;
    }

    public synchronized void adopted(boolean counted) {
        adopted = counted;
        awaitsAdoption = false;
        notifyAll();
    }

    public void decodeFor(Tables latest) {
        tables = latest;
    }

    /** The server's catalog has been looked at since the batch that waited for that, and its tables are known here. */
    public synchronized void looked() {
        awaitsLook = false;
        notifyAll();
    }

    public synchronized void want(long latestTicket, long position) {
        ticket = latestTicket;
        wanted.add(position);
        notifyAll();
    }

    /** Capture waits for the stream to reach this position. The wait for a batch ends now too, so that the server can be hastened. */
    public synchronized void expect(long position) {
        if (expected <= decoded || position <= decoded) {
            wake();
        }
        expected = Math.max(expected, position);
        if (position > decoded) {
            wanted.add(position);
        }
    }

    public synchronized long expected() {
        return expected;
    }

    public synchronized void expectNothing() {
        expected = 0;
    }

    /** Ends the wait for the next batch. */
    private void wake() {
        woken = true;
        notifyAll();
    }

    /** Waits until a verdict or the size of the batch calls for it, but no longer than this. */
    public synchronized Batch take(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        for (long left = patience.toNanos(); left > 0 && !isDue(); left = deadline - System.nanoTime()) {
            TimeUnit.NANOSECONDS.timedWait(this, left);
        }
        closeCommits();
        wanted.removeIf(position -> position <= decoded);
        woken = false;
        Batch batch = new Batch(List.copyOf(items), decoded, ticket, awaitsLook);
        items.clear();
        bytes = 0;
        notifyAll();
        return batch;
    }

    Tables tables() {
        return tables;
    }

    synchronized void askForLook() {
        awaitsLook = true;
        wake();
    }

    void draft(byte[] piece) {
        add(new Drafting(new Change.Draft(piece)), piece.length);
    }

    void withdraw() {
        add(new Drafting(new Change.Withdrawal()), 0);
    }

    /** There is no room until this is answered. */
    synchronized void askForAdoption() {
        add(new Drafting(new Change.Adoption()), 0);
        awaitsAdoption = true;
        wake();
    }

    synchronized boolean wasAdopted() {
        return adopted;
    }

    /** Returns whether a draft may add more, after this long at most. */
    synchronized boolean awaitSlack(Duration patience) throws InterruptedException {
        if (bytes >= DRAFT_BYTES) {
            TimeUnit.NANOSECONDS.timedWait(this, patience.toNanos());
        }
        return bytes < DRAFT_BYTES;
    }

    /** Returns false if decoding still can't go on after this long. */
    synchronized boolean awaitRoom(Duration patience) throws InterruptedException {
        if (awaitsLook || awaitsAdoption || bytes >= MOST_BYTES) {
            TimeUnit.NANOSECONDS.timedWait(this, patience.toNanos());
        }
        return !awaitsLook && !awaitsAdoption && bytes < MOST_BYTES;
    }

    /** Waits for up to the one time, or the other while a verdict is waiting for more to be decoded. */
    synchronized void linger(Duration atLeisure, Duration inHaste) throws InterruptedException {
        boolean awaited = wanted.stream().anyMatch(position -> position > decoded);
        TimeUnit.NANOSECONDS.timedWait(this, (awaited ? inHaste : atLeisure).toNanos());
    }

    synchronized long decoded() {
        return decoded;
    }

    /** Every commit up to this position has been added. */
    synchronized void reach(long position) {
        decoded = Math.max(decoded, position);
        wakeIfDue();
    }

    synchronized void commit(Mark commit, RowBuilder transaction, long itsOldRowBytes) {
        mark = commit;
        if (transaction.length() > 0) {
            positions.add(commit.end());
            xids.add(commit.xid());
            ends.add(edits.addEncoded(transaction.data(), 0, transaction.length())
                    .length());
        }
        bytes += transaction.length();
        reach(commit.end());
        oldRowBytes += itsOldRowBytes;
        if (edits.length() >= BATCH_BYTES || oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
            closeCommits();
        }
    }

    /** Adds something of the transaction that is being decoded. */
    synchronized void add(Item item, int size) {
        closeCommits();
        items.add(item);
        bytes += size;
        wakeIfDue();
    }

    synchronized void seal(Mark commit) {
        add(new Seal(commit), 0);
        itemised = commit.end();
        reach(commit.end());
    }

    private void closeCommits() {
        if (decoded > itemised) {
            items.add(new Whole(new Change.Transactions(
                    positions.toLongArray(),
                    xids.toIntArray(),
                    ends.toIntArray(),
                    edits.toBytes(),
                    decoded,
                    mark == null ? null : mark.toCursor())));
            mark = null;
            itemised = decoded;
            positions.clear();
            xids.clear();
            ends.clear();
            edits.clear();
            oldRowBytes = 0;
        }
    }

    private boolean isDue() {
        return woken || bytes >= BATCH_BYTES || (!wanted.isEmpty() && wanted.element() <= decoded);
    }

    private void wakeIfDue() {
        if (isDue()) {
            notifyAll();
        }
    }
}
