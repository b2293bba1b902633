package io.freshet.postgres.feed;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.ReusedPositions;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Histories;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a new slot, and describes the tables that are then to be copied beside its stream. */
final class Snapshot {
    private final Workbench bench;
    private final PendingDdl pending;
    private final Continuity continuity;
    private final Sighting chosen;
    private final Standing log;
    private final @Nullable Origin before;

    Snapshot(Workbench bench, PendingDdl pending, Continuity continuity, Sighting chosen) {
        this.chosen = chosen;
        this.bench = bench;
        this.pending = pending;
        this.continuity = continuity;
        this.log = bench.log();
        this.before = log.origin();
    }

    /** See {@link Connection#restart}. */
    Observation.Restarted begin(CatalogWatch watch, Catalog catalog, long after, boolean forgotten)
            throws SQLException, Stall, InterruptedException {
        Session control = pending.control();
        Optional<TableMapping> last = TableMapping.of(log);
        boolean renewed = forgotten
                || (before != null && last.map(TableMapping::isSuspect).orElse(true));
        Past past = last.isPresent() && !isResync()
                ? Past.KEPT
                : continuity.pastOf(
                        last.map(TableMapping::definitions)
                                .orElseGet(() -> catalog.tablesOf(bench.source().name())),
                        control);
        Layout earlier = watch.publication().layout();
        if (!isResync()) {
            // A promotion may have lost the end of the log, with no commit in it.
            bench.hastener().pass(after);
        }
        long position = createSlot();
        checkAhead(position, after);
        pending.outlast(watch.publication().relations());
        Layout layout = watch.refresh(true);
        // The slot may hold changes from a time when the publication did not exist.
        if (!layout.stamp().equals(earlier.stamp())) {
            throw Stall.waiting("the publication was altered as a snapshot began");
        }
        long describedAt = layout.equals(earlier) ? position : control.position();
        Upstream.Witness witness = continuity.witnessBy(describedAt);
        TableMapping ledger =
                ledgerFor(layout, describedAt, catalog, renewed, past).witnessed(witness, List.of());
        if (describedAt > position) {
            ledger = ledger.after(new TableMapping.Alteration(describedAt, witness.digest()), position);
        }
        History history = new Histories(pending.sessions(), pending.server()).read(control, control.timeline());
        return new Observation.Restarted(
                position,
                new Provenance(
                                history.timeline(),
                                bench.source().resyncs(),
                                describedAt,
                                ledger.encode(),
                                reused(history, after))
                        .on(history)
                        .seeing(continuity.kin().stream()
                                .filter(seen -> seen.timeline().equals(history.timeline()))
                                .map(Sighting::startedAt)
                                .toList())
                        .readFrom(chosen.startedAt(), position)
                        .toOrigin());
    }

    /** A server that has restarted, or has been out of sight, may have been taken back, if only to the last commit. */
    private @Nullable ReusedPositions reused(History history, long shown) {
        Provenance earlier = Provenance.of(log);
        ReusedPositions already = earlier == null ? null : earlier.reused();
        long shared = earlier == null
                        || !earlier.hasSeen(chosen.startedAt())
                        || !bench.servers().isProven(chosen)
                ? 0
                : history.shares(earlier.history());
        return shared < shown ? new ReusedPositions(shared, shown).and(already) : already;
    }

    private boolean isResync() {
        return before == null || before.resyncs() != bench.source().resyncs();
    }

    private long createSlot() throws SQLException, Stall, InterruptedException {
        try (Session maker = pending.sessions().openForReplication(pending.server(), Duration.ZERO)) {
            bench.confirmForSlot();
            return bench.hastener().create(() -> bench.slot().create(maker));
        }
    }

    /**
     * Every table that can keep its id does, so that its views go on and take only the difference.
     *
     * @param renewed whether none can, because the difference from the log's rows may not be that from the views'
     */
    private TableMapping ledgerFor(Layout layout, long position, Catalog catalog, boolean renewed, Past past)
            throws SQLException {
        SourceDef source = bench.source();
        Optional<TableMapping> last = TableMapping.of(log);
        TableNames naming = last.map(ledger -> TableNames.of(ledger, catalog, source.name()))
                .orElseGet(() -> TableNames.of(catalog, source, layout));
        Schema schema = last.isEmpty()
                ? Schema.byCatalog(source, catalog.tablesOf(source.name()), naming, layout, past)
                : isResync()
                        ? Schema.byCatalog(source, last.get().definitions(), naming, layout, past)
                        : Schema.byIdentity(source, last.get(), naming);
        if (before == null) {
            schema = schema.restored(catalog.tablesOf(source.name()));
        }
        List<Followed> tables =
                schema.follow(layout, position, table -> renewed ? Optional.empty() : Optional.of(table)).stream()
                        .map(table -> (last.isEmpty() && !renewed
                                        ? table.with(table.upstream().firstCopy())
                                        : table)
                                .copiedAfter(position))
                        .toList();
        return new TableMapping(
                        Math.max(
                                        catalog.revisionOf(source),
                                        last.map(TableMapping::revision).orElse(0L))
                                + 1,
                        layout.stamp(),
                        OldTables.marked(
                                tables,
                                _ -> true,
                                last.map(TableMapping::tables).orElse(List.of()),
                                pending.control()),
                        schema.salt(),
                        schema.formerNames(tables))
                .losing(last.map(TableMapping::lostIdentities).orElse(Set.of()))
                .losing(schema.lostAmong(tables));
    }

    /** A frontier never goes back, so a server that has been taken back must first pass the old head. */
    private void checkAhead(long position, long head) throws Stall {
        if (position <= head) {
            throw Stall.stopped("the server's log ends before position " + head + " (" + Session.lsn(head)
                    + "), which views have reached. Call pg_switch_wal() on the primary until it is past that");
        }
    }
}
