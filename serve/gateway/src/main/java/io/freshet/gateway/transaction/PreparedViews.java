package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.ViewLocks;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.statement.Statements;
import io.freshet.plan.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Has new definitions filled before their transaction commits, if that does more than replace views. The commit switches to them
 * whether or not they are filled, so this only spares their readers a wait, and finds those that pass a limit in time.
 */
final class PreparedViews {
    private static final Duration POLL_PERIOD = Duration.ofMillis(20);

    private final Cluster cluster;
    private List<ViewDef> requests = List.of();

    PreparedViews(Cluster cluster) {
        this.cluster = cluster;
    }

    /**
     * Waits until those of the definitions are current that need nothing else of their transaction, which leaves the catalog {@code after}.
     * It fails with {@link ViewLocks#refusal} if they are to be prepared again later.
     */
    CompletableFuture<Done> fill(Job job, Collection<ViewDef> definitions, Catalog after) {
        forget();
        Catalog committed = cluster.catalog();
        List<ViewDef> possible = definitions.stream()
                .filter(view -> canRunIn(committed, view))
                .map(view -> view.afresh(Statements.newId(cluster.env().random())))
                .toList();
        List<CatalogChange> changes =
                possible.stream().map(CatalogChange.ReplaceView::new).collect(Collectors.toCollection(ArrayList::new));
        changes.add(new CatalogChange.PrepareViews());
        ViewLocks.require(committed, changes);
        if (possible.isEmpty() || !isOfUse(committed, changes, after)) {
            return Futures.done();
        }
        requests = possible;
        return CatalogCommits.commit(cluster, job, changes, null)
                .exceptionally(failure -> {
                    if (LockWaits.isRefusal(failure)) {
                        forget();
                    }
                    job.checkpoint();
                    throw Futures.hasState(failure, SqlState.STATEMENT_COMPLETION_UNKNOWN)
                            ? new SqlException(
                                    SqlState.CANNOT_CONNECT_NOW,
                                    "the controller did not answer, and nothing was committed")
                            : Futures.toError(failure).toException();
                })
                .thenCompose(_ -> Futures.repeat(
                        () -> areCurrent() ? Futures.stop() : Futures.againAfter(job.sleep(POLL_PERIOD))));
    }

    /** The commit has taken the drafts over. */
    void forget() {
        requests = List.of();
    }

    /** Gives the drafts up. Should this be lost, the controller does so later. */
    void withdraw() {
        if (!requests.isEmpty()) {
            long id = requests.getFirst().id();
            requests = List.of();
            var _ = cluster.controller()
                    .changeCatalog(List.of(new CatalogChange.WithdrawViews(id, Replacements.GIVEN_UP)))
                    // A renewal may be unable to do without these.
                    .exceptionallyCompose(_ -> cluster.controller()
                            .changeCatalog(List.of(new CatalogChange.AbandonDrafts(id, Replacements.GIVEN_UP))));
        }
    }

    /** Workers must not read a column that no committed catalog has: another could get its place. */
    private static boolean canRunIn(Catalog committed, ViewDef view) {
        return committed
                        .viewOfRelation(view.relation())
                        .filter(present -> !view.isPlannedAs(present))
                        .isPresent()
                && view.plan().find(Plan.ViewScan.class).stream()
                        .allMatch(scan ->
                                committed.viewOfRelation(scan.relation()).isPresent())
                && view.plan().find(Plan.TableScan.class).stream()
                        .allMatch(scan -> committed
                                .table(scan.table().id())
                                .filter(table -> table.upstream() != null || table.descendsFrom(scan.table()))
                                .isPresent());
    }

    /** A dependent that the transaction drops, or gives a query that can't run yet, would get a draft that may never be current. */
    private static boolean isOfUse(Catalog committed, List<CatalogChange> changes, Catalog after) {
        try {
            return committed.apply(changes).replacements().drafts().stream()
                    .filter(draft -> committed.view(draft.id()).isEmpty())
                    .allMatch(draft -> after.viewOfRelation(draft.relation())
                            .filter(view -> view.sql().equals(draft.sql()))
                            .isPresent());
        } catch (SqlException _) {
            return false;
        }
    }

    /** They are tied, so one stands for all. */
    private boolean areCurrent() {
        Replacements replacements = cluster.catalog().replacements();
        long id = requests.getFirst().id();
        SqlError error = replacements.ending(id).map(Replacements.Ending::error).orElse(null);
        if (error != null) {
            forget();
            // Whether the transaction itself conflicts is for its premises to say.
            throw error.state() == SqlState.SERIALIZATION_FAILURE ? ViewLocks.refusal() : error.toException();
        }
        return replacements.requestedAt(Replacements.Stage.PREPARING).stream().noneMatch(view -> view.id() == id);
    }
}
