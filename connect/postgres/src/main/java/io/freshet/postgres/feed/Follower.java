package io.freshet.postgres.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.postgres.copy.ChunkReaders;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Overlap;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.PostgresSourceOptions;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.Pool;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows one server, from wherever the log stands, until it must be left or something breaks. */
final class Follower implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

    /** A server that has fallen silent is its lookout's to notice. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private static final Duration POLL = Duration.ofMillis(20);

    private final Workbench bench;
    private final SourceDef source;
    private final Sessions sessions;
    private final Sighting chosen;
    private final ServerUrl server;
    private final Continuity continuity;
    private final Session control;
    private final CatalogWatch watch;
    private final PendingDdl pending;
    private final ChunkReaders chunks;
    private final OpenWriters writers;
    private volatile @Nullable Describer describer;
    private @Nullable ChangeStream stream;
    private @Nullable BatchReader batches;

    /** @param sessions the caller closes them */
    Follower(Workbench bench, Sessions sessions, Sighting chosen, Consumer<Observation.Answer> answers)
            throws SQLException {
        this.bench = bench;
        this.source = bench.source();
        this.sessions = sessions;
        this.chosen = chosen;
        this.server = chosen.server();
        sessions.pin(server, chosen.startedAt());
        this.continuity = new Continuity(bench, sessions, server);
        this.control = sessions.openForReplication(server, TIMEOUT);
        this.watch = new CatalogWatch(control, PostgresSourceOptions.publicationOf(source));
        this.pending = new PendingDdl(sessions, server, control);
        this.chunks = new ChunkReaders(
                sessions, server, task -> bench.env().pool().execute(Pool.Priority.BULK, task), answers);
        this.writers = new OpenWriters(bench, sessions, chosen, answers);
    }

    Observation open(@Nullable String snapshotReason) throws SQLException, Stall, InterruptedException {
        bench.activity().leftOut = watch.publication().leftOut();
        requireSameDatabase(watch.publication().layout());
        String reason = snapshotReason != null
                ? snapshotReason
                : reasonForSnapshot(watch.publication().layout());
        if (reason != null) {
            continuity.requireFor(control);
            return new Observation.Lost(reason);
        }
        Standing log = bench.log();
        Describer tables = describe(Check.notNull(log.origin(), "the origin"), log.head(), Set.of());
        if (log.misfitTable() != null) {
            tables.follow(watch.refresh(true), Map.of(log.misfitTable(), String.valueOf(log.invalid())), log.head());
        }
        return new Observation.Opened(tables.takeDescribed());
    }

    Observation restart(Catalog catalog, long after, boolean forgotten)
            throws SQLException, Stall, InterruptedException {
        Observation.Restarted restarted =
                new Snapshot(bench, pending, continuity, chosen).begin(watch, catalog, after, forgotten);
        bench.servers().noteProven(chosen);
        continuity.kin().forEach(bench.servers()::noteProven);
        // The making of its slot has waited for every transaction that was open before the tables last changed, unless
        // they did meanwhile.
        boolean waited = restarted.origin().describedAt() == restarted.position();
        describe(
                restarted.origin(),
                restarted.position(),
                waited ? SpanningWrites.leavesOf(watch.publication().layout()) : Set.of());
        return restarted;
    }

    Observation next(Origin origin) throws SQLException, Stall, InterruptedException {
        Describer tables = Check.notNull(describer, "the describer");
        tables.adopt(origin);
        if (batches == null) {
            batches = startStream(tables);
            bench.activity().streaming = true;
        }
        return batches.next();
    }

    /** See {@link Connection#outlastWriters}. Any thread may ask. */
    boolean outlastWriters(long request, Part part) {
        List<Long> leaves = part.segments().stream().map(Part.Segment::id).toList();
        Describer described = Check.notNull(describer, "the describer");
        boolean waits = leaves.isEmpty() || !described.spares(leaves);
        if (waits) {
            writers.outlast(request, leaves, () -> described.holdsBack(leaves));
        }
        return waits;
    }

    ChunkReaders chunks() {
        return chunks;
    }

    /** The table as it was last described, unless it is gone. Any thread may ask. */
    @Nullable
    Followed table(long id) {
        return Check.notNull(describer, "the describer").table(id);
    }

    @Override
    public void close() {
        chunks.close();
        writers.close();
        if (stream != null) {
            stream.close();
        }
    }

    private Describer describe(Origin origin, long head, Set<Long> spared) {
        Describer tables = new Describer(
                bench,
                control,
                continuity,
                new Truncations(sessions, server, control, bench.slot()),
                origin,
                head,
                spared);
        describer = tables;
        return tables;
    }

    private BatchReader startStream(Describer tables) throws SQLException, Stall, InterruptedException {
        Standing log = bench.log();
        Overlap overlap = new Overlap(log);
        bench.outbox().restart(log.head());
        Session reading = sessions.openForReplication(server, TIMEOUT);
        bench.slot().release(control);
        if (!bench.slot().setFailover(control, bench.wantsFailoverSlot())) {
            LOG.warn(
                    "Server {} refuses to alter the slot {}",
                    server,
                    bench.slot().name());
        }
        ChangeStream changes = new ChangeStream(
                reading,
                bench.slot(),
                PostgresSourceOptions.publicationOf(source),
                new ChangeStream.Job(
                        overlap, bench.outbox(), bench::log, sessions, server, bench::newFile, bench.streaming()));
        stream = changes;
        // A stream silently starts at its slot if that is ahead. Now that it has the slot, nobody else can move it.
        Slot.State slot = bench.slot()
                .state(control)
                .filter(state -> state.reaches(log.head()))
                .orElseThrow(() -> Stall.movingOn("its slot has moved"));
        while (!overlap.await(POLL)) {
            BatchReader.check(changes, source);
            if (!bench.servers().within(TIMEOUT).survives(tables.origin().history(), log.head())) {
                throw Stall.movingOn(BatchReader.FORKED);
            }
        }
        return switch (overlap.finding(slot.confirmed())) {
            case ERASED -> throw Survey.erased(source, log);
            case UNPROVEN ->
                throw new Stall(Stall.Kind.INVALID, "the server's log may not be the one that was followed");
            case SAME -> {
                LOG.info("Decoding source {} from {}, after position {}", source.name(), server, log.head());
                tables.see(tables.origin().readFrom(chosen.startedAt(), log.head()));
                bench.servers().noteProven(chosen);
                changes.startConfirming();
                yield new BatchReader(
                        bench, pending, watch, tables, continuity, changes, chunks, new ServerChoice(chosen));
            }
        };
    }

    /** Another database that has taken the name shares the server's log, so nothing else shows that it may lack commits. */
    private void requireSameDatabase(Layout layout) throws Stall {
        Origin origin = bench.log().origin();
        Optional<String> followed =
                TableMapping.of(bench.log()).map(TableMapping::layout).flatMap(Follower::databaseOf);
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

    private @Nullable String reasonForSnapshot(Layout layout) throws SQLException, Stall {
        TableMapping ledger = TableMapping.of(bench.log()).orElse(null);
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
