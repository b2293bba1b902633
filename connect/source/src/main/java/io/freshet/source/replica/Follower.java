package io.freshet.source.replica;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.core.Check;
import io.freshet.core.Heap;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.net.Link;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseLoader;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the committed log from the primary. The primary has only its last seconds, and what no replica has yet, so a replica that is further behind
 * gets the rest from another replica, and only failing that starts over from an image, under which it puts the past that another replica keeps.
 * Where there are many replicas, the later ones follow a {@link Relay} instead for as long as that works.
 */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final long MAX_DISK_BACKLOG_BYTES = Heap.share(16, 32 << 20);
    private static final Duration RELAY_RETRY = Duration.ofSeconds(5);
    private static final Duration PEER_SILENCE = Duration.ofSeconds(1);

    private final Env env;
    private final ReplicaLog log;
    private final Replica replica;
    private final List<String> voters;

    /** Under a burst the voters hear of a sync long before their windows overflow. */
    private final long maxUnsyncedBytes;

    private LeaderLink<FeedProtocol.Request, FeedProtocol.Reply> primary;
    private List<String> peers = List.of();
    private @Nullable Relay relay;
    private @Nullable Backfill backfill;
    private @Nullable DatabaseLoader copy;
    private @Nullable PastSearch search;
    private boolean waitingForDisk;
    private boolean fetchingPast;
    private long logBytesAtSync;
    private boolean syncing;

    /** The furthest point that it has ever had, once it knows that. It stays when the log is given up. */
    private @Nullable LogPoint witnessed;

    Follower(Env env, ReplicaLog log, Replica replica) {
        String source = Check.notNull(env.self().source(), "the replica's source");
        this.env = env;
        this.log = log;
        this.replica = replica;
        this.voters = env.config().sourceVoters(source);
        this.maxUnsyncedBytes = env.config().get(ClusterSetting.SOURCE_WINDOW_BYTES) / 8;
        this.primary = new LeaderLink<>(env, voters, FeedProtocol.PROTOCOL, new FromPrimary());
        env.every(RELAY_RETRY, this::seekRelay);
        if (PastSearch.wasInterrupted(env)) {
            searchForPast();
        }
    }

    /** Whether the log is known to be as new as the primary's, give or take what is on its way. */
    boolean isFed() {
        return relay != null
                ? relay.isFlowing()
                : primary.isResponsive() && backfill == null && copy == null && !fetchingPast;
    }

    /** A few words for the operator; none while it simply follows. */
    String activity() {
        if (relay != null) {
            return "fed by " + relay.feeder();
        }
        if (backfill != null) {
            return "catching up from " + backfill.link.peer();
        }
        if (copy != null) {
            return "copying the primary's tables";
        }
        if (fetchingPast) {
            return "fetching the kept log again";
        }
        return primary.isResponsive() ? "" : "waiting for a primary";
    }

    /** Drops whatever is on its way, and follows from the end of the log. */
    void restart() {
        disconnect();
        fetchingPast = false;
        primary = new LeaderLink<>(env, voters, FeedProtocol.PROTOCOL, new FromPrimary());
        primary.setReading(!waitingForDisk);
    }

    /** Replaces the log up to the database with another replica's. If none gives any, it stays as it is. */
    void mendPast() {
        findPeers();
        mendPastFromPeers();
    }

    private void mendPastFromPeers() {
        disconnect();
        replica.suspend();
        fetchPast(replica.database(), 0);
    }

    private boolean takePastOf(String peer) {
        if (!isFed() || replica.readable() < 0) {
            return false;
        }
        LOG.info("Fetching the kept log from {}, which was away before", peer);
        peers = List.of(peer);
        mendPastFromPeers();
        return true;
    }

    private void searchForPast() {
        findPeers();
        search = new PastSearch(env, log, peers, this::takePastOf);
    }

    private void endSearch() {
        if (search != null) {
            search.end();
            search = null;
        }
    }

    /** Whether the log is being written anew from its start, so that it does not end at the database. */
    boolean isFetchingPast() {
        return fetchingPast;
    }

    /** Syncs the log, and tells the primary. The voters keep every entry until some replica has done so. */
    void syncAndReport() {
        if (syncing) {
            return;
        }
        FeedProtocol.Synced report = new FeedProtocol.Synced(log.received().sequence());
        if (log.bytesAdded() == logBytesAtSync) {
            tell(report);
            return;
        }
        logBytesAtSync = log.bytesAdded();
        syncing = true;
        log.sync(() -> {
            syncing = false;
            tell(report);
        });
    }

    /** Lets the primary pace a big transaction's pieces. */
    void report(FeedProtocol.Replayed replayed) {
        if (relay == null && primary.isWritable()) {
            primary.send(replayed);
        }
    }

    /** While a peer that is away may have a past that this log lacks, the voters must keep what that peer lacks. */
    private void tell(FeedProtocol.Synced report) {
        if (search == null || search.isOver()) {
            primary.send(report);
        }
    }

    private void disconnect() {
        copy = null;
        endBackfill();
        primary.close();
        if (relay != null) {
            relay.close();
            relay = null;
        }
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        if (copy != null) {
            copy.forEachMap(visitor);
        }
    }

    private void seekRelay() {
        List<String> feeders = Relay.feedersOf(env.self(), env.config());
        if (relay != null && !feeders.contains(relay.feeder())) {
            restart();
        } else if (relay == null && !feeders.isEmpty() && isFed() && !waitingForDisk) {
            primary.close();
            relay = new Relay(env, log, feeders, entries -> receive(entries, true), this::restart);
        }
    }

    private void startBackfill() {
        findPeers();
        backfillFrom(0);
    }

    private void findPeers() {
        peers = env.config().replicas(Check.notNull(env.self().source(), "the replica's source")).stream()
                .filter(name -> !name.equals(env.self().name()))
                .toList();
    }

    private void follow() {
        copy = null;
        primary.send(new FeedProtocol.Follow(log.received()));
    }

    private void backfillFrom(int peer) {
        if (peer < peers.size()) {
            backfill = new Backfill(peer);
        } else if (primary.send(new FeedProtocol.Copy())) {
            LOG.info(
                    "Nobody has the log after entry {}; copying the primary's tables",
                    log.received().sequence());
            // The old tables go first, so that the heap need not hold both.
            replica.replaceWith(Replica.emptyDatabase(env));
            endSearch();
            copy = new DatabaseLoader(Database.Use.REPLICA);
        }
    }

    /** The copy stays where its maps can spill until the log has reached it. */
    private void fetchPast(Database copied, int peer) {
        fetchingPast = true;
        if (peer == peers.size()) {
            if (log.received().equals(copied.point())) {
                replica.goOnFrom(copied);
            } else {
                replica.replaceWith(copied);
                if (search == null) {
                    searchForPast();
                }
            }
            restart();
            return;
        }
        var _ = new PastFetch(env, log, peers.get(peer), copied.point(), reached -> {
            if (reached) {
                endSearch();
                replica.goOnFrom(copied);
                restart();
            } else {
                fetchPast(copied, peer + 1);
            }
        });
    }

    private void endBackfill() {
        if (backfill != null) {
            backfill.link.close();
            backfill.watchdog.cancel();
            backfill = null;
        }
    }

    private void receive(List<CommittedEntry> entries, boolean validated) {
        boolean isFurthest = log.received().equals(witnessed);
        replica.receive(entries, validated);
        if (isFurthest) {
            witnessed = log.received();
        }
        if (log.bytesAdded() - logBytesAtSync > maxUnsyncedBytes) {
            syncAndReport();
        }
        if (!waitingForDisk && log.bytesWaitingForDisk() > MAX_DISK_BACKLOG_BYTES) {
            setWaitingForDisk(true);
            log.sync(() -> setWaitingForDisk(false));
        }
    }

    private void receive(FeedProtocol.ImagePart part) {
        Check.notNull(copy, "the copy").accept(part.piece());
        replica.storage().noteWritten(part.piece().length);
        if (!waitingForDisk && !replica.storage().hasRoom()) {
            setWaitingForDisk(true);
            replica.storage().whenRoom(() -> setWaitingForDisk(false));
        }
    }

    private void setWaitingForDisk(boolean waiting) {
        waitingForDisk = waiting;
        primary.setReading(!waiting);
        if (relay != null) {
            relay.setReading(!waiting);
        }
        if (backfill != null) {
            backfill.link.setReading(!waiting);
        }
    }

    private final class FromPrimary implements LeaderLink.Listener<FeedProtocol.Reply> {
        @Override
        public void onConnected(String leader) {
            endBackfill();
            if (witnessed != null) {
                primary.send(new FeedProtocol.Witness(witnessed));
            }
            follow();
        }

        @Override
        public void onMessage(FeedProtocol.Reply reply) {
            switch (reply) {
                case FeedProtocol.Entries entries -> receive(entries.entries(), true);
                case FeedProtocol.Level _ -> witnessed = log.received();
                case FeedProtocol.Unavailable _ -> startBackfill();
                case FeedProtocol.Ages _, FeedProtocol.Kept _ ->
                    throw new IllegalStateException("the primary was not asked for its past");
                case FeedProtocol.ImagePart part -> receive(part);
                case FeedProtocol.ImageEnd _ -> {
                    Database copied = Check.notNull(copy, "the copy").finish();
                    primary.close();
                    fetchPast(copied, 0);
                }
            }
        }
    }

    /** Takes all that one other replica has. */
    private final class Backfill implements Link.Listener<FeedProtocol.Reply> {
        private final int peer;
        private final LogPoint start = log.received();
        private final Link<FeedProtocol.Request> link;
        private final Timer watchdog;
        private boolean heard;

        Backfill(int peer) {
            this.peer = peer;
            this.link = env.network().connect(peers.get(peer), FeedProtocol.PROTOCOL, this);
            this.watchdog = env.every(PEER_SILENCE, this::checkAlive);
            link.send(new FeedProtocol.Follow(start));
        }

        @Override
        public void onMessage(FeedProtocol.Reply reply) {
            heard = true;
            if (reply instanceof FeedProtocol.Entries(List<CommittedEntry> entries)
                    && entries.getFirst().follows(log.received())) {
                receive(entries, false);
            } else {
                onClosed();
            }
        }

        @Override
        public void onClosed() {
            endBackfill();
            if (log.received().equals(start)) {
                backfillFrom(peer + 1);
            } else {
                follow();
            }
        }

        private void checkAlive() {
            if (!heard && !waitingForDisk) {
                onClosed();
            }
            heard = false;
        }
    }
}
