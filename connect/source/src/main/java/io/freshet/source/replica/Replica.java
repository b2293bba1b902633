package io.freshet.source.replica;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.health.Health;
import io.freshet.runtime.net.Link;
import io.freshet.source.Selection;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.BulkLoad;
import io.freshet.source.state.Database;
import io.freshet.source.state.Housekeeper;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.source.wire.ReadProtocol;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties a replica's parts together, and decides when it may answer. */
public final class Replica {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final Duration UPKEEP = Duration.ofSeconds(2);
    private static final Duration MENDING_PAUSE = Duration.ofSeconds(30);

    private final Env env;
    private final boolean builtIn;
    private final Storage storage;
    private final Housekeeper housekeeper;
    private final Readers readers;
    private final ColumnCopies columnCopies;
    private final Pusher pusher;
    private final List<PeerFeed> peers = new ArrayList<>();
    private final ReplicaLog log;
    private final Checkpoints checkpoints;
    private final Replayer replayer;
    private Database database;
    private @Nullable Follower follower;
    /** A disk may hold another history, so nothing is served until the primary has validated the log. */
    private boolean isValidated;

    /** Set while {@link #database} has no tables and only keeps its place in the log, because it can't be trusted. */
    private @Nullable Recopy recopy;

    private boolean hasNewPieces;
    private long nextMendingNanos;

    public Replica(Env env) {
        this.env = env;
        this.builtIn = env.config().isBuiltIn(Check.notNull(env.self().source(), "the replica's source"));
        this.database = emptyDatabase(env);
        this.readers = new Readers(env);
        this.columnCopies = new ColumnCopies(env, () -> database);
        // A capture node has many replicas, which must also say on their own loops which tables they know.
        this.pusher =
                builtIn ? new Pusher(env.fork("push"), _ -> true) : new Pusher(env, table -> database.defines(table));
        this.storage = new Storage(env);
        var _ = storage.watch(this::forEachMap);
        storage.keepInFiles(visitor -> database.forEachBase(visitor));
        this.housekeeper = new Housekeeper(env, storage, () -> database);
        this.log = new ReplicaLog(env, storage);
        this.nextMendingNanos = env.nanoTime();
        this.checkpoints = new Checkpoints(env, storage, log);
        this.replayer = new Replayer(env, log, this);
        env.network().serve(ReadProtocol.PROTOCOL, this::acceptReader);
        env.every(ReadProtocol.HEARTBEAT, this::beat);
        checkpoints.load((loaded, marks) -> {
            LOG.info("Replaying the log after entry {}", loaded.point().sequence());
            database = loaded;
            if (checkpoints.areSuspect()) {
                LOG.info("An earlier release made these tables, so they are copied again from the primary");
                database = new Database(Database.Use.REPLICA, loaded.point());
                recopy = new Recopy(env, storage, this::takeRecopied);
            }
            housekeeper.wake();
            log.recover(loaded.point(), marks, this::apply, this::onRecovered);
        });
    }

    public NodeStatus status() {
        String detail = follower == null ? "reading its disk" : follower.activity();
        if (detail.isEmpty() && recopy != null) {
            detail = "copying the primary's tables";
        } else if (detail.isEmpty() && !replayer.lag().isZero()) {
            detail = "replaying " + replayer.lag().toMillis() + " ms late";
        }
        return new NodeStatus(readable() >= 0, false, database.point().head(), detail);
    }

    public void setLag(Duration lag) {
        replayer.setLag(lag);
    }

    static Database emptyDatabase(Env env) {
        return new Database(Database.Use.REPLICA, LogPoint.origin(env.config()));
    }

    Health health() {
        return pusher.health();
    }

    Storage storage() {
        return storage;
    }

    ColumnCopies columnCopies() {
        return columnCopies;
    }

    Database database() {
        return database;
    }

    /** The last position that may be read, or -1 if none may. */
    long readable() {
        return isValidated && recopy == null ? database.point().head() : -1;
    }

    /**
     * A built-in table that was never written is empty. A captured one is defined before it can be read, so if it is
     * unknown here, this is the replica of a dropped source of the same name.
     */
    boolean hasTablesOf(Selection selection) {
        return builtIn || selection.tables().stream().allMatch(table -> database.defines(table.tableId()));
    }

    /** Takes the next entries of the log. They are {@code validated} by the primary, or by a replica that it feeds. */
    void receive(List<CommittedEntry> entries, boolean validated) {
        entries.forEach(log::append);
        isValidated |= validated;
        peers.forEach(PeerFeed::onReceived);
        replayer.onReceived();
    }

