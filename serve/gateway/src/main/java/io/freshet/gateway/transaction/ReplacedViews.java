package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.client.LeaderWriter;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.statement.Statements;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views that a transaction replaces. Its commit is answered when they have switched, or have failed to. */
final class ReplacedViews {
    private static final Duration POLL_PERIOD = Duration.ofMillis(20);
    private static final Duration ABANDON_PATIENCE = Duration.ofMillis(1500);

    private final Cluster cluster;

    /** The last request for each relation. */
    private final Map<Long, ViewDef> requests = new LinkedHashMap<>();

    /** The id of the first request. A rollback to a savepoint remakes views again, and later guards must find the same ids. */
    private long salt;

    /** Why the client stopped waiting for the switch, if it has. */
    private @Nullable SqlError cancellation;

    ReplacedViews(Cluster cluster) {
        this.cluster = cluster;
    }

    void add(ViewDef request) {
        salt = salt == 0 ? request.id() : salt;
        requests.put(request.relation(), request);
    }

    /** Puts another plan in the place of a request, unless a later one has it. */
    void renew(ViewDef request, ViewDef planned) {
        requests.replace(request.relation(), request, planned);
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    Collection<ViewDef> requests() {
        return requests.values();
    }

    void remove(long relation) {
        requests.remove(relation);
    }

    Catalog preview(Catalog catalog) {
        return requests.isEmpty() ? catalog : catalog.preview(requests.values());
    }

    /**
     * The changes that drop the replaced views, with their dependents, and make them again as they would be after the switch. Grants
     * and indexes stay, as the relations do.
     */
    List<CatalogChange> remaking(Catalog catalog) {
        List<ViewDef> next = preview(catalog).views().stream()
                .filter(view ->
                        catalog.viewOfRelation(view.relation()).orElseThrow().id() != view.id())
                .toList();
        Set<Long> relations = next.stream().map(ViewDef::relation).collect(Collectors.toSet());
        List<CatalogChange> changes = new ArrayList<>();
        List<ViewDef> present = catalog.views().stream()
                .filter(view -> relations.contains(view.relation()))
                .toList();
        present.forEach(view -> changes.add(new Premise.HasDefinition(view)));
        // Stating the present definition gives a request up, so that what it reads can be dropped.
        present.stream()
                .filter(view -> requests.containsKey(view.relation()))
                .forEach(view -> changes.add(new CatalogChange.ReplaceView(withNewId(view))));
        present.reversed().forEach(view -> changes.add(new CatalogChange.DropView(view.relation())));
        for (ViewDef view : next) {
            long id = catalog.viewOfRelation(view.relation()).orElseThrow().derivedId(salt);
            changes.add(new CatalogChange.CreateView(view.afresh(id)));
        }
        return changes;
    }

    /** The changes that make a view which can't run over the old definitions. Its query takes over in the same switch as the new ones. */
    List<CatalogChange> creatingAtSwitch(ViewDef view) {
        return List.of(new CatalogChange.CreateView(view.standIn()), new CatalogChange.ReplaceView(withNewId(view)));
    }

    private ViewDef withNewId(ViewDef view) {
        return view.afresh(Statements.newId(cluster.env().random()));
    }

    /**
     * Waits for the switch.
     *
     * @param alone whether the transaction did nothing else. Only then is the replacement given up if the client gives up
     */
    CompletableFuture<Done> awaitSwitch(Job job, boolean alone) {
        return awaitEndings(job)
                .exceptionallyCompose(failure -> alone
                        ? abandon(Futures.toError(failure))
                        : CompletableFuture.failedFuture(
                                LeaderWriter.unknown(Futures.toError(failure)).toException()))
                .thenApply(done -> {
                    requireSwitched(alone);
                    return done;
                });
    }

    private CompletableFuture<Done> awaitEndings(Job job) {
        return Futures.repeat(() -> isPending() ? Futures.againAfter(job.sleep(POLL_PERIOD)) : Futures.stop());
    }

    private boolean isPending() {
        return requests.values().stream()
                .anyMatch(request -> cluster.catalog().replacements().isPending(request.id()));
    }

    private CompletableFuture<Done> abandon(SqlError reason) {
        cancellation = reason;
        List<CatalogChange> own = requests.values().stream()
                .<CatalogChange>map(request -> new CatalogChange.AbandonDrafts(request.id(), Replacements.GIVEN_UP))
                .toList();
        // The statement's own job has been cancelled already.
        Job job = new Job(cluster.env());
        Timer patience = cluster.env().schedule(ABANDON_PATIENCE, () -> job.cancel(reason));
        return Futures.attempt(() -> isPending()
                        ? job.await(cluster.controller().changeCatalog(own)).thenApply(_ -> Done.DONE)
                        : Futures.done())
                .handle((_, _) -> {
                    patience.cancel();
                    if (isPending()) {
                        throw LeaderWriter.unknown(reason).toException();
                    }
                    return Done.DONE;
                });
    }

    /** The catalog keeps only the latest endings. The requests that had anything to build end last, and all alike. */
    private void requireSwitched(boolean alone) {
        List<Replacements.Ending> known = requests.values().stream()
                .flatMap(request -> cluster.catalog().replacements().ending(request.id()).stream())
                .toList();
        if (known.isEmpty() && !requests.isEmpty()) {
            throw new SqlException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "it is no longer known whether "
                            + requests.values().iterator().next().name() + " was replaced");
        }
        SqlError error = known.stream()
                .flatMap(ending -> Stream.ofNullable(ending.error()))
                .findFirst()
                .map(ended -> cancellation == null ? ended : cancellation)
                .orElse(null);
        if (error != null) {
            // Only a controller of release 0.4.0 gives up a replacement that was not alone.
            throw alone
                    ? error.toException()
                    : new SqlException(
                            SqlState.STATEMENT_COMPLETION_UNKNOWN,
                            "the transaction's other changes stand, but no view was replaced: " + error.message());
        }
    }
}
