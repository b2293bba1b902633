package io.freshet.source.voter;

import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.Restore;
import io.freshet.consensus.StateMachine;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.DatabaseLoader;
import io.freshet.source.state.Housekeeper;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.source.wire.ProbeProtocol;
import io.freshet.source.wire.WitnessProtocol;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.SpillingMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A source's state machine, and the primary on top of it during each leadership. */
public final class Voter implements StateMachine<LogPoint> {
    static final Codec<LogEntry> COMMANDS = Codec.of(LogEntry.class);

    private final Env env;
    private final ReplicatedGroup<LogPoint> group;
    private final EntryWindow window;
    private final Housekeeper housekeeper;
    private Database database;
    private @Nullable Primary primary;

    /** Joins the group, and serves writers, probes and replicas whenever it leads. */
    public Voter(Env env) {
        this(env, machine -> ReplicatedGroup.start(env, machine));
    }

    Voter(Env env, Function<StateMachine<LogPoint>, ReplicatedGroup<LogPoint>> joining) {
        this.env = env;
        this.database = emptyDatabase(env);
        this.window = EntryWindow.ofVoter(env);
        this.group = joining.apply(this);
        this.housekeeper =
                new Housekeeper(env, group.storage(), () -> database, () -> primary == null || primary.admitsMerge());
        // A follower never searches its tables, but may have to take the full load at any moment.
        group.storage().keepOnHeap(visitor -> database.forEachBase(visitor));
        group.serveWriters(WriterProtocol.PROTOCOL, link -> primary().acceptWriter(link));
        group.serve(ProbeProtocol.PROTOCOL, link -> primary().acceptProbe(link));
        group.serve(WitnessProtocol.PROTOCOL, link -> primary().acceptWitness(link));
        group.serve(FeedProtocol.PROTOCOL, link -> primary().acceptReplica(link));
    }

    public NodeStatus status() {
        return group.status(primary == null ? database.point().head() : primary.acknowledged());
    }

    @Override
    public LogPoint apply(byte[] command) {
        long began = env.nanoTime();
        LogEntry entry = COMMANDS.decode(command);
        LogPoint before = database.point();
        CommittedEntry committed = new CommittedEntry(before.lineage(), before.after(entry, command), entry);
        if (entry instanceof LogEntry.Delivered(long sequence)) {
            window.overflow().onDelivered(sequence);
        }
        window.add(committed.withoutReceipts());
        if (primary == null) {
            database.apply(committed);
        } else {
            database.applyOwn(committed);
            primary.onApplied(entry);
            if (entry instanceof LogEntry.Piece) {
                primary.onStaged(env.nanoTime() - began);
            }
        }
        housekeeper.onApplied(entry);
        return committed.point();
    }

    @Override
    public Checkpoint checkpoint() {
        DatabaseImage.Purpose purpose = DatabaseImage.Purpose.CHECKPOINT;
        return (primary == null ? new DatabaseImage(database, purpose) : primary.committedImage(purpose)).after(window);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        database.forEachMap(visitor);
        visitor.accept(window.overflow().entries());
        if (primary != null) {
            primary.forEachMap(visitor);
        }
    }

    @Override
    public Restore restore() {
        // The old tables go first, so that the heap need not hold both.
        database = emptyDatabase(env);
        window.reset(database.point());
        DatabaseLoader loader = new DatabaseLoader(Database.Use.VOTER);
        return loader.then(restored -> {
            database = restored;
            loader.restore(window);
            housekeeper.wake();
        });
    }

    @Override
    public void onLeadershipGained(long term) {
        primary = new Primary(env, group, database, window, housekeeper);
    }

    @Override
    public void onLeadershipLost() {
        primary().stop();
        primary = null;
    }

    private static Database emptyDatabase(Env env) {
        return new Database(Database.Use.VOTER, LogPoint.origin(env.config()));
    }

    Primary primary() {
        return Check.notNull(primary, "the primary");
    }
}
