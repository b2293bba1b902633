package io.freshet.postgres.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Standing;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.FollowedTables;
import io.freshet.plan.SourceDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.bind.Replanner;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;

/** Keeps Freshet's catalog in step with the log's {@link Ledger}, and the views with the tables. */
record CatalogSync(SourceDef source, ControllerClient controller) {
    static final String FORGOTTEN = "the capture nodes have forgotten what views have shown";

    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration RETRY = Duration.ofMillis(25);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String UNREACHABLE = "the controller can't be reached";
    /** What a change is refused with when a statement has come between its planning and its commit. */
    private static final Set<SqlState> RACES =
            EnumSet.of(SqlState.SERIALIZATION_FAILURE, SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN);

    /** Checks with the controller's quorum that this is still the source's definition, and gives the catalog. */
    Catalog confirm() throws Stall, InterruptedException {
        try {
            Catalog catalog = controller.refreshCatalog().get();
            if (!catalog.followed(source.name()).equals(Optional.of(source))) {
                throw Stall.waiting("the source is being changed");
            }
            return catalog;
        } catch (ExecutionException e) {
            throw stallFor(e);
        }
    }

    /**
     * To be called before a lasting slot is made, once the session that will make it is open. A statement that takes the
     * server from the source after this ends that session before it drops the slot, so none is left behind.
     */
    void confirmForSlot() throws Stall, InterruptedException {
        confirm();
    }

    /** The furthest position of the source that any view may have reached, or 0. */
    long shown() throws Stall, InterruptedException {
        if (!controller.isConnected()) {
            throw Stall.waiting(UNREACHABLE);
        }
        confirm();
        Frontier heads = controller.heads();
        return heads.has(source.name()) ? heads.position(source.name()) : 0;
    }

    /** Whether the controller knows of positions or tables that the log has lost, as on old folders. */
    boolean isAheadOf(Standing log) throws Stall, InterruptedException {
        return log.head() < shown() || Ledger.of(log).map(Ledger::revision).orElse(0L) < latest().revisionOf(source);
    }

    /** The catalog as this node last heard of it. */
    Catalog latest() {
        return controller.catalog();
    }

    /** Returns once the catalog has these tables, and no store will show more of a view that was planned for others. */
    void publish(Ledger ledger) throws Stall, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (latest().revisionOf(source) != ledger.revision()) {
            Catalog catalog = confirm();
            List<CatalogChange.Replanned> views = Replanner.replan(
                    catalog.withTables(source.name(), ledger.definitions()),
                    source.name(),
                    ledger.lostIdentities(),
                    Schema::newId);
            try {
                controller
                        .changeCatalog(List.of(new CatalogChange.FollowTables(
                                source.id(), ledger.revision(), ledger.definitions(), views)))
                        .get();
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof SqlException refusal && RACES.contains(refusal.state()))
                        || System.nanoTime() - deadline > 0) {
                    throw stallFor(e);
                }
                Thread.sleep(RETRY);
            }
        }
        while (isSwitching(latest())) {
            if (System.nanoTime() - deadline > 0) {
                throw Stall.waiting("a view store has yet to switch the views whose tables were altered");
            }
            Thread.sleep(POLL);
        }
    }

    /** Names each of the source's views that can't be planned, with all that depend on it. */
    static List<String> failures(Catalog catalog, SourceDef source) {
        List<String> failures = new ArrayList<>();
        FollowedTables tables = new FollowedTables(catalog);
        for (ViewDef view : catalog.views()) {
            if (view.sources().contains(source.name())) {
                tables.failureOf(view)
                        .ifPresent(reason -> failures.add(
                                view.failure() != null
                                        ? reason
                                        : "materialized view " + view.name() + " fails, because " + reason));
            }
        }
        return failures;
    }

    private boolean isSwitching(Catalog catalog) {
        return catalog.replacements().drafts().stream()
                .filter(catalog.replacements()::isClosing)
                .flatMap(draft -> catalog.viewOfRelation(draft.relation()).stream())
                .anyMatch(view -> view.sources().contains(source.name()));
    }

    private static Stall stallFor(ExecutionException failure) {
        Throwable cause = failure.getCause() == null ? failure : failure.getCause();
        return cause instanceof SqlException refusal && refusal.state() == SqlState.CANNOT_CONNECT_NOW
                ? Stall.waiting(UNREACHABLE)
                : Stall.waiting("its tables can't be changed in the catalog ("
                        + Confidential.mark(String.valueOf(cause.getMessage())) + ")");
    }
}
