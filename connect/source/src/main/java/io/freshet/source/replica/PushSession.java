package io.freshet.source.replica;

import io.freshet.runtime.net.Link;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.ReadProtocol;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Pushes the log to one process, as fast as its link takes it. One that falls behind the {@link Pusher}'s entries skips to their end. */
final class PushSession implements Link.Listener<ReadProtocol.Request> {
    private static final long NONE = Long.MAX_VALUE;

    private final Link<ReadProtocol.Reply> link;
    private final Pusher pusher;
    private final LongPredicate knowsTable;
    private final NavigableSet<Long> awaited = new TreeSet<>();
    private @Nullable EntryFilter filter;
    private @Nullable LogPoint sent;
    private long edition;
    private long sentEdition;
    private long watched = NONE;
    private long neededAfter = NONE;

    PushSession(Link<ReadProtocol.Reply> link, Pusher pusher, LongPredicate knowsTable) {
        this.link = link;
        this.pusher = pusher;
        this.knowsTable = knowsTable;
    }

    @Override
    public void onMessage(ReadProtocol.Request request) {
        switch (request) {
            case ReadProtocol.Follow follow -> {
                filter = new EntryFilter(follow.selection());
                edition = follow.edition();
                sent = sent == null ? follow.after() : sent;
            }
            case ReadProtocol.Await await -> {
                awaited.add(await.upto());
                neededAfter = await.neededAfter();
            }
            case ReadProtocol.Watch watch -> {
                watched = watch.position();
                reportProgress();
            }
            case ReadProtocol.Select _, ReadProtocol.Took _, ReadProtocol.Read _ -> close();
        }
        answer(edition != sentEdition);
        pusher.takeStock();
    }

    @Override
    public void onWritable() {
        answer(true);
        pusher.takeStock();
    }

    @Override
    public void onClosed() {
        pusher.takeStock();
    }

    /** Sends what is awaited and has been replayed, or else, if {@code unasked}, whatever there is. */
    void answer(boolean unasked) {
        long readable = pusher.readable();
        if (readable >= watched) {
            reportProgress();
        }
        if (filter != null && (unasked || readable >= awaited())) {
            push(filter);
        }
    }

    /** Shows a process that is waiting that this replica is alive, and any that it may be sick. */
    void beat() {
        if ((awaited() != NONE || pusher.health().isSuspect()) && link.isWritable()) {
            reportProgress();
        }
    }

    /** The first position at which it has something to do. */
    long awaited() {
        return awaited.isEmpty() || filter == null || !link.isWritable() ? watched : Math.min(watched, awaited.first());
    }

    long sentSequence() {
        return sent == null ? NONE : sent.sequence();
    }

    long neededAfter() {
        return neededAfter;
    }

    boolean isOpen() {
        return link.isOpen();
    }

    void close() {
        link.close();
    }

    private void push(EntryFilter wanted) {
        while (link.isWritable()) {
            Pusher.Batch batch = pusher.after(sent);
            if (batch == null || (batch.entries().isEmpty() && batch.from().equals(sent) && edition == sentEdition)) {
                break;
            }
            ReadProtocol.Pushed pushed = new ReadProtocol.Pushed(
                    batch.from(),
                    batch.entries().stream().map(wanted::apply).toList(),
                    edition,
                    wanted.tables().filter(knowsTable.negate()).toArray());
            link.send(pushed);
            sent = pushed.end();
            sentEdition = edition;
        }
        if (sent != null && sentEdition > 0) {
            awaited.headSet(sent.head(), true).clear();
        }
    }

    private void reportProgress() {
        long readable = pusher.readable();
        link.send(new ReadProtocol.Progress(readable, pusher.health()));
        watched = readable >= watched ? NONE : watched;
    }
}
