package io.freshet.mysql.log;

import io.freshet.connect.api.Change;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Numbering;
import io.freshet.core.row.RowBuilder;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.table.Tables;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one connection has decoded and capture has yet to take, with the positions that it has been given. Any thread may call it. */
public final class Outbox {
    /** Sizes are those of the log's events, which have the old rows too, as the changes will. */
    static final int BATCH_BYTES = 512 << 10;

    private static final int MOST_BYTES = 4 << 20;
    private static final int TRANSACTION_BYTES = 64;

    /**
     * What is to be appended next.
     *
     * @param tables null unless they have been described again, which takes effect first
     * @param vacated the names that may then have passed to other tables
     * @param after the position before the changes, if they have
     */
    public record Batch(@Nullable Tables tables, Predicate<String> vacated, long after, List<Change> changes) {}

    private record Waiter(Gtids set, LongConsumer onPassed) {}

    private final Numbering numbering;
    private final Recent recent = new Recent();

    /** Never empty. Changes are added to the last. */
    private final Deque<Batch> batches = new ArrayDeque<>();

    private final Deque<Gtids> wanted = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private final String primary;
    private final Ledger.Counter counter = new Ledger.Counter();
    private Gtids taken;
    private Place.@Nullable Stamp last;
    private final Place.@Nullable Run run;
    private Ledger ledger;

    /** What had been taken when the ledger was last brought up to date. */
    private Gtids inLedger;

    private long bytes;
    private long openBytes;
    private long expected;

    /** Whether the numbering has anything that the batches lack. The log has no cursor until its first batch. */
    private boolean moved = true;

    private boolean inPieces;
    private boolean due = true;

    /** @param primary the UUID of the server whose log it takes */
    public Outbox(long head, Place place, String primary) {
        this.numbering = new Numbering(head);
        this.primary = primary;
        this.taken = place.taken();
        this.last = place.last();
        this.ledger = place.ledger();
        this.run = place.run();
        this.inLedger = taken;
        batches.add(new Batch(null, _ -> false, head, new ArrayList<>()));
    }

    public synchronized Gtids taken() {
        return taken;
    }

    public synchronized Ledger.Tally debtOf(String uuid) {
        return ledger.debtOf(uuid);
    }

    /** See {@link Ledger#settled}. It is logged with the next transaction. */
    public synchronized void settle(String uuid, Ledger.Tally debt) {
        ledger = ledger.settled(uuid, debt);
    }

    public synchronized void noteSearch(String uuid, boolean hasSkipped) {
        ledger = ledger.searched(uuid, hasSkipped);
        moved |= !inPieces;
    }

    /** Has a batch come as soon as the stream has these. */
    public synchronized void want(Gtids set) {
        wanted.add(set);
        notePassed();
    }

    public synchronized void expedite(long position) {
        expected = Math.max(expected, position);
        wake();
    }

    /** Gives a position that has all of these, as soon as there is one. */
    public synchronized void whenPassed(Gtids set, LongConsumer task) {
        waiters.add(new Waiter(set, task));
        notePassed();
    }

    /** See {@link Recent#lastWith}. */
    public synchronized OptionalLong lastWith(Gtids set) {
        return taken.covers(set) ? recent.lastWith(set, taken) : OptionalLong.empty();
    }

    /** Waits until a verdict or the size of the batch calls for it, but no longer than this. */
    public synchronized Batch take(Duration patience) throws InterruptedException {
        long deadline = System.nanoTime() + patience.toNanos();
        for (long left = patience.toNanos(); left > 0 && !due; left = deadline - System.nanoTime()) {
            TimeUnit.NANOSECONDS.timedWait(this, left);
        }
        if (!inPieces && expected > numbering.head()) {
            numbering.reach(expected);
            moved = true;
        }
        closeCommits();
        Batch batch = batches.remove();
        due = !batches.isEmpty();
        if (!due) {
            batches.add(new Batch(null, _ -> false, numbering.head(), new ArrayList<>()));
            bytes = 0;
            notifyAll();
        }
        return batch;
    }

    /** Ends the wait for the next batch. */
    public synchronized void wake() {
        due = true;
        notifyAll();
    }

    /** It takes a position, since a view that it freezes would otherwise be at one that has the DDL. */
    synchronized void describe(Tables tables, Predicate<String> vacated) {
        closeCommits();
        batches.add(new Batch(tables, vacated, numbering.head(), new ArrayList<>()));
        numbering.commit(0, new RowBuilder());
        moved = true;
        wake();
    }

    /** Part of a transaction that is too big to keep until its end. */
    synchronized void addPiece(RowBuilder edits, long size) throws InterruptedException {
        closeCommits();
        inPieces = true;
        batches.getLast().changes().add(numbering.piece(edits.toBytes()));
        count(size);
    }

    /** @param edits null if it concerns no followed table */
    synchronized void commit(Place.Stamp stamp, boolean isEmpty, @Nullable RowBuilder edits, long size)
            throws InterruptedException {
        recent.add(stamp.gtid(), edits == null ? Recent.UNCOUNTED : numbering.head());
        taken = taken.union(Gtids.of(stamp.gtid()));
        last = stamp;
        counter.add(stamp, isEmpty);
        if (inPieces && edits != null) {
            batches.getLast().changes().add(numbering.piece(edits.toBytes()));
            batches.getLast().changes().add(numbering.seal(0, cursor()));
            inPieces = false;
        } else if (edits != null) {
            numbering.commit(0, edits);
        }
        moved = true;
        openBytes += size;
        if (openBytes >= BATCH_BYTES) {
            closeCommits();
        }
        notePassed();
        count(size + TRANSACTION_BYTES);
    }

    private Cursor cursor() {
        ledger = ledger.after(counter.take(taken.minus(inLedger)), primary);
        inLedger = taken;
        return new Place(taken, last, ledger, run).toCursor();
    }

    private void notePassed() {
        while (!wanted.isEmpty() && taken.covers(wanted.getFirst())) {
            wanted.removeFirst();
            wake();
        }
        waiters.removeIf(waiter -> {
            boolean passed = taken.covers(waiter.set);
            if (passed) {
                waiter.onPassed.accept(numbering.head());
            }
            return passed;
        });
    }

    private void count(long size) throws InterruptedException {
        bytes += size;
        if (bytes >= BATCH_BYTES) {
            wake();
        }
        while (bytes >= MOST_BYTES) {
            wait();
        }
    }

    private void closeCommits() {
        if (moved) {
            batches.getLast().changes().add(numbering.take(cursor()));
            moved = false;
            openBytes = 0;
        }
    }
}
