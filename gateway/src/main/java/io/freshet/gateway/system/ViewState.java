package io.freshet.gateway.system;

import io.freshet.core.Moment;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.ViewDef;
import io.freshet.store.ViewStatus;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a view stands.
 *
 * @param frontier null while it is filling, or if its store doesn't answer; and then so is the lag
 * @param waitingFor why it is stalled; null if it is not
 * @param settled whether it and its standby are built, and are not being moved
 */
public record ViewState(
        ViewDef view,
        @Nullable String frontier,
        @Nullable Long lagMillis,
        @Nullable String waitingFor,
        List<String> workers,
        boolean settled) {

    /** Asks the view stores, which takes a second at most. */
    public static CompletableFuture<List<ViewState>> fetch(Cluster cluster, Job job, Collection<ViewDef> views) {
        return job.await(cluster.mirror().statuses())
                .thenApply(statuses -> views.stream()
                        .map(view -> of(cluster, view, statuses.get(view.id())))
                        .toList());
    }

    private static ViewState of(Cluster cluster, ViewDef view, @Nullable ViewStatus status) {
        Moment published = status == null ? null : status.published();
        if (published != null && !view.isShownAt(published)) {
            published = null;
        }
        return new ViewState(
                view,
                published == null ? null : published.frontier().toString(),
                published == null ? null : cluster.controller().lagMillis(published),
                cluster.waitingFor(view, published),
                cluster.controller().workers(view.id()),
                published != null && cluster.controller().isSettled(view.id()));
    }
}
