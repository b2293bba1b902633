package io.freshet.gateway.transaction;

import io.freshet.connect.sinks.Permit;
import io.freshet.connect.sinks.SinkAdmin;
import io.freshet.connect.sinks.TargetException;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.Catalog;
import io.freshet.plan.SinkDef;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The running sinks that a transaction stops or drops. Its client is answered only once they can write no more. */
final class EndedSinks {
    private final Cluster cluster;
    private final Consumer<SqlError> warnings;
    private final Catalog before;
    private final Catalog own;

    /**
     * Made before the commit.
     *
     * @param own the catalog as the transaction sees it
     */
    EndedSinks(Cluster cluster, Catalog own, Consumer<SqlError> warnings) {
        this.cluster = cluster;
        this.warnings = warnings;
        this.before = cluster.catalog();
        this.own = own;
    }

    /** Called after the commit. No cancel ends the wait, since the client would take that for success. */
    CompletableFuture<Done> release() {
        Catalog after = cluster.catalog();
        if (after == before || own == before) {
            return Futures.done();
        }
        return Futures.all(before.sinks().stream()
                        .filter(sink -> !sink.isStopped() && !runsIn(own, sink) && !runsIn(after, sink))
                        .map(this::release)
                        .toList())
                .thenApply(_ -> Done.DONE);
    }

    private static boolean runsIn(Catalog catalog, SinkDef sink) {
        return catalog.sink(sink.id()).filter(found -> !found.isStopped()).isPresent();
    }

    private CompletableFuture<Done> release(SinkDef sink) {
        long endedAt = cluster.env().nanoTime();
        CompletableFuture<Done> done = new CompletableFuture<>();
        cluster.env()
                .<Optional<TargetException>>offload(() -> cluster.sinkAdmin().release(sink), failure -> {
                    Duration wait = Duration.ZERO;
                    if (failure.isPresent()) {
                        warnings.accept(
                                new SqlError(
                                        SqlState.WARNING,
                                        "sink \"" + sink.name() + "\" has ended, but its target could not be told",
                                        "The target may yet finish a commit that it was sent earlier, and may keep an unfinished load."));
                        Duration left = SinkAdmin.HOLDERS_TERM
                                .plus(Permit.GRACE)
                                .minusNanos(cluster.env().nanoTime() - endedAt);
                        wait = left.isNegative() ? wait : left;
                    }
                    cluster.env().schedule(wait, () -> done.complete(Done.DONE));
                });
        return done;
    }
}
