package io.freshet.source.voter;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.client.WriterLink;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import io.freshet.source.SourceProbe;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.state.DatabaseImage;
import io.freshet.source.state.Housekeeper;
import io.freshet.source.state.Table;
import io.freshet.source.wire.FeedProtocol;
import io.freshet.source.wire.ProbeProtocol;
import io.freshet.source.wire.WitnessProtocol;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.SpillingMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One leadership of a source. Nothing in it outlives that. */
final class Primary {
    private final ReplicatedGroup<LogPoint> group;
    private final Database database;
    private final Acknowledgements acknowledgements;
    private final Proposer proposer;
    private final Continuity continuity;
    private final Scheduler scheduler;

    private final Feeds feeds;
    private final TimeSlice slice;

    Primary(Env env, ReplicatedGroup<LogPoint> group, Database database, EntryWindow window, Housekeeper housekeeper) {
        this.group = group;
        this.database = database;
        this.slice = new TimeSlice(env);
        // An earlier primary may have acknowledged any entry that this one inherited.
        this.acknowledgements = new Acknowledgements(env, database.point().head());
        this.proposer = new Proposer(env, group, database, acknowledgements);
        this.feeds = new Feeds(env, group, window, sequence -> proposer.propose(new LogEntry.Delivered(sequence)));
        this.continuity = new Continuity(env, group, database, proposer, feeds);
        this.scheduler = new Scheduler(
                env, group.storage(), housekeeper, database, proposer, acknowledgements, continuity, slice);
        feeds.reportTo(scheduler.pace());
        if (database.hasStaged()) {
            proposer.propose(new LogEntry.Discard());
        }
        scheduler.purgeDropped();
    }

    long acknowledged() {
        return acknowledgements.acknowledged();
    }

    /** See {@link TimeSlice#admitsMerge}. */
    boolean admitsMerge() {
        return slice.admitsMerge();
    }

    /** The loop has just spent so long on staging a piece. */
    void onStaged(long nanos) {
        slice.chargeLong(nanos);
    }

    Link.Listener<WriterProtocol.Request> acceptWriter(WriterLink<WriterProtocol.Reply> link) {
        return new WriterSession(link, scheduler, continuity, slice);
    }

    Link.Listener<WitnessProtocol.Testimony> acceptWitness(Link<WitnessProtocol.Accepted> link) {
        return continuity.acceptWitness(link);
    }

    Link.Listener<ProbeProtocol.Request> acceptProbe(Link<ProbeProtocol.Reply> link) {
        return new ProbeSession(link, group, acknowledgements, continuity, feeds, scheduler, this::summarize);
    }

    Link.Listener<FeedProtocol.Request> acceptReplica(Link<FeedProtocol.Reply> link) {
        return feeds.accept(link, () -> committedImage(DatabaseImage.Purpose.COPY));
    }

    /** One of this primary's proposals has been applied to the database. */
    void onApplied(LogEntry entry) {
        proposer.onApplied(entry);
        feeds.onApplied(entry);
    }

    /** The database without the transactions that are only proposed. */
    DatabaseImage committedImage(DatabaseImage.Purpose purpose) {
        proposer.undoUncommitted();
        DatabaseImage image = new DatabaseImage(database, purpose);
        proposer.redoUncommitted();
        return image;
    }

    /** Lists the maps of open transactions. */
    void forEachMap(Consumer<SpillingMap> visitor) {
        scheduler.forEachMap(visitor);
    }

    /** Leaves the database as the committed log made it. Writers learn the fate of the rest from the next primary. */
    void stop() {
        feeds.stop();
        continuity.stop();
        scheduler.stop();
        acknowledgements.stop();
        proposer.stop();
        proposer.undoUncommitted();
    }

    private void summarize(Consumer<SourceProbe.Summary> answer) {
        if (!continuity.takesRequests()) {
            if (continuity.refusal() == null) {
                continuity.await(() -> summarize(answer));
            }
            return;
        }
        Map<Long, Long> rowCounts = new TreeMap<>();
        Map<Long, Long> quietSince = new TreeMap<>();
        for (Table table : database.tables()) {
            quietSince.put(table.id(), scheduler.quietSince(table));
            if (table.rowCount() > 0) {
                rowCounts.put(table.id(), table.rowCount());
            }
        }
        SourceProbe.Summary summary = new SourceProbe.Summary(proposer.head(), rowCounts, quietSince);
        proposer.whenAcknowledged(() -> answer.accept(summary));
    }
}
