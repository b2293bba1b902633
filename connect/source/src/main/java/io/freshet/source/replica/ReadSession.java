package io.freshet.source.replica;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.Narrowing;
import io.freshet.source.log.Projector;
import io.freshet.source.wire.ReadProtocol;
import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one stream's reads in order, each once its position has been replayed, and as fast as the link takes them. */
final class ReadSession implements Link.Listener<ReadProtocol.Request> {
    private static final int STEPS_PER_TURN = 4;
    private static final long NOT_WATCHING = -1;

    /** How many chunks of unfinished reads may be ahead of the reader. A link's own window is too much for each of many. */
    private static final int MAX_UNTAKEN = 3;

    private final Env env;
    private final Link<ReadProtocol.Reply> link;
    private final Replica replica;

    private final Readers readers;
    private final EntryReader entries;
    private final Deque<ReadProtocol.Read> reads = new ArrayDeque<>();
    private @Nullable Projector projector;

    private @Nullable Narrowing narrowing;

    private @Nullable ActiveRead active;
    private long watched = NOT_WATCHING;
    /** Whether a step is on another thread, or the next is scheduled. */
    private boolean busy;

    private boolean refused;
    private int untaken;
    private long lastSentNanos;

    /** Where the last read that was completed ended, from which the next may go on. */
    private long lastPosition = Long.MAX_VALUE;

    ReadSession(Env env, Link<ReadProtocol.Reply> link, Replica replica, ReplicaLog log, Readers readers) {
        this.env = env;
        this.link = link;
        this.replica = replica;

        this.readers = readers;
        this.entries = new EntryReader(log, this::work);
    }

    @Override
    public void onMessage(ReadProtocol.Request request) {
        switch (request) {
            case ReadProtocol.Select select -> {
                readers.streamEnded(this);
                projector = new Projector(select.selection());
                narrowing = select.narrowing();
            }
            case ReadProtocol.Watch watch -> {
                watched = watch.position();
                reportProgress();
            }
            case ReadProtocol.Follow _, ReadProtocol.Await _ -> close();
            case ReadProtocol.Took _ -> {
                untaken--;
                work();
            }
            case ReadProtocol.Read read -> {
                reads.add(read);
                work();
            }
        }
    }

    @Override
    public void onWritable() {
        work();
    }

    @Override
    public void onClosed() {
        refused = true;
        readers.remove(this);
    }

    void onReplayed() {
        if (watched != NOT_WATCHING && replica.readable() >= watched) {
            reportProgress();
        }
        work();
    }

    /** Shows a reader that is waiting that this replica is alive, and any that it may be sick. */
    void beat() {
        if ((watched != NOT_WATCHING || !reads.isEmpty() || replica.health().isSuspect()) && link.isWritable()) {
            reportProgress();
        }
    }

    /** The position after which its reader may still need the log. */
    long neededAfter() {
        return switch (reads.peekFirst()) {
            case null -> lastPosition;
            case ReadProtocol.ReadSnapshot snapshot -> snapshot.upto();
            case ReadProtocol.ReadChanges changes -> changes.range().after();
            case ReadProtocol.ReadLog whole -> whole.range().after();
            case ReadProtocol.ReadEntries page -> page.upto();
            case ReadProtocol.Locate locate -> locate.upto();
        };
    }

    /** Whether it is in the middle of a read, and waits for its reader. */
    boolean isStalled() {
        return active != null && (untaken >= MAX_UNTAKEN || !link.isWritable());
    }

    long lastSentNanos() {
        return lastSentNanos;
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        if (active != null) {
            active.forEachMap(visitor);
        }
    }

    /** The reader will ask again for what it lacks. */
    void close() {
        link.close();
        onClosed();
    }

    private void reportProgress() {
        link.send(new ReadProtocol.Progress(replica.readable(), replica.health()));
        if (replica.readable() >= watched) {
            watched = NOT_WATCHING;
        }
    }

    private void work() {
        for (int steps = 0; canStep(); steps++) {
            if (steps == STEPS_PER_TURN) {
                busy = true;
                env.schedule(Duration.ZERO, () -> resume(Optional.empty()));
            } else if (!step()) {
                return;
            }
        }
    }

    private boolean canStep() {
        return !reads.isEmpty()
                && reads.getFirst().upto() <= replica.readable()
                && !busy
                && !refused
                && untaken < MAX_UNTAKEN
                && link.isWritable();
    }

    /** Returns false if the read must wait for the disk or the log. */
    private boolean step() {
        if (active == null) {
            if (!replica.hasTablesOf(
                    Check.notNull(projector, "the stream's selection").selection())) {
                refused = true;
                link.send(new ReadProtocol.Refused("no longer has a table that is read"));
                return false;
            }
            active = start(reads.getFirst());
        }
        switch (active.nextStep()) {
            case ActiveRead.AwaitDisk _, ActiveRead.AwaitLog _ -> {
                return false;
            }
            case ActiveRead.AwaitRoom _ -> {
                busy = true;
                replica.storage().whenRoom(() -> resume(Optional.empty()));
            }
            case ActiveRead.NotKept _ -> {
                refused = true;
                link.send(new ReadProtocol.NotKept());
            }
            case ActiveRead.Work work
            when work.heavy() -> {
                busy = true;
                if (narrowing == null || narrowing.fillsViews()) {
                    env.offload(work.work(), this::resume);
                } else {
                    env.offloadBulk(work.work(), this::resume);
                }
            }
            case ActiveRead.Work work -> work.work().get().ifPresent(this::send);
        }
        return true;
    }

    private void resume(Optional<ReadProtocol.Chunk> result) {
        busy = false;
        result.ifPresent(this::send);
        work();
    }

    private void send(ReadProtocol.Chunk chunk) {
        link.send(chunk);
        lastSentNanos = env.nanoTime();
        ReadProtocol.Read read = reads.removeFirst();
        ReadProtocol.Read rest = chunk.rest();
        if (rest == null) {
            lastPosition = read instanceof ReadProtocol.ReadSnapshot || read instanceof ReadProtocol.ReadChanges
                    ? read.upto()
                    : Long.MAX_VALUE;
            active = null;
        } else {
            reads.addFirst(rest);
            untaken++;
        }
    }

    private ActiveRead start(ReadProtocol.Read read) {
        Projector selected = Check.notNull(projector, "the stream's selection");
        return switch (read) {
            case ReadProtocol.ReadSnapshot snapshot ->
                new SnapshotRead(snapshot, selected, NarrowedRead.of(narrowing), replica, env.disk(), entries);
            case ReadProtocol.ReadChanges changes ->
                new ChangesRead(changes, entries.walk(changes.range()).onlyOf(selected.selection()), selected);
            case ReadProtocol.ReadLog whole -> new LogRead(whole.range(), entries, replica.database());
            case ReadProtocol.ReadEntries page ->
                new EntriesRead(page, entries, selected.selection(), replica.database());
            case ReadProtocol.Locate locate -> () -> locate(locate);
        };
    }

    private ActiveRead.Step locate(ReadProtocol.Locate question) {
        long replayed = replica.database().point().sequence();
        ReadProtocol.Located answer = new ReadProtocol.Located(
                Math.min(entries.startOf(question.upto()), replayed),
                question.start() <= replayed && !replica.database().isOpen(question.start()));
        return answer.sequence() < 0 ? new ActiveRead.NotKept() : new ActiveRead.Work(() -> Optional.of(answer), false);
    }
}
