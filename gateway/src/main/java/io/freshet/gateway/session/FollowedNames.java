package io.freshet.gateway.session;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FollowedTables;
import io.freshet.plan.Plan;
import io.freshet.plan.Reference;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.plan.ViewDef;
import io.freshet.plan.access.RoleChange;
import io.freshet.postgres.PostgresSources;
import io.freshet.postgres.PostgresSources.Use;
import io.freshet.postgres.log.SourceStatus;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Keeps statements from going by names that PostgreSQL has changed. The catalog learns of DDL there only as its log is
 * decoded, and is sure to have all that a moment holds.
 */
final class FollowedNames {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private final Session session;

    FollowedNames(Session session) {
        this.session = session;
    }

    /** Plans a statement. If a name is missing, this fails only once the catalog is that of {@code freshet.min_frontier}. */
    CompletableFuture<Planned> plan(Job job, CachedStatement statement) {
        return Futures.attempt(() -> session.server
                        .statements()
                        .plan(job, statement, session.transactions.current(), session.settings.zone()))
                .exceptionallyCompose(failure -> afterFailure(job, failure));
    }

    private CompletableFuture<Planned> afterFailure(Job job, Throwable failure) {
        Frontier wanted = awaited(followedSources());
        boolean missing = Futures.hasState(failure, SqlState.UNDEFINED_TABLE)
                || Futures.hasState(failure, SqlState.UNDEFINED_COLUMN);
        return (missing ? reach(job, wanted) : Futures.done())
                .thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }

    /** A new view or a grant keeps its tables for good. This fails with 42P01, to be planned again, if their names have changed by now. */
    CompletableFuture<Done> checkTables(Job job, Bound.Define define, Catalog bound) {
        Map<TableDef, Use> uses = new LinkedHashMap<>();
        boolean revokes = false;
        for (CatalogChange change : define.changes()) {
            switch (change) {
                case CatalogChange.CreateView create -> addUses(create.view(), bound, uses);
                case CatalogChange.ReplaceView replace -> addUses(replace.view(), bound, uses);
                case CatalogChange.ChangeRole(RoleChange.SetPrivileges grant) -> {
                    revokes = !grant.granted();
                    grant.relations().stream()
                            .flatMap(relation -> bound.tableOfRelation(relation).stream())
                            .forEach(table -> uses.put(table, Use.NAME));
                }
                default -> {}
            }
        }
        uses.keySet().removeIf(table -> !mayFollowARenaming(table));
        if (uses.isEmpty()) {
            return Futures.done();
        }
        // Taking access away never waits for a source. It ends what the name gives here and now.
        Map<String, Map<TableDef, Use>> awaited = new TreeMap<>();
        if (!revokes) {
            uses.forEach((table, use) -> awaited.computeIfAbsent(table.source(), _ -> new LinkedHashMap<>())
                    .put(table, use));
        }
        return job.await(session.cluster.controller().takeMoment())
                .thenCompose(fresh -> Futures.all(awaited.entrySet().stream()
                        .map(own -> catchUp(job, own.getKey(), own.getValue(), fresh))
                        .toList()))
                .thenApply(_ -> {
                    FollowedTables now = new FollowedTables(session.cluster.catalog());
                    for (TableDef table : uses.keySet()) {
                        if (now.isAltered(table)) {
                            throw new SqlException(
                                    SqlState.UNDEFINED_TABLE,
                                    "table " + table.qualifiedName()
                                            + " was altered in PostgreSQL as the statement ran");
                        }
                    }
                    return Done.DONE;
                });
    }

    /** A new source's first snapshot goes by names, so a definition needn't wait for it. A restored source's goes by oids. */
    private boolean mayFollowARenaming(TableDef table) {
        Upstream.Original original = table.original();
        return session.cluster.catalog().followed(table.source()).isPresent()
                && (session.cluster.controller().heads().has(table.source())
                        || session.settings.minFrontier().has(table.source())
                        || (original != null && original.witness() != null));
    }

    /** It uses the tables that it reads, and those that have an enum which it names or takes from another view. */
    private static void addUses(ViewDef view, Catalog catalog, Map<TableDef, Use> uses) {
        view.plan().find(Plan.TableScan.class).forEach(scan -> uses.put(scan.table(), Use.COLUMNS));
        Set<Long> labels = Set.copyOf(ColumnDef.labelIds(view.meanings().stream()
                .flatMap(reference -> reference.columns().stream())
                .map(Reference.Column::type)
                .toList()));
        if (!labels.isEmpty()) {
            catalog.tables().stream()
                    .filter(table -> !Collections.disjoint(labels, ColumnDef.labelIds(table.types())))
                    .forEach(table -> uses.putIfAbsent(table, Use.LABELS));
        }
    }

    /** A source that is behind is waited for only if the session asks for that, or its primary has other names for these tables. */
    private CompletableFuture<Done> catchUp(Job job, String name, Map<TableDef, Use> uses, Moment fresh) {
        Frontier wanted = awaited(List.of(name));
        SourceDef source = session.cluster.catalog().followed(name).orElse(null);
        if (source == null || (fresh.frontier().has(name) && fresh.frontier().covers(wanted))) {
            return Futures.done();
        }
        PostgresSources servers = new PostgresSources(session.cluster.env().config());
        return reach(job, wanted)
                .thenCompose(_ -> fresh.frontier().has(name) || isStopped(source)
                        ? CompletableFuture.completedFuture(false)
                        : job.offload(() -> servers.hasAltered(source, uses)))
                .thenCompose(altered -> altered
                        ? reach(job, Frontier.of(name, 0), fresh.tickMicros(), () -> isStopped(source))
                        : Futures.done());
    }

    /** It may wait for a RESYNC, after which views go by their last known names. */
    private boolean isStopped(SourceDef source) {
        SourceStatus status = session.cluster.capture(source).status();
        return status != null && status.state() == SourceStatus.State.STOPPED;
    }

    private List<String> followedSources() {
        return session.cluster.catalog().followed().stream()
                .map(SourceDef::name)
                .toList();
    }

    private Frontier awaited(List<String> sources) {
        return session.settings.minFrontier().restrict(sources);
    }

    private CompletableFuture<Done> reach(Job job, Frontier wanted) {
        return reach(job, wanted, Long.MIN_VALUE, () -> false);
    }

    /** Waits until each source of the frontier is dropped, or has a moment that covers it and was taken at this tick or later. */
    private CompletableFuture<Done> reach(Job job, Frontier wanted, long tickMicros, BooleanSupplier isFutile) {
        if (wanted.sources().isEmpty()) {
            return Futures.done();
        }
        return Futures.repeat(() -> job.await(session.cluster.controller().takeMoments())
                .thenCompose(moments -> isFutile.getAsBoolean()
                                || wanted.restrict(followedSources()).sources().stream()
                                        .allMatch(source -> moments.stream()
                                                .anyMatch(moment -> moment.frontier()
                                                                .has(source)
                                                        && moment.tickMicros() >= tickMicros
                                                        && moment.frontier().covers(wanted.restrict(List.of(source)))))
                        ? Futures.stop()
                        : Futures.againAfter(job.sleep(RETRY_DELAY))));
    }
}
