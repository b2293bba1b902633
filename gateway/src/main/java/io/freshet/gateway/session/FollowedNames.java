package io.freshet.gateway.session;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.FollowedTables;
import io.freshet.plan.Plan;
import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.ViewDef;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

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
        return (missing && !wanted.sources().isEmpty() ? reach(job, wanted) : Futures.done())
                .thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }

    /** A new view reads its tables for good. This fails with 42P01, to be planned again, if their names have changed by now. */
    CompletableFuture<Done> checkNewViews(Job job, Bound.Define define) {
        // Before its first moment a source is being copied, which a definition doesn't wait for.
        List<String> sources = followedSources().stream()
                .filter(session.cluster.controller().heads()::has)
                .toList();
        List<TableDef> tables = define.changes().stream()
                .flatMap(change -> switch (change) {
                    case CatalogChange.CreateView create -> Stream.of(create.view());
                    case CatalogChange.ReplaceView replace -> Stream.of(replace.view());
                    default -> Stream.<ViewDef>empty();
                })
                .flatMap(view -> view.plan().find(Plan.TableScan.class).stream())
                .map(Plan.TableScan::table)
                .filter(table -> sources.contains(table.source()))
                .toList();
        if (tables.isEmpty()) {
            return Futures.done();
        }
        return reach(job, awaited(tables.stream().map(TableDef::source).toList()))
                .thenApply(done -> {
                    FollowedTables now = new FollowedTables(session.cluster.catalog());
                    for (TableDef table : tables) {
                        if (now.isAltered(table)) {
                            throw new SqlException(
                                    SqlState.UNDEFINED_TABLE,
                                    "table " + table.qualifiedName()
                                            + " was altered in PostgreSQL as the view was made");
                        }
                    }
                    return done;
                });
    }

    private List<String> followedSources() {
        return session.cluster.catalog().followed().stream()
                .map(SourceDef::name)
                .toList();
    }

    private Frontier awaited(List<String> sources) {
        return session.settings.minFrontier().restrict(sources);
    }

    /** Takes moments until one covers the frontier, as far as its sources answer. */
    private CompletableFuture<Done> reach(Job job, Frontier wanted) {
        return Futures.repeat(() -> job.await(session.cluster.controller().takeMoment())
                .thenCompose(moment -> moment.frontier()
                                .covers(wanted.restrict(moment.frontier().sources()))
                        ? Futures.stop()
                        : Futures.againAfter(job.sleep(RETRY_DELAY))));
    }
}
