package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SinkDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Job;
import io.freshet.sinks.run.SinkAdmin;
import io.freshet.sql.bound.Bound;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs CREATE SINK and ALTER SINK ... START or ADOPT. Each asks the target, and then is DDL like any other. */
record SinkChanges(Session session) {
    CompletableFuture<Result> run(Job job, Bound.ManageSink bound, Catalog catalog) {
        String tag = bound instanceof Bound.CreateSink ? "CREATE SINK" : "ALTER SINK";
        session.transactions.current().checkWritable(tag);
        if (bound instanceof Bound.StartSink start
                && start.adopts()
                && !session.transactions.current().isSingleStatement()) {
            // The rows that it has found would be out of date by the commit.
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "ALTER SINK ... ADOPT cannot run inside a transaction block");
        }
        session.rerun.noteWrite();
        SinkAdmin admin = session.cluster.sinkAdmin();
        return job.<CatalogChange>offload(() -> switch (bound) {
                    case Bound.CreateSink create -> new CatalogChange.CreateSink(admin.create(create, catalog));
                    case Bound.StartSink start -> new CatalogChange.AlterSink(admin.start(start, catalog));
                })
                .thenApply(change -> {
                    session.transactions
                            .current()
                            .define(Stream.concat(bound.premises().stream(), Stream.of(change))
                                    .toList());
                    if (bound instanceof Bound.CreateSink create
                            && !create.statement().stopped()
                            && change instanceof CatalogChange.CreateSink(SinkDef sink)
                            && sink.isStopped()) {
                        session.notice("sink \"" + sink.name() + "\" is stopped, because another cluster has written "
                                + sink.destination() + ": ALTER SINK ... START takes it over");
                    }
                    return new Result.Tag(tag);
                });
    }
}
