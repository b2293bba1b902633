package io.freshet.source.replica;

import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.FeedProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends another replica the entries that it lacks, until there are no more. The receiver checks their lineage. */
final class PeerFeed implements Link.Listener<FeedProtocol.Request> {
    private final Link<FeedProtocol.Reply> link;
    private final ReplicaLog log;
    private final BooleanSupplier vouchedFor;
    private final EntryReader reader;
    private @Nullable LogPoint sent;

    PeerFeed(Link<FeedProtocol.Reply> link, ReplicaLog log, BooleanSupplier vouchedFor) {
        this.link = link;
        this.log = log;
        this.vouchedFor = vouchedFor;
        this.reader = new EntryReader(log, this::onWritable);
    }

    @Override
    public void onMessage(FeedProtocol.Request request) {
        if (request instanceof FeedProtocol.Follow follow && vouchedFor.getAsBoolean()) {
            sent = follow.from();
            onWritable();
        } else {
            end();
        }
    }

    @Override
    public void onWritable() {
        while (sent != null && link.isWritable()) {
            List<CommittedEntry> entries = entriesAfter(sent);
            if (entries.isEmpty()) {
                if (reader.isMissing() || sent.sequence() >= log.received().sequence()) {
                    end();
                }
                return;
            }
            sent = entries.getLast().point();
            link.send(new FeedProtocol.Entries(entries));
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
