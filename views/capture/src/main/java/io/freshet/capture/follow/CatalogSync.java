package io.freshet.capture.follow;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Description;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.sql.bind.Replanner;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps Freshet's catalog in step with the log's tables, and the views with those. */
final class CatalogSync {
    static final String FORGOTTEN = "the capture nodes have forgotten what views have shown";

    private static final Logger LOG = LoggerFactory.getLogger(CatalogSync.class);
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration RETRY = Duration.ofMillis(25);

    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String UNREACHABLE = "the controller can't be reached";

    /** What a change is refused with when a statement has come between its planning and its commit. */
    private static final Set<SqlState> RACES =
            EnumSet.of(SqlState.SERIALIZATION_FAILURE, SqlState.UNDEFINED_TABLE, SqlState.UNDEFINED_COLUMN);

    private final SourceDef source;
    private final ControllerClient controller;
    private final Env env;
    private final FrozenViews stores;

    /** The views that their stores are known to have frozen. */
    private Set<Long> frozen = Set.of();

    private List<String> failures = List.of();
    private long failuresVersion = -1;

    CatalogSync(Env env, SourceDef source, ControllerClient controller, FrozenViews stores) {
        this.stores = stores;
        this.env = env;
        this.source = source;
        this.controller = controller;
    }

    /** Starts afresh, for the source as it is now defined. */
    CatalogSync of(SourceDef latest) {
        return new CatalogSync(env, latest, controller, stores);
    }

    /** Checks with the controller's quorum that this is still the source's definition, and gives the catalog. Any thread may ask. */
    CompletableFuture<Catalog> confirm() {
        if (!controller.isConnected()) {
            return CompletableFuture.failedFuture(Stall.waiting(UNREACHABLE));
        }
        return controller.refreshCatalog().handle((catalog, failure) -> {
            if (failure != null) {
                throw new CompletionException(stallFor(failure));
            }
            if (!catalog.followed(source.name()).equals(Optional.of(source))) {
                throw new CompletionException(Stall.waiting("the source is being changed"));
            }
            return catalog;
        });
    }

    /** The furthest position of the source that any view may have reached, or 0. It must just have been confirmed. */
    long shown() {
        Frontier heads = controller.heads();
        return heads.has(source.name()) ? heads.position(source.name()) : 0;
    }

    /** Likewise, whether the controller knows of positions or tables that the log has lost, as on old folders. */
    boolean isAheadOf(Standing log, Connector.Link link) {
        return log.head() < shown()
                || Optional.ofNullable(log.origin())
                                .flatMap(link::describe)
                                .map(Description::revision)
                                .orElse(0L)
                        < latest().revisionOf(source);
    }

    OptionalLong tickMicros() {
        return controller.tickMicros();
    }

    /** The catalog as this node last heard of it. */
    Catalog latest() {
        return controller.catalog();
    }

    /** Goes on once the catalog has these tables, and no store will show a later step of a view that was planned for others. */
    void publish(Try attempt, Description tables, Runnable next) {
        publish(attempt, tables, attempt.env.nanoTime() + PATIENCE.toNanos(), next);
    }

    /** Names each of the source's views that can't be planned, with all that depend on it. */
    List<String> failures() {
        Catalog catalog = latest();
        if (catalog.version() != failuresVersion) {
            FollowedTables tables = new FollowedTables(catalog);
            failuresVersion = catalog.version();
            failures = catalog.views().stream()
                    .filter(view -> view.sources().contains(source.name()))
                    .flatMap(view -> tables
                            .failureOf(view)
                            .map(reason -> view.failure() != null
                                    ? reason
                                    : "materialized view " + view.name() + " fails, because " + reason)
                            .stream())
                    .toList();
        }
        return failures;
    }

    static Stall stallFor(Throwable failure) {
        return switch (causeOf(failure)) {
            case Stall stall -> stall;
            case SqlException refusal when refusal.state() == SqlState.CANNOT_CONNECT_NOW -> Stall.waiting(UNREACHABLE);
            case Throwable other ->
                Stall.waiting("its tables can't be changed in the catalog ("
                        + Confidential.mark(String.valueOf(other.getMessage())) + ")");
        };
    }

    private void publish(Try attempt, Description tables, long deadline, Runnable next) {
        boolean patient = attempt.env.nanoTime() - deadline <= 0;
        Runnable again = () -> publish(attempt, tables, deadline, next);
        if (latest().revisionOf(source) != tables.revision()) {
            attempt.await(
                    confirm(),
                    catalog -> attempt.await(
                            plan(catalog, tables)
                                    .thenCompose(controller::changeCatalog)
                                    .handle((_, failure) -> {
                                        if (failure != null
                                                && !(patient
                                                        && causeOf(failure) instanceof SqlException refusal
                                                        && RACES.contains(refusal.state()))) {
                                            throw new CompletionException(causeOf(failure));
                                        }
                                        return failure == null ? Duration.ZERO : RETRY;
                                    }),
                            pause -> attempt.after(pause, again)));
        } else if (!isSwitching(latest()) && frozen.containsAll(frozenIn(latest()))) {
            next.run();
        } else if (patient) {
            attempt.await(isSwitching(latest()) ? CompletableFuture.completedFuture(frozen) : stores.ask(), ids -> {
                frozen = ids;
                attempt.after(POLL, again);
            });
        } else {
            attempt.end(Stall.waiting("a view store has yet to switch the views whose tables were altered"));
        }
    }

    /** One source's odd tables must not stop a node that hosts them all. */
    private CompletableFuture<List<CatalogChange>> plan(Catalog catalog, Description tables) {
        CompletableFuture<List<CatalogChange>> planned = new CompletableFuture<>();
        RandomGenerator random = new SplittableRandom(env.random().nextLong());
        env.<Runnable>offload(
                () -> {
                    try {
                        CatalogChange change = Replanner.follow(
                                catalog,
                                source,
                                tables.revision(),
                                tables.definitions(),
                                tables.lostIdentities(),
                                () -> Description.newId(random));
                        return () -> planned.complete(List.of(change));
                    } catch (RuntimeException e) {
                        LOG.error("Planning the views of source {} failed", source.name(), e);
                        return () -> planned.completeExceptionally(e);
                    }
                },
                Runnable::run);
        return planned;
    }

    private List<Long> frozenIn(Catalog catalog) {
        return catalog.replacements().frozen().stream()
                .filter(id -> !catalog.replacements().isRetired(id)
                        && catalog.view(id).orElseThrow().sources().contains(source.name()))
                .toList();
    }

    private boolean isSwitching(Catalog catalog) {
        return catalog.replacements().drafts().stream()
                .filter(catalog.replacements()::isClosing)
                .flatMap(draft -> catalog.viewOfRelation(draft.relation()).stream())
                .anyMatch(view -> view.sources().contains(source.name()));
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
