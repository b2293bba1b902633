package io.freshet.mysql.log;

import io.freshet.connect.api.Change;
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
     * @param after the position before the changes, if they have
     */
    public record Batch(@Nullable Tables tables, long after, List<Change> changes) {}

    private record Waiter(Gtids set, LongConsumer onPassed) {}

    private final Numbering numbering;
    private final Recent recent = new Recent();

    /** Never empty. Changes are added to the last. */
    private final Deque<Batch> batches = new ArrayDeque<>();

    private final Deque<Gtids> wanted = new ArrayDeque<>();
    private final List<Waiter> waiters = new ArrayList<>();
    private Place place;
    private long bytes;
    private long openBytes;
    private long expected;

    /** Whether the numbering has anything that the batches lack. The log has no cursor until its first batch. */
    private boolean moved = true;

    private boolean inPieces;
    private boolean due = true;

    public Outbox(long head, Place place) {
        this.numbering = new Numbering(head);
        this.place = place;
        batches.add(new Batch(null, head, new ArrayList<>()));
    }

    public synchronized Place place() {
        return place;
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
        return place.taken().covers(set) ? recent.lastWith(set, place.taken()) : OptionalLong.empty();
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
            batches.add(new Batch(null, numbering.head(), new ArrayList<>()));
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
    synchronized void describe(Tables tables) {
        closeCommits();
        batches.add(new Batch(tables, numbering.head(), new ArrayList<>()));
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
    synchronized void commit(Place.Stamp stamp, @Nullable RowBuilder edits, long size) throws InterruptedException {
        recent.add(stamp.gtid(), edits == null ? Recent.UNCOUNTED : numbering.head());
        place = place.after(stamp);
        if (inPieces && edits != null) {
            batches.getLast().changes().add(numbering.piece(edits.toBytes()));
            batches.getLast().changes().add(numbering.seal(0, place.toCursor()));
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

    private void notePassed() {
        while (!wanted.isEmpty() && place.taken().covers(wanted.getFirst())) {
            wanted.removeFirst();
            wake();
        }
        waiters.removeIf(waiter -> {
            boolean passed = place.taken().covers(waiter.set);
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
            batches.getLast().changes().add(numbering.take(place.toCursor()));
            moved = false;
            openBytes = 0;
        }
    }
}
