package io.freshet.gateway.transaction;

import io.freshet.catalog.ViewLocks;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has a statement or a commit wait for the {@link ViewLocks} in its way, or for a switch that is closing. */
public final class LockWaits {
    private static final Duration POLL_PERIOD = Duration.ofMillis(20);

    private LockWaits() {}

    /** Takes a step, which must have no effect if it is refused for that reason. */
    public static <T> CompletableFuture<T> outlast(Cluster cluster, Job job, Supplier<CompletableFuture<T>> step) {
        long version = cluster.catalog().version();
        return Futures.attempt(step)
                .exceptionallyCompose(failure -> isRefusal(failure)
                        ? awaitChange(cluster, job, version).thenCompose(_ -> outlast(cluster, job, step))
                        : CompletableFuture.failedFuture(failure));
    }

    static boolean isRefusal(Throwable failure) {
        return Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE)
                && ViewLocks.isRefusal(Futures.toError(failure));
    }

    private static CompletableFuture<Done> awaitChange(Cluster cluster, Job job, long version) {
        return Futures.repeat(
                () -> job.sleep(POLL_PERIOD).thenApply(_ -> cluster.catalog().version() == version));
    }
}
