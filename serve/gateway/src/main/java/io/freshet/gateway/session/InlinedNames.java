package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Premise;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.statement.Planned;
import io.freshet.sql.bound.Lookups;
import java.util.concurrent.CompletableFuture;

/**
 * Makes sure that a statement's plain views and functions still mean what it was bound to. A moment tells that by itself. A source's
 * primary has no moments, so there only the controller can, and a gateway that is cut off from it answers 57P03.
 */
final class InlinedNames {
    private InlinedNames() {}

    /** Fails, for the statement to be bound again, if any had another meaning at the time of this call. */
    static CompletableFuture<Done> confirm(Session session, Job job, Planned planned) {
        Lookups lookups = planned.prepared().lookups();
        if (!lookups.inlines()) {
            return Futures.done();
        }
        return job.await(session.cluster.controller().refreshCatalog()).thenApply(_ -> {
            Catalog current = session.transactions.current().catalog();
            for (Premise premise : lookups.premises()) {
                boolean wasPassedOver = premise instanceof Premise.NameMeans name && name.object() == null;
                if ((wasPassedOver
                                || premise.found()
                                        .flatMap(planned.catalog()::inlined)
                                        .isPresent())
                        && !premise.holdsIn(current)) {
                    throw Cluster.namesChanged();
                }
            }
            return Done.DONE;
        });
    }
}
