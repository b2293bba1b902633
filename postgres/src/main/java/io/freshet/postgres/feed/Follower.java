package io.freshet.postgres.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Standing;
import io.freshet.connect.capture.log.Command;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Overlap;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One try at following one server: from wherever the log stands, until it must be left or something breaks. */
final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    /** A server that has fallen silent is its lookout's to notice. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Duration POLL = Duration.ofMillis(20);

    private final Workbench bench;
    private final SourceDef source;
    private final Sessions sessions;
    private final SourceDef.Server server;
    private final Continuity continuity;

    /** @param sessions the caller closes them */
    Follower(Workbench bench, Sessions sessions, SourceDef.Server server) {
        this.bench = bench;
        this.source = bench.source();
        this.sessions = sessions;
        this.server = server;
        this.continuity = new Continuity(bench, sessions, server);
    }

    /** Returns why it ended. */
    String run(@Nullable String snapshotReason, Runnable beforeVerdicts)
            throws SQLException, Stall, InterruptedException {
        Session control = sessions.openForReplication(server, TIMEOUT);
        CatalogWatch watch = new CatalogWatch(control, source.publication());
        bench.leftOut().accept(watch.publication().leftOut());
        requireSameDatabase(watch.publication().layout());
        String reason = snapshotReason != null
                ? snapshotReason
                : reasonForSnapshot(watch.publication().layout(), control);
        if (reason != null) {
            List<Sighting> kin = continuity.requireFor(control);
            LOG.info("Taking a snapshot of source {} from {}, because {}", source.name(), server, reason);
            new Snapshot(bench, sessions, server, continuity).take(control, watch, kin);
        }
        try (Copies copies = new Copies(bench, server, watch)) {
            TableKeeper keeper = new TableKeeper(
                    bench, control, copies, continuity, new Truncations(sessions, server, control, bench.slot()));
            Standing log = bench.log().standing();
            if (log.misfitTable() != null
                    && !keeper.follow(watch.refresh(true), Map.of(log.misfitTable(), String.valueOf(log.invalid())))) {
                return "its log has stopped";
            }
            keeper.resume();
            return stream(
                    control,
                    keeper,
                    new Pump(bench, new PendingDdl(sessions, server, control), watch, keeper, copies, beforeVerdicts));
        }
    }

    private String stream(Session control, TableKeeper keeper, Pump pump)
            throws SQLException, Stall, InterruptedException {
        Standing log = bench.log().flush();
        Overlap overlap = new Overlap(log);
        bench.outbox().restart(log.head());
        Session reading = sessions.openForReplication(server, TIMEOUT);
        bench.slot().release(control);
        ChangeStream.Job job = new ChangeStream.Job(
                overlap, bench.outbox(), bench.log()::standing, sessions, server, bench::newFile, bench.streaming());
        try (ChangeStream stream = new ChangeStream(reading, bench.slot(), source.publication(), job)) {
            // A stream silently starts at its slot if that is ahead. Now that it has the slot, nobody else can move it.
            Slot.State slot = bench.slot()
                    .state(control)
                    .filter(state -> state.reaches(log.head()))
                    .orElse(null);
            if (slot == null) {
                return "its slot has moved";
            }
            while (!overlap.await(POLL)) {
                Pump.check(stream, source);
                if (!bench.servers().within(TIMEOUT).survives(keeper.origin().history(), log.head())) {
                    return "its history has forked";
                }
            }
            return switch (overlap.finding(slot.confirmed())) {
                case ERASED -> throw Survey.erased(source, log);
                case UNPROVEN -> {
                    bench.log().append(new Command.Invalidate("the server's log may not be the one that was followed"));
                    yield "its history is in doubt";
                }
                case SAME -> {
                    LOG.info("Decoding source {} from {}, after position {}", source.name(), server, log.head());
                    keeper.see(keeper.origin().readFrom(control.startedAt(), log.head()));
                    stream.startConfirming();
                    yield pump.run(stream, log.head(), continuity);
                }
            };
        }
    }

    /** Another database that has taken the name shares the server's log, so nothing else shows that it may lack commits. */
    private void requireSameDatabase(Layout layout) throws Stall {
        Standing log = bench.log().standing();
        Origin origin = log.origin();
        Optional<String> followed = Ledger.of(log).map(Ledger::layout).flatMap(Follower::databaseOf);
        if (origin != null
                && origin.resyncs() == source.resyncs()
                && followed.isPresent()
                && databaseOf(layout).filter(now -> !now.equals(followed.get())).isPresent()) {
            throw Stall.stopped("another database has the name of the one that was followed on "
                    + Confidential.mark(server) + ". To follow that one, run " + Survey.resync(source));
        }
    }

    private static Optional<String> databaseOf(Layout layout) {
        return layout.tables().stream().findFirst().map(Layout.Table::birth).map(Layout.Birth::database);
    }

    private @Nullable String reasonForSnapshot(Layout layout, Session control) throws SQLException, Stall {
        Ledger ledger = Ledger.of(bench.log().standing()).orElse(null);
        if (ledger == null || ledger.isSuspect()) {
            return "an earlier release took its copy, which may be wrong";
        }
        if (!continuity.hasAlterations(control)) {
            return "a failover or restore erased DDL that no view had shown";
        }
        if (bench.slot().isOfAnotherDatabase(control)) {
            return "its replication slot is another database's";
        }
        // The slot may hold changes from a time when the publication did not exist, which the server refuses to decode.
        return ledger.stamp().equals(layout.stamp()) ? null : "the publication itself was altered";
    }
}
