package io.freshet.gateway.query;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Waits until a view has all that was committed before now. */
public final class CatchingUp {
    private CatchingUp() {}

    /**
     * It fails as a read of the view would.
     *
     * @param isMeant whether the caller still means this view at a moment. If not, or if the view is dropped, it fails as when names change.
     */
    public static CompletableFuture<Done> await(Cluster cluster, Job job, ViewDef view, Predicate<Moment> isMeant) {
        long[] firstTick = {Long.MAX_VALUE};
        return Futures.repeat(() -> job.await(cluster.controller().takeMoments())
                .thenCompose(moments -> {
                    firstTick[0] = Math.min(firstTick[0], moments.getFirst().tickMicros());
                    Moment fresh = moments.stream()
                            .filter(moment -> moment.tickMicros() >= firstTick[0]
                                    && moment.frontier().hasAll(view.sources()))
                            .findFirst()
                            .orElse(null);
                    if (cluster.catalog().view(view.id()).isEmpty() || (fresh != null && !isMeant.test(fresh))) {
                        throw Cluster.namesChanged();
                    }
                    if (fresh == null) {
                        return Futures.againAfter(job.sleep(Snapshot.RETRY_DELAY));
                    }
                    var read = cluster.mirror()
                            .read(view, Exprs.FALSE, fresh.frontier().restrict(view.sources()));
                    return cluster.stoppedReads().watch(view, job.await(read)).thenApply(_ -> false);
                }));
    }
}
