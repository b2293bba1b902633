package io.freshet.gateway.cluster;

import io.freshet.catalog.Births;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Places the {@link Births} that await rows: those of a source that was behind, or their own transaction's, which land after its catalog has
 * committed. The first reader who needs one does that at the latest, so no gateway's death leaves one open.
 */
public final class DueBirths {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final SqlError ENDED = new SqlError(SqlState.QUERY_CANCELED, "the births have been placed");

    private final Cluster cluster;
    private final Map<String, CompletableFuture<?>> placing = new HashMap<>();

    /** The last version of the catalog that was seen to have none. */
    private long settledVersion = -1;

    DueBirths(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Completes once none is due for what a statement has found. It fails with 57P03 if a source or the controller is away. */
    public CompletableFuture<Done> placeFor(Job job, List<Premise> names, long role) {
        Catalog catalog = cluster.catalog();
        if (catalog.version() == settledVersion) {
            return Futures.done();
        }
        Births births = new Births(catalog);
        settledVersion = births.areDue() ? settledVersion : catalog.version();
        return births.awaitedSource(names, role)
                .map(source -> place(job, source).thenCompose(_ -> placeFor(job, names, role)))
                .orElseGet(Futures::done);
    }

    /** Places those that await this source's rows, together with whoever else on this loop is doing so. */
    public CompletableFuture<?> place(Job job, String source) {
        CompletableFuture<?> shared = placing.get(source);
        if (shared == null || shared.isDone()) {
            Job own = new Job(cluster.env());
            shared = Futures.andFinally(Futures.attempt(() -> run(own, source)), () -> own.cancel(ENDED));
            placing.put(source, shared);
        }
        return job.await(shared.copy());
    }

    private CompletableFuture<Catalog> run(Job job, String source) {
        Catalog known = cluster.catalog();
        return cluster.jointCommits()
                .land(job, known, table -> table.source().equals(source))
                .thenCompose(_ -> job.await(cluster.controller().takeMoment()))
                .thenCompose(
                        fresh -> fresh.frontier().has(source) ? Futures.done() : awaitLateMoment(job, source, fresh))
                .thenCompose(_ -> job.await(cluster.controller()
                        .changeCatalog(List.of(new CatalogChange.PlaceBirths(source, known.version())))));
    }

    private CompletableFuture<Done> awaitLateMoment(Job job, String source, Moment fresh) {
        return Futures.repeat(() -> job.await(cluster.controller().findLateMoment(List.of(source), fresh))
                .thenCompose(late -> {
                    if (late.moment() == null && !late.isComing()) {
                        throw new SqlException(
                                SqlState.CANNOT_CONNECT_NOW,
                                "source \"" + source + "\" has not been reached since this role was granted the view");
                    }
                    return late.moment() == null ? Futures.againAfter(job.sleep(RETRY_DELAY)) : Futures.stop();
                }));
    }
}
