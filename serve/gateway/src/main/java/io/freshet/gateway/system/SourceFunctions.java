package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.query.CatchingUp;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** {@code freshet.wait_for}. */
final class SourceFunctions {
    /** The only function of the schema {@code freshet} that a session computes. */
    static final String WAIT_FOR = "wait_for";

    private SourceFunctions() {}

    static void defineAll() {
        SystemFunctions.defineActing(
                WAIT_FOR, List.of(SqlType.TEXT, SqlType.TEXT), SqlType.TEXT, SourceFunctions::waitFor);
    }

    /** Waits until a source's log has a place of its upstream's, and has the session's later reads reflect it. */
    private static CompletableFuture<Datum> waitFor(Caller caller, Job job, List<Datum> arguments) {
        String name = arguments.get(0).text();
        Catalog catalog = caller.cluster().catalog();
        SourceDef source = catalog.followed(name)
                .filter(_ -> caller.user().sources(catalog).contains(name))
                .orElseThrow(() ->
                        new SqlException(SqlState.UNDEFINED_OBJECT, "there is no followed source \"" + name + "\""));
        Cluster cluster = caller.cluster();
        Supplier<CompletableFuture<Long>> position = () ->
                cluster.minFrontiers().positionOf(job, source, arguments.get(1).text());
        return position.get()
                .thenCompose(head -> cluster.connectors().of(source).reusesPlaces()
                        ? CatchingUp.awaitSource(cluster, job, name).thenCompose(_ -> position.get())
                        : CompletableFuture.completedFuture(head))
                .thenApply(head -> {
                    caller.settings().minFrontier().noteAwaited(source, head);
                    return Datum.of(Frontier.of(name, head).toString());
                });
    }
}
