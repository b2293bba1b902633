package io.freshet.gateway.transaction;

import io.freshet.connect.sinks.Endings.Ending;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.SinkDef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The sinks that a transaction stops or drops. Its client is answered only once they can write no more. */
final class EndedSinks {
    private final Cluster cluster;
    private final Consumer<SqlError> warnings;
    private final Catalog before;
    private final Catalog own;
    private final List<CatalogChange> changes;

    /**
     * Made before the commit.
     *
     * @param own the catalog as the transaction sees it
     */
    EndedSinks(Cluster cluster, Catalog own, List<CatalogChange> changes, Consumer<SqlError> warnings) {
        this.cluster = cluster;
        this.warnings = warnings;
        this.before = cluster.catalog();
        this.own = own;
        this.changes = changes;
    }

    /** Called after the commit. No cancel ends the wait, since the client would take that for success. */
    CompletableFuture<Done> release() {
        Catalog after = cluster.catalog();
        if (changes.isEmpty()) {
            return Futures.done();
        }
        return Futures.all(before.sinks().stream()
                        .filter(sink -> ends(sink, after))
                        .flatMap(sink -> cluster.sinkAdmin().endings().lastRunOf(sink).stream())
                        .map(this::awaitEnd)
                        .toList())
                .thenApply(_ -> Done.DONE);
    }

    /** One that was stopped already counts if it is stopped again or dropped, since the first statement may have failed. */
    private boolean ends(SinkDef sink, Catalog after) {
        return sink.isStopped()
                ? changes.contains(new CatalogChange.AlterSink(sink))
                        || (own.sink(sink.id()).isEmpty()
                                && after.sink(sink.id()).isEmpty())
                : !runsIn(own, sink) && !runsIn(after, sink);
    }

    private static boolean runsIn(Catalog catalog, SinkDef sink) {
        return catalog.sink(sink.id()).filter(found -> !found.isStopped()).isPresent();
    }

    private CompletableFuture<Done> awaitEnd(SinkDef run) {
        CompletableFuture<Ending> ending = new CompletableFuture<>();
        cluster.sinkAdmin().endings().await(run, found -> cluster.env().execute(() -> ending.complete(found)));
        String ended = "sink \"" + run.name() + "\" has ended, but ";
        return ending.thenApply(found -> {
            switch (found) {
                case RELEASED -> {}
                case QUIET ->
                    warnings.accept(new SqlError(
                            SqlState.WARNING,
                            ended + "its target could not be told",
                            "No commit is on its way, but the target may keep an unfinished load."));
                case IN_DOUBT ->
                    throw new SqlError(
                                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                    ended + "its last commit may yet reach its target",
                                    "The target could not be told, and is not known to have answered every commit.")
                            .toException();
            }
            return Done.DONE;
        });
    }
}
