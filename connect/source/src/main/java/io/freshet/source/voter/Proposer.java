package io.freshet.source.voter;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Heap;
import io.freshet.core.row.RowBuilder;
import io.freshet.runtime.Env;
import io.freshet.runtime.Ticks;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.net.Outcome;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Receipt;
import io.freshet.source.state.Database;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers transactions into entries and proposes them, in numbered rounds. A round proves that this node still led after
 * everything in it had run: by its entry's commit or, if it changed nothing, by a read barrier.
 */
final class Proposer {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final long MAX_BACKLOG_BYTES = Heap.share(32, 16 << 20);

    private final Env env;
    private final ReplicatedGroup<LogPoint> group;
    private final Database database;
    private final Acknowledgements acknowledgements;
    private final long busyIntervalNanos;
    private final Ticks ticks;

    private final RowBuilder changes = new RowBuilder();
    private final IntArrayList ends = new IntArrayList();
    private final List<Receipt> receipts = new ArrayList<>();
    /** The changes of each batch that has been proposed but not applied. */
    private final Deque<byte[]> uncommitted = new ArrayDeque<>();

    /** The pipeline that the last of {@link #ends} belongs to, if any. Its receipt is not yet among the others. */
    private @Nullable PipedCommits piped;

    private @Nullable Long completes;
    private @Nullable Long lands;
    private long receiptBytes;
    private long head;
    private long round = 1;
    private boolean roundIsAwaited;
    private boolean flushScheduled;
    private long nextFlushNanos;
    private boolean stopped;

    Proposer(Env env, ReplicatedGroup<LogPoint> group, Database database, Acknowledgements acknowledgements) {
        this.env = env;
        this.group = group;
        this.database = database;
        this.acknowledgements = acknowledgements;
        this.busyIntervalNanos = env.config().get(ClusterSetting.SOURCE_BATCH).toNanos();
        this.ticks = new Ticks(Duration.ofNanos(2 * busyIntervalNanos), env.nanoTime());
        this.head = database.point().head();
        this.nextFlushNanos = env.nanoTime();
    }

    /** The position of the last transaction whose changes are in the tables. */
    long head() {
        return head;
    }

    /** Whether so much waits for the disks that no more should be taken on. */
    boolean isBacklogged() {
        return group.backlogBytes() > MAX_BACKLOG_BYTES;
    }

    boolean hasDiskRoom() {
        return group.hasDiskRoom();
    }

    /** Gives the next position to a transaction whose changes the caller has made in the tables. */
    long append(RowBuilder transaction, @Nullable Receipt receipt) {
        beginRequest();
        if (receipt != null) {
            addReceipt(receipt);
        }
        return gather(transaction);
    }

    /** Likewise for the latest transaction of a pipeline. Those of them that share an entry share a receipt. */
    void appendPiped(RowBuilder transaction, PipedCommits commits) {
        if (!commits.equals(piped)) {
            beginRequest();
            piped = commits;
        }
        gather(transaction);
    }

    private void beginRequest() {
        endPiped();
        // One that comes while another is unanswered is not that one's client's.
        ticks.note(ends.isEmpty() && uncommitted.isEmpty() ? 0 : head + 1);
    }

    private void endPiped() {
        if (piped != null) {
            addReceipt(piped.receipt());
            piped = null;
        }
    }

    private void addReceipt(Receipt receipt) {
        receipts.add(receipt);
        receiptBytes += Receipt.byteSize(receipt.effects());
    }

    private long gather(RowBuilder transaction) {
        changes.addEncoded(transaction.data(), 0, transaction.length());
        ends.add(changes.length());
        head++;
        if (changes.length() + receiptBytes >= MAX_BATCH_BYTES) {
            flush();
        }
        return head;
    }

    /** Appends staged rows, as an entry of their own that names their transaction, and the position of its other rows if it has any. */
    void appendStaged(RowBuilder staged, long joint, @Nullable Long completed) {
        flush();
        lands = joint;
        completes = completed;
        append(staged, null);
        flush();
    }

    /** Runs the answer once all that is in the tables now may be acknowledged, and this node is known to have led. */
    void whenAcknowledged(Runnable answer) {
        acknowledgements.await(head, round, answer);
        roundIsAwaited = true;
        scheduleFlush();
    }

    /** Proposes an entry that takes no position. It goes ahead of the transactions that are still being gathered. */
    void propose(LogEntry entry) {
        propose(entry, () -> {});
    }

