package io.freshet.gateway.session;

import io.freshet.connect.api.SourceAdmin;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.transaction.Definitions;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.PostgresSourceDef;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.bound.Bound;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs CREATE, ALTER and DROP SOURCE. They reach other servers, so each is a transaction of its own. */
final class SourceChanges {
    private final Session session;
    private final SourceAdmin servers;

    SourceChanges(Session session) {
        this.session = session;
        this.servers = session.cluster.sourceAdmin();
    }

    CompletableFuture<Result> run(Job job, Bound.ManageSource bound, Catalog catalog) {
        SourceStatement statement = bound.statement();
        Transaction transaction = session.transactions.current();
        transaction.checkWritable(statement.tag());
        if (!transaction.isSingleStatement()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, statement.tag() + " cannot run inside a transaction block");
        }
        Supplier<PostgresSourceDef> source =
                () -> catalog.followed(statement.name()).orElseThrow();
        CompletableFuture<?> done = switch (statement.action()) {
            case SourceStatement.Create(boolean _, SourceStatement.Servers urls, String publication) ->
                job.offload(() -> servers.create(bound.id(), statement.name(), listing(urls), publication))
                        .thenCompose(outcome -> commit(job, bound, outcome));
            case SourceStatement.Move(SourceStatement.Servers urls) ->
                job.offload(() -> servers.move(source.get(), listing(urls)))
                        .thenCompose(move -> commit(job, bound, move.outcome())
                                .thenCompose(after -> tidy(
                                        job,
                                        () -> after.followed(statement.name())
                                                .map(move.leave())
                                                .orElse(List.of()))));
            case SourceStatement.Resync _ ->
                commit(
                        job,
                        bound,
                        new SourceAdmin.Outcome(
                                List.of(new CatalogChange.AlterSource(
                                        source.get().resynced())),
                                List.of()));
            case SourceStatement.SetHold(boolean installed, String owner) ->
                // It can't be called back, so a cancel must not be answered while it may yet take effect.
                job.offloadToTheEnd(() -> servers.setHold(source.get(), owner, installed))
                        .thenAccept(notices -> notices.forEach(session::notice));
            case SourceStatement.Reattach _ -> throw new IllegalStateException("REATTACH only changes the catalog");
            case SourceStatement.Drop _ -> {
                transaction.define(bound.changes());
                bound.notices().forEach(session::notice);
                CompletableFuture<Done> dropped = session.transactions.commit(job);
                // It may have been dropped though a gateway has yet to hear.
                yield dropped.handle((_, failure) -> failure != null
                                && session.cluster
                                        .catalog()
                                        .followed(statement.name())
                                        .isPresent())
                        .thenCompose(stays -> stays
                                ? dropped
                                : tidy(job, () -> servers.remove(source.get())).thenCompose(_ -> dropped));
            }
        };
        return done.thenApply(_ -> new Result.Tag(statement.tag()));
    }

    private static SourceAdmin.Listing listing(SourceStatement.Servers urls) {
        return new SourceAdmin.Listing(urls.primary(), urls.standbys(), urls.unlimitedSlots());
    }

    private CompletableFuture<Catalog> commit(Job job, Bound.ManageSource bound, SourceAdmin.Outcome outcome) {
        outcome.notices().forEach(session::notice);
        List<CatalogChange> changes = Stream.concat(bound.changes().stream(), outcome.changes().stream())
                .toList();
        return session.presence
                .pass(
                        job,
                        () -> Definitions.changeCatalog(session.cluster, job, changes, null)
                                .thenApply(_ -> Done.DONE))
                .thenApply(_ -> {
                    job.markCommitted();
                    return session.cluster.catalog();
                });
    }

    /** The catalog has changed by now, so what can't be done on the servers is a notice, and no error. */
    private CompletableFuture<Void> tidy(Job job, Supplier<List<String>> work) {
        return job.offload(work).exceptionally(_ -> List.of()).thenAccept(left -> left.forEach(session::notice));
    }
}
