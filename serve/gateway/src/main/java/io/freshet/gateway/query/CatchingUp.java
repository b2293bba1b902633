package io.freshet.gateway.query;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Waits until a view has all that was committed before now. */
public final class CatchingUp {
    /** Looks for a moment of some sources that was taken after its first look. */
    private static final class FreshMoments {
        private final Cluster cluster;
        private final Job job;
        private final List<String> sources;
        private long firstTick = Long.MAX_VALUE;

        FreshMoments(Cluster cluster, Job job, List<String> sources) {
            this.cluster = cluster;
            this.job = job;
            this.sources = sources;
        }

        CompletableFuture<Optional<Moment>> next() {
            return job.await(cluster.controller().takeMoments()).thenApply(moments -> {
                firstTick = Math.min(firstTick, moments.getFirst().tickMicros());
                return moments.stream()
                        .filter(moment -> moment.tickMicros() >= firstTick
                                && moment.frontier().hasAll(sources))
                        .findFirst();
            });
        }
    }

    private CatchingUp() {}

    /** Waits until a followed source's log has been level with its upstream at some time after this call, or the source has gone. */
    public static CompletableFuture<Done> awaitSource(Cluster cluster, Job job, String source) {
        FreshMoments moments = new FreshMoments(cluster, job, List.of(source));
        return Futures.repeat(() -> moments.next()
                .thenCompose(fresh ->
                        fresh.isPresent() || cluster.catalog().followed(source).isEmpty()
                                ? Futures.stop()
                                : Futures.againAfter(job.sleep(Snapshot.RETRY_DELAY))));
    }

    /**
     * It fails as a read of the view would.
     *
     * @param isMeant whether the caller still means this view at a moment. If not, or if the view is dropped, it fails as when names change.
     */
    public static CompletableFuture<Done> await(Cluster cluster, Job job, ViewDef view, Predicate<Moment> isMeant) {
        FreshMoments moments = new FreshMoments(cluster, job, view.sources());
        return Futures.repeat(() -> moments.next().thenCompose(found -> {
            Moment fresh = found.orElse(null);
            if (cluster.catalog().view(view.id()).isEmpty() || (fresh != null && !isMeant.test(fresh))) {
                throw Cluster.namesChanged();
            }
            if (fresh == null) {
                return Futures.againAfter(job.sleep(Snapshot.RETRY_DELAY));
            }
            var read = cluster.mirror().read(view, Exprs.FALSE, fresh.frontier().restrict(view.sources()));
            return cluster.stoppedReads().watch(view, job.await(read)).thenApply(_ -> false);
        }));
    }
}
