package io.freshet.source.replica;

import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.wire.FeedProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Fills the log of a replica that has had to copy the primary's tables with all that a peer keeps. Otherwise the kept log
 * would be lost for good once each replica had lost its disk, however long apart.
 */
final class PastFetch implements Link.Listener<FeedProtocol.Reply> {
    private static final Duration SILENCE = Duration.ofSeconds(1);
    private static final long MAX_DISK_BACKLOG_BYTES = Heap.share(16, 32 << 20);

    private final ReplicaLog log;
    private final LogPoint copied;
    private final Consumer<Boolean> done;
    private final Link<FeedProtocol.Request> link;
    private final Timer watchdog;
    /** When the peer had each stretch, by its last sequence number. Otherwise the past would be kept for twice as long. */
    private final NavigableMap<Long, Long> arrivals = new TreeMap<>();

    private boolean begun;
    private boolean heard;
    private boolean waitingForDisk;
    private boolean ended;

    /** Calls back with whether the log now ends at the point of the copy. If not, it holds nothing of use. */
    PastFetch(Env env, ReplicaLog log, String peer, LogPoint copied, Consumer<Boolean> done) {
        this.log = log;
        this.copied = copied;
        this.done = done;
        this.link = env.network().connect(peer, FeedProtocol.PROTOCOL, this);
        this.watchdog = env.every(SILENCE, this::checkAlive);
        link.send(new FeedProtocol.Past());
    }

    @Override
    public void onMessage(FeedProtocol.Reply reply) {
        heard = true;
        if (reply instanceof FeedProtocol.Ages(List<FeedProtocol.Age> ages)) {
            ages.forEach(age -> arrivals.put(age.sequence(), log.nowMicros() - age.micros()));
            return;
        }
        if (!(reply instanceof FeedProtocol.Entries(List<CommittedEntry> entries))) {
            end(false);
            return;
        }
        for (CommittedEntry entry : entries) {
            if (ended) {
                return;
            }
            take(entry);
        }
        if (!ended && !waitingForDisk && log.bytesWaitingForDisk() > MAX_DISK_BACKLOG_BYTES) {
            setWaitingForDisk(true);
            log.sync(() -> setWaitingForDisk(false));
        }
    }

    @Override
    public void onClosed() {
        end(false);
    }

    private void take(CommittedEntry entry) {
        if (!begun) {
            begun = true;
            log.reset(entry.point());
        } else if (entry.follows(log.received())) {
            Map.Entry<Long, Long> arrival = arrivals.ceilingEntry(entry.point().sequence());
            log.append(entry, arrival == null ? log.nowMicros() : arrival.getValue());
        } else {
            end(false);
            return;
        }
        if (entry.point().sequence() >= copied.sequence()) {
            end(entry.point().equals(copied));
        }
    }

    private void setWaitingForDisk(boolean waiting) {
        waitingForDisk = waiting;
        link.setReading(!waiting);
    }

    private void checkAlive() {
        if (!heard && !waitingForDisk) {
            end(false);
        }
        heard = false;
    }

    private void end(boolean reached) {
        if (!ended) {
            ended = true;
            link.close();
            watchdog.cancel();
            done.accept(reached);
        }
    }
}
