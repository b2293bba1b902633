package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The materialized views that a transaction drops. */
final class DroppedViews {
    private static final Duration POLL_PERIOD = Duration.ofMillis(5);

    private final Cluster cluster;
    private final List<Long> ids = new ArrayList<>();

    DroppedViews(Cluster cluster) {
        this.cluster = cluster;
    }

    void add(ViewDef view) {
        ids.add(view.id());
    }

    /** The stores go on having those that the commit's catalog keeps. */
    void forgetKeptIn(Catalog committed) {
        ids.removeIf(view -> committed.view(view).isPresent());
    }

    /**
     * The stores hear of a drop after the controller has committed it. Until they have, a gateway that has not heard
     * either could still read the view, so the client is not told yet. The drop stands even if it stops waiting.
     */
    CompletableFuture<Done> awaitGone(Job job) {
        return Futures.repeat(() -> ids.isEmpty()
                        ? Futures.stop()
                        : job.await(cluster.mirror().statuses())
                                .thenCompose(stored -> ids.stream().anyMatch(stored::containsKey)
                                        ? Futures.againAfter(job.sleep(POLL_PERIOD))
                                        : Futures.stop()))
                .exceptionally(_ -> Done.DONE);
    }
}
