package io.freshet.gateway.transaction;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.KeptViews;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.query.CatchingUp;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A new view holds every commit from before it was made. One that adopts {@link KeptViews kept} rows may be behind, so its commit waits. */
final class AdoptedViews {
    private AdoptedViews() {}

    static CompletableFuture<Done> catchUp(Cluster cluster, Job job, List<CatalogChange> changes) {
        CompletableFuture<Done> current = Futures.done();
        for (CatalogChange change : changes) {
            if (change instanceof CatalogChange.CreateView(ViewDef view)
                    && cluster.catalog().view(view.id()).isPresent()) {
                current = current.thenCompose(_ -> catchUp(cluster, job, view));
            }
        }
        return current;
    }

    /** A view whose rows fail has come that far all the same, and the commit finds out if one is no longer kept. */
    private static CompletableFuture<Done> catchUp(Cluster cluster, Job job, ViewDef view) {
        return CatchingUp.await(cluster, job, view, _ -> true).exceptionally(failure -> {
            job.checkpoint();
            if (Futures.hasState(failure, SqlState.CANNOT_CONNECT_NOW)
                    || Futures.hasState(failure, SqlState.PROGRAM_LIMIT_EXCEEDED)) {
                throw Futures.toError(failure).toException();
            }
            return Done.DONE;
        });
    }
}