    void apply(CommittedEntry entry) {
        if (recopy != null) {
            database = new Database(Database.Use.REPLICA, entry.point());
            return;
        }
        if (entry.entry() instanceof LogEntry.Load load) {
            new BulkLoad(env.pool(), storage).replay(database, load);
        }
        database.apply(entry);
        hasNewPieces |= entry.entry() instanceof LogEntry.Piece;
        pusher.onApplied(entry);
        storage.noteWritten(entry.byteSize());
        housekeeper.onApplied(entry.entry());
    }

    /** Lets readers go on after entries were applied. */
    void onReplayed() {
        takeRecopied();
        readers.onReplayed();
        pusher.onReplayed(database.point(), readable() >= 0);
        if (hasNewPieces) {
            reportPieces();
        }
    }

    private void reportPieces() {
        hasNewPieces = false;
        if (builtIn && follower != null && database.hasStaged()) {
            follower.report(new FeedProtocol.Replayed(database.point().sequence(), !storage.hasRoomToSpare()));
        }
    }

    /** Gives up the state and the log, which nobody can continue, and starts again from this database. */
    void replaceWith(Database replacement) {
        log.reset(replacement.point());
        goOnFrom(replacement);
    }

    /** Gives up the state for this one, at which the log ends. */
    void goOnFrom(Database replacement) {
        if (recopy != null) {
            recopy.close();
            recopy = null;
        }
        database = replacement;
        housekeeper.wake();
        isValidated = false;
        forgetReadsInProgress();
        checkpoints.invalidate();
    }

    /** Entries that were received but not replayed can't be read back, so they are fetched again. */
    void onLogDamaged() {
        LOG.warn(
                "The log after entry {} is damaged, and will be fetched again. Check the disk.",
                database.point().sequence());
        log.truncateAfter(database.point());
        forgetReadsInProgress();
        Check.notNull(follower, "the follower").restart();
    }

    /** Stops serving, while the log up to the database is fetched again. */
    void suspend() {
        isValidated = false;
        forgetReadsInProgress();
        log.truncateAfter(database.point());
    }

    /** The log must have passed the copy, and be of the same history. What follows the copy is then replayed again. */
    private void takeRecopied() {
        Database copied = recopy == null ? null : recopy.copied();
        if (copied != null
                && isValidated
                && copied.point().sequence() <= database.point().sequence()) {
            recopy = null;
            database = copied;
            housekeeper.wake();
            checkpoints.invalidate();
            env.execute(replayer::onReceived);
        }
    }

    private void keepUp() {
        if (follower == null || follower.isFetchingPast()) {
            return;
        }
        follower.syncAndReport();
        if (recopy != null) {
            return;
        }
        checkpoints.keepUp(database, Math.min(readers.neededAfter(), pusher.neededAfter()));
        if (log.isDamagedUpTo(database.point()) && isValidated && env.nanoTime() - nextMendingNanos >= 0) {
            LOG.warn("The kept log is damaged, and will be fetched again from another replica. Check the disk.");
            nextMendingNanos = env.nanoTime() + MENDING_PAUSE.toNanos();
            follower.mendPast();
        }
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        database.forEachMap(visitor);
        readers.forEachMap(visitor);
        if (recopy != null) {
            recopy.forEachMap(visitor);
        }
        if (follower != null) {
            follower.forEachMap(visitor);
        }
    }

    private void forgetReadsInProgress() {
        replayer.reset();
        readers.closeAll();
        pusher.closeAll();
        peers.forEach(PeerFeed::close);
    }

    private void onRecovered() {
        LOG.info("Recovered up to entry {}", log.received().sequence());
        follower = new Follower(env, log, this);
        env.network().serve(FeedProtocol.PROTOCOL, this::acceptPeer);
        env.every(UPKEEP, this::keepUp);
        log.scrubUpTo(log.received().sequence());
    }

    private void beat() {
        readers.beat();
        reportPieces();
        peers.removeIf(peer -> !peer.isOpen());
        if (follower != null && follower.isFed()) {
            peers.forEach(PeerFeed::beat);
        }
    }

    private Link.Listener<FeedProtocol.Request> acceptPeer(Link<FeedProtocol.Reply> link) {
        peers.add(new PeerFeed(env, link, log, () -> isValidated));
        return peers.getLast();
    }

    private Link.Listener<ReadProtocol.Request> acceptReader(Link<ReadProtocol.Reply> link) {
        ReadSession session = new ReadSession(env, link, this, log, readers);
        readers.add(session);
        return session;
    }
}
