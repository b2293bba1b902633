package io.freshet.gateway.transaction;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Stands between a transaction and the logs that it changes. */
@FunctionalInterface
public interface CommitGuard {
    /** Starts the commit, now or after a wait, and gives its outcome. */
    CompletableFuture<Done> pass(Job job, Supplier<CompletableFuture<Done>> commit);
}
