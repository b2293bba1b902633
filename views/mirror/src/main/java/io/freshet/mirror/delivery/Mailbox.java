package io.freshet.mirror.delivery;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.mirror.Update;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowBag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The updates that wait for one reader. It gives way in three stages: a short queue of shared updates; then one sum of
 * all later ones; and when even that is too big, or all readers together have too much, nothing, until the reader has emptied it and resumes from history.
 */
public final class Mailbox {
    private static final int MAX_QUEUED = 64;
    private static final long MAX_QUEUED_BYTES = 1 << 20;
    private static final long MAX_MERGED_BYTES = 1 << 20;

    /** Of differences between snapshots, whose size is not known when they are queued. */
    private static final int MAX_BIG_DIFFERENCES = 3;

    private final Backlog backlog;
    private final boolean mayMerge;
    private final Runnable onReady;
    private final Runnable onEmptied;
    private final Deque<Entry> queue = new ArrayDeque<>(4);
    private long queuedBytes;
    private long backlogBytes;
    private @Nullable Merged merged;
    private @Nullable SqlError end;
    private boolean overflowed;
    private boolean readerWaits = true;

    /** An update in its place in the stream, perhaps still being computed. */
    public record Entry(CompletableFuture<Update> update, long bytes) {
        public static Entry of(Update update) {
            return new Entry(CompletableFuture.completedFuture(update), Batches.byteSize(update.changes()));
        }

        /** Whether it has turned out to take much memory that {@link #bytes} doesn't count. */
        boolean isUnexpectedlyBig() {
            return bytes == 0
                    && update.state() == Future.State.SUCCESS
                    && (update.resultNow().isStreamed() || update.resultNow().heapBytes() > MAX_QUEUED_BYTES / 4);
        }
    }

    private record Merged(Moment moment, RowBag changes) {}

    /** Calls {@code onEmptied} on the reader's thread, once it has pulled all that came before a refused update. */
    public Mailbox(Backlog backlog, boolean mayMerge, Runnable onReady, Runnable onEmptied) {
        this.mayMerge = mayMerge;
        this.backlog = backlog;
        this.onReady = onReady;
        this.onEmptied = onEmptied;
    }

    /** Returns false if there is no room, and then must be offered nothing until it has been emptied. */
    public boolean offer(Entry entry) {
        boolean accepted = add(entry);
        signal();
        return accepted;
    }

    /** Ends the stream after the updates so far. */
    public void end(SqlError error) {
        synchronized (this) {
            end = error;
        }
        signal();
    }

    /** Wakes the reader if it waits and there is something for it. */
    void signal() {
        synchronized (this) {
            if (!readerWaits || !(queue.isEmpty() ? merged != null || end != null : isComputed(queue.getFirst()))) {
                return;
            }
            readerWaits = false;
        }
        onReady.run();
    }

    /** Whether the reader has pulled all that has been offered. */
    public synchronized boolean isEmpty() {
        return queue.isEmpty() && merged == null && !overflowed && end == null;
    }

    public @Nullable Update poll() {
        Merged sum;
        synchronized (this) {
            if (!queue.isEmpty() || merged == null) {
                return pollQueue();
            }
            sum = merged;
            merged = null;
            account();
        }
        return new Update(sum.moment, sum.changes.snapshot().toList());
    }

    private @Nullable Update pollQueue() {
        Entry first = queue.peekFirst();
        if (first != null && isComputed(first)) {
            if (first.update.isCompletedExceptionally()) {
                throw (SqlException) first.update.exceptionNow();
            }
            queuedBytes -= queue.removeFirst().bytes;
            account();
            return first.update.resultNow();
        }
        if (first == null && end != null) {
            throw end.toException();
        }
        if (first == null && overflowed) {
            overflowed = false;
            onEmptied.run();
        }
        readerWaits = true;
        return null;
    }

    private synchronized boolean add(Entry entry) {
        // A reader that is still busy with its last update will find the mailbox empty, and then resumes.
        boolean isBehind = !queue.isEmpty() || merged != null || (!readerWaits && entry.bytes > MAX_QUEUED_BYTES);
        if (isBehind && (backlog.isFull() || pilesUp(entry))) {
            overflowed = true;
            return false;
        }
        if (merged == null && queue.size() < MAX_QUEUED && queuedBytes < MAX_QUEUED_BYTES) {
            queue.addLast(entry);
            queuedBytes += entry.bytes;
            account();
            return true;
        }
        RowBag sum = merged == null ? new RowBag() : merged.changes;
        if (!mayMerge
                || !isComputed(entry)
                || entry.update.isCompletedExceptionally()
                || entry.isUnexpectedlyBig()
                || entry.update.resultNow().isStreamed()
                || sum.byteSize() + entry.bytes > MAX_MERGED_BYTES) {
            overflowed = true;
            return false;
        }
        Update update = entry.update.resultNow();
        update.changes().forEach(sum::add);
        merged = new Merged(update.moment(), sum);
        account();
        return true;
    }

    private boolean pilesUp(Entry entry) {
        return !isComputed(entry)
                && queue.stream().filter(Entry::isUnexpectedlyBig).count() >= MAX_BIG_DIFFERENCES;
    }

    /** Forgets everything, once the reader has gone. */
    public synchronized void discard() {
        queue.clear();
        queuedBytes = 0;
        merged = null;
        account();
    }

    /** One small waiting update is what every reader has in passing, and is not counted. */
    private void account() {
        long bytes = (queue.size() > 1 || queuedBytes > MAX_QUEUED_BYTES ? queuedBytes : 0)
                + (merged == null ? 0 : merged.changes.byteSize());
        if (bytes != backlogBytes) {
            backlog.add(bytes - backlogBytes);
            backlogBytes = bytes;
        }
    }

    private static boolean isComputed(Entry entry) {
        return entry.update.isDone();
    }
}
