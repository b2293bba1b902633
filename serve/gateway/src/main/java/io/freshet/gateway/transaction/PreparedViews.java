package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.ViewDef;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has new definitions filled before their transaction commits, if that does more than replace views. The commit switches to them
 * whether or not they are filled, so this only spares their readers a wait, and finds those that pass a limit in time.
 */
final class PreparedViews {
    private static final Duration POLL_PERIOD = Duration.ofMillis(20);

    private final Cluster cluster;
    private List<ViewDef> requests = List.of();
    /** Whether they only follow a plain view or function, so that another transaction may plan the same views again too. */
    private boolean onlyFollow;

    private boolean wereKeptOut;

    PreparedViews(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Lets a transaction go first that is filling other plans of these followers. Each would otherwise overtake the other. */
    CompletableFuture<Done> awaitOtherFollowers(Job job, Collection<ViewDef> definitions) {
        onlyFollow = definitions.stream().allMatch(this::follows);
        Set<Long> relations = definitions.stream().map(ViewDef::relation).collect(Collectors.toSet());
        return Futures.repeat(() -> onlyFollow
                        && Stream.of(Replacements.Stage.PREPARING, Replacements.Stage.PREPARED)
                                .flatMap(stage -> cluster.catalog().replacements().requestedAt(stage).stream())
                                .anyMatch(other -> relations.contains(other.relation()) && follows(other))
                ? Futures.againAfter(job.sleep(POLL_PERIOD))
                : Futures.stop());
    }

    private boolean follows(ViewDef request) {
        return cluster.catalog()
                .viewOfRelation(request.relation())
                .filter(present -> present.isWrittenAs(request)
                        && !request.words()
                                .editions()
                                .containsAll(present.words().editions()))
                .isPresent();
    }

    /** Waits until those of the definitions are current that need nothing else of their transaction, which leaves the catalog {@code after}. */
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
        if (possible.isEmpty() || !isOfUse(committed, changes, after)) {
            return Futures.done();
        }
        requests = possible;
        return ClosingSwitches.outlast(cluster, job, () -> {
                    // After another's switch, followers have to be planned again.
                    wereKeptOut = onlyFollow && cluster.catalog().version() != committed.version();
                    return wereKeptOut
                            ? CompletableFuture.completedFuture(committed)
                            : Definitions.changeCatalog(cluster, job, changes, null);
                })
                .exceptionally(failure -> {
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

    /** Whether they have been given up, since another transaction committed first in their switch. */
    boolean wereOutrun() {
        return !requests.isEmpty()
                && (wereKeptOut || mayPrepareAgain(failure(cluster.catalog().replacements())));
    }

    private boolean mayPrepareAgain(@Nullable SqlError error) {
        return error != null
                && (error.equals(Replacements.OUTRUN)
                        || (onlyFollow && Replacements.AFTER_THE_SWITCH.equals(error.detail())));
    }

    private @Nullable SqlError failure(Replacements replacements) {
        return replacements
                .ending(requests.getFirst().id())
                .map(Replacements.Ending::error)
                .orElse(null);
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
                    .changeCatalog(List.of(new CatalogChange.WithdrawViews(id, Replacements.BYSTANDER)))
                    // Other requests may be unable to do without these.
                    .exceptionallyCompose(_ -> cluster.controller()
                            .changeCatalog(List.of(new CatalogChange.AbandonDrafts(id, Replacements.BYSTANDER))));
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

    /** A conflict is tried again, which would overtake the request that has overtaken these, and so on for ever. So it waits for that. */
    private boolean hasRival(Replacements replacements) {
        return replacements.requested().stream()
                .anyMatch(other -> requests.stream().anyMatch(own -> own.relation() == other.relation()));
    }

    /** They are tied, so one stands for all. */
    private boolean areCurrent() {
        Replacements replacements = cluster.catalog().replacements();
        long id = requests.getFirst().id();
        SqlError error = failure(replacements);
        if (error != null && !error.equals(Replacements.OUTRUN)) {
            if (error.state() == SqlState.SERIALIZATION_FAILURE && hasRival(replacements)) {
                return false;
            }
            if (!mayPrepareAgain(error)) {
                throw error.toException();
            }
        }
        return replacements.requestedAt(Replacements.Stage.PREPARING).stream().noneMatch(view -> view.id() == id);
    }
}