    void propose(LogEntry entry, Runnable onCommitted) {
        log(entry, _ -> onCommitted.run());
    }

    /** Likewise, and gives the point that the log reaches with it. */
    void log(LogEntry entry, Consumer<LogPoint> onCommitted) {
        if (!stopped) {
            // A proposal fails only when the lead is lost, which stops everything.
            group.propose(Voter.COMMANDS.encode(entry), outcome -> {
                if (!stopped && outcome instanceof Outcome.Done<LogPoint>(LogPoint point)) {
                    onCommitted.accept(point);
                }
            });
        }
    }

    /** Proposes an entry that takes no position, behind every transaction so far. */
    void proposeLast(LogEntry entry, Runnable onCommitted) {
        flush();
        propose(entry, onCommitted);
    }

    /**
     * Proposes a seal after every transaction so far. Its changes reach the tables only when it is committed, so no
     * transaction may run until {@code onCommitted} has.
     *
     * @param answer gets its position, once that may be acknowledged
     */
    void seal(LogEntry.Seal seal, Runnable onCommitted, LongConsumer answer) {
        proposeLast(seal, () -> {
            long position = database.point().head();
            head = Math.max(head, position);
            acknowledgements.await(position, 0, () -> answer.accept(position));
            onCommitted.run();
            confirm(0);
        });
    }

    /** Leaves every position up to this one unused. */
    void skipTo(long position) {
        flush();
        head = position;
        propose(new LogEntry.SparseCommits(new long[0], new int[0], new byte[0], position), () -> confirm(0));
    }

    void onApplied(LogEntry entry) {
        if (entry instanceof LogEntry.Commits) {
            uncommitted.removeFirst();
        }
    }

    /** Takes the transactions that are not committed out of the tables. */
    void undoUncommitted() {
        gathered().forEachInverse(database::write);
        uncommitted.reversed().forEach(batch -> Changes.of(batch).forEachInverse(database::write));
    }

    /** Puts back what {@link #undoUncommitted} took out. */
    void redoUncommitted() {
        uncommitted.forEach(batch -> Changes.of(batch).forEach(database::write));
        gathered().forEach(database::write);
    }

    void stop() {
        stopped = true;
    }

    private Changes gathered() {
        return new Changes(changes.data(), 0, changes.length());
    }

    /** One batch is in flight at a time. */
    private void scheduleFlush() {
        if (flushScheduled || !roundIsAwaited || !uncommitted.isEmpty()) {
            return;
        }
        flushScheduled = true;
        Runnable task = () -> {
            flushScheduled = false;
            flush();
        };
        long wait = nextFlushNanos - env.nanoTime();
        if (wait > 0) {
            env.schedule(Duration.ofNanos(wait), task);
        } else {
            env.execute(task);
        }
    }

    /** Proposes the transactions that have been gathered. */
    void flush() {
        if (stopped || (ends.isEmpty() && !roundIsAwaited)) {
            return;
        }
        long flushed = round++;
        roundIsAwaited = false;
        if (ends.isEmpty()) {
            group.readBarrier(confirmed -> {
                if (confirmed && !stopped) {
                    confirm(flushed);
                }
            });
            return;
        }
        endPiped();
        long flushedNanos = env.nanoTime();
        LogEntry.Commits batch =
                new LogEntry.Commits(ends.toIntArray(), changes.toBytes(), List.copyOf(receipts), completes, lands);
        completes = null;
        lands = null;
        changes.clear();
        ends.clear();
        receipts.clear();
        receiptBytes = 0;
        uncommitted.add(batch.changes());
        propose(batch, () -> {
            nextFlushNanos = flushedNanos + Math.max(spacingAfter(batch), ticks.nanos(env.nanoTime()));
            confirm(flushed);
        });
    }

    /**
     * A round costs as much as a hundred commits, so batches are spaced when transactions keep coming during one. If none
     * did, the writers were all waiting for it, and need only the time to come back together.
     */
    private long spacingAfter(LogEntry.Commits batch) {
        if (!ends.isEmpty()) {
            return busyIntervalNanos;
        }
        return batch.receipts().size() > 1 ? busyIntervalNanos / 2 : 0;
    }

    private void confirm(long confirmedRound) {
        acknowledgements.onConfirmed(confirmedRound, database.point().head());
        scheduleFlush();
    }
}
