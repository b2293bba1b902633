package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.client.CatalogWriter;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends a job's changes to the controller. */
public final class CatalogCommits {
    private CatalogCommits() {}

    /** Commits changes, under the transaction's id if it has one, and gives a catalog that has them. */
    public static CompletableFuture<Catalog> commit(
            Cluster cluster, Job job, List<CatalogChange> changes, @Nullable TransactionId id) {
        return commit(cluster, job, changes, id, _ -> {});
    }

    static CompletableFuture<Catalog> commit(
            Cluster cluster,
            Job job,
            List<CatalogChange> changes,
            @Nullable TransactionId id,
            Consumer<List<String>> onUnreached) {
        job.checkpoint();
        CatalogWriter.Commit commit = cluster.catalogWriter().commit(changes, id);
        commit.askedBy(job.requester());
        job.onCancel(commit::cancel);
        return commit.version()
                .whenComplete((_, _) -> onUnreached.accept(commit.unreached()))
                .thenCompose(version -> Futures.attempt(
                                () -> job.await(cluster.controller().catalogAt(version)))
                        .exceptionally(failure -> {
                            throw LeaderWriter.unknown(Futures.toError(failure)).toException();
                        }));
    }
}
