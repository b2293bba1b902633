package io.freshet.source.replica;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.FeedPace;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.FeedProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends another replica the entries that it lacks, and for a tail the later ones too. The receiver checks their lineage. */
final class PeerFeed implements Link.Listener<FeedProtocol.Request> {
    private final Link<FeedProtocol.Reply> link;
    private final ReplicaLog log;
    private final BooleanSupplier isValidated;
    private final EntryReader reader;
    private final FeedPace pace;
    private @Nullable LogPoint sent;
    private boolean tailing;

    PeerFeed(Env env, Link<FeedProtocol.Reply> link, ReplicaLog log, BooleanSupplier isValidated) {
        this.link = link;
        this.log = log;
        this.isValidated = isValidated;
        this.reader = new EntryReader(log, this::onWritable);
        this.pace = new FeedPace(env, link.peer(), this::onWritable);
    }

    @Override
    public void onMessage(FeedProtocol.Request request) {
        tailing = request instanceof FeedProtocol.Tail || request instanceof FeedProtocol.Past;
        sent = switch (request) {
            case FeedProtocol.Follow follow -> follow.from();
            case FeedProtocol.Tail tail -> tail.from();
            // Only the sequence number of this is used.
            case FeedProtocol.Past _ -> new LogPoint(log.marks().getFirst().sequence(), 0, 0);
            case FeedProtocol.Copy _,
                    FeedProtocol.Synced _,
                    FeedProtocol.Replayed _,
                    FeedProtocol.Witness _,
                    FeedProtocol.Extent _ -> null;
        };
        if (request instanceof FeedProtocol.Extent && isValidated.getAsBoolean()) {
            link.send(new FeedProtocol.Kept(
                    log.marks().getFirst().head(), log.received().sequence()));
        } else if (sent != null && isValidated.getAsBoolean()) {
            if (request instanceof FeedProtocol.Past) {
                link.send(new FeedProtocol.Ages(log.marks().stream()
                        .map(mark -> new FeedProtocol.Age(mark.sequence(), log.nowMicros() - mark.wallMicros()))
                        .toList()));
            }
            onWritable();
        } else {
            end();
        }
    }

    boolean isOpen() {
        return link.isOpen();
    }

    /** Sends a tail what has just been received. */
    void onReceived() {
        if (tailing) {
            onWritable();
        }
    }

    /** Like the primary's empty answer, this validates the tail's log, so it is sent only if that equals this one. */
    void beat() {
        if (tailing && log.received().equals(sent) && link.isWritable()) {
            link.send(new FeedProtocol.Entries(List.of()));
        }
    }

    void close() {
        link.close();
    }

    @Override
    public void onWritable() {
        while (sent != null && link.isWritable() && pace.isDue()) {
            List<CommittedEntry> entries = entriesAfter(sent);
            if (entries.isEmpty()) {
                if (reader.isMissing()
                        || (!tailing && sent.sequence() >= log.received().sequence())) {
                    end();
                }
                return;
            }
            sent = entries.getLast().point();
            link.send(new FeedProtocol.Entries(entries));
            pace.sent(entries, log.received().sequence());
        }
    }

    private List<CommittedEntry> entriesAfter(LogPoint point) {
        List<CommittedEntry> entries = new ArrayList<>();
        long bytes = 0;
        for (long next = point.sequence() + 1;
                next <= log.received().sequence() && bytes < FeedProtocol.MESSAGE_BYTES;
                next++) {
            CommittedEntry entry = reader.get(next);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.byteSize();
        }
        return entries;
    }

    private void end() {
        sent = null;
        link.send(new FeedProtocol.Unavailable());
    }
}
