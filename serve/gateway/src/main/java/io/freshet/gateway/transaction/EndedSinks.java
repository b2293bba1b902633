package io.freshet.gateway.transaction;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property.UnfinishedRun;
import io.freshet.catalog.SinkDef;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.sinks.run.Endings.Ending;
import io.freshet.sinks.run.UnfinishedRuns;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The sinks that a transaction stops or drops. Its client is answered only once they can write no more. */
final class EndedSinks {
    private final Cluster cluster;
    private final Consumer<SqlError> warnings;

    private final Catalog own;
    private final List<CatalogChange> changes;
    private final DroppedNames named;
    /** The stopped sinks that it drops. They have no run to end, but their targets must be told. */
    private final List<SinkDef> idle;

    /**
     * Made before the commit.
     *
     * @param own the catalog as the transaction sees it
     */
    EndedSinks(Cluster cluster, Catalog own, Transaction committing, Consumer<SqlError> warnings) {
        this.cluster = cluster;
        this.warnings = warnings;

        this.own = own;
        this.changes = committing.catalogChanges();
        this.named = committing.droppedNames();
        this.idle = changes.stream()
                .flatMap(change -> change.endedSink().stream())
                .filter(sink -> own.sink(sink).isEmpty())
                .flatMap(sink -> cluster.catalog().sink(sink).stream())
                .filter(SinkDef::isStopped)
                .toList();
    }

    /** Called after the commit. No cancel ends the wait, since the client would take that for success. */
    CompletableFuture<Done> release() {
        // One that had ended already counts too, since the first statement may have failed.
        Set<Long> ended = changes.stream()
                .flatMap(change -> change.endedSink().stream())
                .filter(sink -> own.sink(sink).stream().allMatch(SinkDef::isStopped))
                .collect(Collectors.toSet());
        if (ended.isEmpty() && named.isEmpty()) {
            return Futures.done();
        }
        UnfinishedRuns unfinished = cluster.sinkAdmin().endings().unfinished();

        List<SinkDef> runs = unfinished
                .records()
                .filter(each -> ended.contains(each.run().id())
                        || each.dropped().stream().anyMatch(named::mayMean))
                .map(UnfinishedRun::run)
                .distinct()
                .toList();
        Stream<SinkDef> others = idle.stream().filter(sink -> runs.stream().noneMatch(run -> run.id() == sink.id()));
        return Futures.all(
                        Stream.concat(runs.stream(), others).map(this::awaitEnd).toList())
                .thenApply(_ -> Done.DONE);
    }

    private CompletableFuture<Done> awaitEnd(SinkDef run) {
        CompletableFuture<Ending> ending = new CompletableFuture<>();
        cluster.sinkAdmin().endings().await(run, found -> cluster.env().execute(() -> ending.complete(found)));
        String ended = "sink \"" + run.name() + "\" has ended, but ";
        return ending.thenApply(found -> {
            switch (found) {
                case RELEASED -> {}
                case QUIET ->
                    warnings.accept(
                            new SqlError(
                                    SqlState.WARNING,
                                    ended + "its target could not be told",
                                    "No commit is on its way, but the target may keep an unfinished load, and a table its trigger freshet_guard."));
                case IN_DOUBT ->
                    throw new SqlError(
                                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                    ended + "its last commit may yet reach its target",
                                    "The target could not be told, and is not known to have answered every commit."
                                            + " Repeat the statement, with IF EXISTS for a drop, until it succeeds, or give the target a new sink that can log in.")
                            .toException();
            }
            return Done.DONE;
        });
    }
}
