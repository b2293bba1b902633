package io.freshet.postgres.feed;

import io.freshet.connect.api.History;
import io.freshet.connect.api.Origin;
import io.freshet.connect.capture.log.Command;
import io.freshet.connect.capture.log.Intake;
import io.freshet.plan.Catalog;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Histories;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new slot, and replaces all the log's tables with those of the snapshot that it exports. Nothing of it shows until
 * its last command, so a failure anywhere before that leaves the tables as they were, and the next try starts afresh.
 */
final class Snapshot {

    private final Workbench bench;
    private final LogWriter log;
    private final Sessions sessions;
    private final SourceDef.Server server;
    private final Continuity continuity;
    private final @Nullable Origin before;
    private final String title;

    Snapshot(Workbench bench, Sessions sessions, SourceDef.Server server, Continuity continuity) {
        this.bench = bench;
        this.log = bench.log();
        this.sessions = sessions;
        this.server = server;
        this.continuity = continuity;
        this.before = log.standing().origin();
        this.title = before == null ? "the first snapshot" : "a new snapshot";
    }

    /**
     * Returns once the snapshot has been logged.
     *
     * @param control the session that {@code watch} belongs to
     * @param kin primaries that have this one's history
     */
    void take(Session control, CatalogWatch watch, List<Sighting> kin)
            throws SQLException, Stall, InterruptedException {
        bench.checkRoom();
        Catalog catalog = bench.catalog().confirm();
        long shown = bench.catalog().shown();
        Optional<Ledger> last = Ledger.of(log.standing());
        boolean forgetful = bench.catalog().isAheadOf(log.standing());
        if (forgetful) {
            forgetTables();
        }
        boolean renewed =
                forgetful || (before != null && last.map(Ledger::isSuspect).orElse(true));
        Past past = last.isEmpty()
                ? continuity.pastOf(catalog.tablesOf(bench.source().name()), control)
                : Past.KEPT;
        bench.progress()
                .accept(Progress.snapshotting(
                        server, title + " waits for the transactions that were running to end", null));
        try (Session exporter = sessions.openForReplication(server, Duration.ZERO);
                Export export = export(exporter)) {
            long position = export.position();
            checkAhead(position, Math.max(shown, log.standing().head()));
            Layout layout = Publication.describeWithin(
                            export.session(), bench.source().publication())
                    .layout();
            Ledger ledger = ledgerFor(layout, position, catalog, renewed, past)
                    .witnessed(continuity.witnessBy(position), List.of());
            TableCopier copier = export.prepare(ledger.tables());
            // Its transaction has no limit, and would hold vacuum back for as long as this node was paused.
            exporter.close();
            if (!Set.copyOf(watch.refresh(true).tables()).containsAll(layout.tables())) {
                throw Stall.waiting("the tables were altered as " + title + " began");
            }
            bench.progress().accept(Progress.snapshotting(server, title, copier));
            log.define(ledger.definitions());
            load(export, copier, ledger);
            History history = new Histories(sessions, server).read(control, control.timeline());
            log.append(new Command.Replace(
                    position,
                    new Origin(history.timeline(), bench.source().resyncs(), position, ledger.encode())
                            .on(history)
                            .seeing(kin.stream()
                                    .filter(seen -> seen.timeline().equals(history.timeline()))
                                    .map(Sighting::startedAt)
                                    .toList())
                            .readFrom(control.startedAt(), position)));
            log.flush();
        }
    }

    private Export export(Session exporter) throws SQLException, Stall, InterruptedException {
        bench.catalog().confirmForSlot();
        return new Export(bench, sessions, server, () -> bench.slot().create(exporter, true));
    }

    /**
     * The log has lost its end, or all of itself, so views hold rows that its tables never had. None may read on in those.
     */
    private void forgetTables() throws InterruptedException {
        if (before != null) {
            log.append(new Command.Invalidate(CatalogSync.FORGOTTEN));
        }
        for (TableDef table : log.read(Intake::definitions)) {
            log.append(new Command.Forget(table.id()));
        }
    }

    /**
     * Every table that can keep its id does, so that its views go on and take only the difference.
     *
     * @param renewed whether none can, because the difference from the log's rows may not be that from the views'
     */
    private Ledger ledgerFor(Layout layout, long position, Catalog catalog, boolean renewed, Past past) {
        SourceDef source = bench.source();
        Optional<Ledger> last = Ledger.of(log.standing());
        TableNames naming = last.map(ledger -> TableNames.of(ledger, catalog, source.name()))
                .orElseGet(() -> TableNames.of(catalog, source, layout));
        Schema schema = last.isEmpty()
                ? Schema.byCatalog(source, catalog.tablesOf(source.name()), naming, layout, past)
                : before != null && before.resyncs() == source.resyncs()
                        ? Schema.byIdentity(source, last.get(), naming)
                        : Schema.byName(source, last.get().definitions(), naming, layout);
        if (before == null) {
            schema = schema.restored(catalog.tablesOf(source.name()));
        }
        List<Followed> tables =
                schema.follow(layout, position, table -> renewed ? Optional.empty() : Optional.of(table)).stream()
                        .map(table -> table.with(table.upstream()
                                .copied(
                                        before == null && !renewed
                                                ? 0
                                                : Math.min(table.upstream().copiedAt(), position))))
                        .toList();
        return new Ledger(
                        Math.max(
                                        catalog.revisionOf(source),
                                        last.map(Ledger::revision).orElse(0L))
                                + 1,
                        layout.stamp(),
                        tables,
                        schema.salt(),
                        schema.formerNames(tables))
                .losing(last.map(Ledger::lostIdentities).orElse(Set.of()))
                .losing(schema.lostAmong(tables));
    }

    /** Rows that have no key can't be matched with the stored ones, so those all go first. */
    private void load(Export export, TableCopier copier, Ledger ledger)
            throws SQLException, Stall, InterruptedException {
        Map<Boolean, List<TableDef>> byKeyless = ledger.definitions().stream()
                .collect(Collectors.partitioningBy(table -> table.primaryKey().isEmpty()));
        for (TableDef table : byKeyless.getOrDefault(true, List.of())) {
            log.sweep(table.id(), false);
        }
        export.copy(copier, (_, edits) -> log.append(new Command.Load(edits)));
        for (TableDef table : byKeyless.getOrDefault(false, List.of())) {
            log.sweep(table.id(), true);
        }
    }

    /** A frontier never goes back, so a server that has been taken back must first pass the old head. */
    private void checkAhead(long position, long head) throws Stall {
        if (position <= head) {
            throw Stall.stopped("the server's log ends before position " + head + " (" + Session.lsn(head)
                    + "), which views have reached. Call pg_switch_wal() on the primary until it is past that");
        }
    }
}
