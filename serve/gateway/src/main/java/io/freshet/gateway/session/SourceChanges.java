package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.connect.api.Connectors;
import io.freshet.connect.api.GivenOptions;
import io.freshet.connect.api.SourceAdmin;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.transaction.CatalogCommits;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.Role;
import io.freshet.sql.ast.SourceStatement;
import io.freshet.sql.bound.Bound;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs CREATE, ALTER and DROP SOURCE. They reach other servers, so each is a transaction of its own. */
final class SourceChanges {
    private final Session session;
    private final Connectors connectors;

    SourceChanges(Session session) {
        this.session = session;
        this.connectors = session.cluster.connectors();
    }

    CompletableFuture<Result> run(Job job, Bound.ManageSource bound, Catalog catalog) {
        SourceStatement statement = bound.statement();
        Transaction transaction = session.transactions.current();
        transaction.checkWritable(statement.tag());
        if (!transaction.isSingleStatement()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, statement.tag() + " cannot run inside a transaction block");
        }
        Supplier<SourceDef> source = () -> catalog.followed(statement.name()).orElseThrow();
        Supplier<SourceAdmin> servers = () -> connectors.of(source.get()).admin();
        CompletableFuture<?> done = switch (statement.action()) {
            case SourceStatement.Create create -> create(job, bound, create);
            case SourceStatement.CreateBuiltIn _ -> createBuiltIn(job, bound);
            case SourceStatement.Alter(List<SourceOption.Text> options) ->
                job.offload(() -> servers.get().alter(source.get(), new GivenOptions(options)))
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
                job.offloadToTheEnd(() -> servers.get().setHold(source.get(), owner, installed))
                        .thenAccept(notices -> notices.forEach(session::notice));
            case SourceStatement.SetPace(boolean installed, String owner) ->
                job.offloadToTheEnd(() -> {
                    servers.get().setPace(source.get(), owner, installed);
                    return installed;
                });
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
                                : tidy(job, () -> servers.get().remove(source.get()))
                                        .thenCompose(_ -> dropped));
            }
        };
        return done.thenApply(_ -> new Result.Tag(statement.tag()));
    }

    /** Has the connector check and complete a table that the statement declares in a followed source. */
    CompletableFuture<Bound.Define> declare(Job job, Bound.Define define, Catalog catalog) {
        if (define.changes().isEmpty()
                || !(define.changes().getFirst() instanceof CatalogChange.CreateTable(TableDef table))
                || !table.readsRecords()) {
            return CompletableFuture.completedFuture(define);
        }
        SourceDef source = catalog.followed(table.source()).orElseThrow();
        return job.offload(() -> connectors.of(source).admin().declare(source, table))
                .thenApply(tables -> new Bound.Define(
                        define.tag(),
                        Stream.concat(
                                        tables.stream().map(CatalogChange.CreateTable::new),
                                        define.changes().stream().skip(1))
                                .toList(),
                        define.notices(),
                        define.namedTables(),
                        define.namedEnums(),
                        define.premises()));
    }

    private CompletableFuture<Catalog> create(Job job, Bound.ManageSource bound, SourceStatement.Create create) {
        SourceAdmin servers = connectors.forNewSource(create.kind()).admin();
        if (session.cluster.env().config().names(Role.CAPTURE).isEmpty()) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a followed source needs three nodes with the role \"capture\", and this cluster has none");
        }
        if (session.cluster.env().config().isBuiltIn(bound.statement().name())) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT,
                    "the nodes of a built-in source of this name have joined the cluster: drain them, or choose another name");
        }
        return job.offload(
                        () -> servers.create(bound.id(), bound.statement().name(), new GivenOptions(create.options())))
                .thenCompose(outcome -> commit(job, bound, outcome));
    }

    /** The nodes come first, so nobody has the source without knowing where it is. */
    private CompletableFuture<Catalog> createBuiltIn(Job job, Bound.ManageSource bound) {
        String name = bound.statement().name();
        return job.offload(() -> {
                    connectors.builtIn().start(name);
                    return new SourceAdmin.Outcome(List.of(new CatalogChange.CreateBuiltIn(name)), List.of());
                })
                .thenCompose(outcome -> commit(job, bound, outcome));
    }

    private CompletableFuture<Catalog> commit(Job job, Bound.ManageSource bound, SourceAdmin.Outcome outcome) {
        outcome.notices().forEach(session::notice);
        List<CatalogChange> changes = Stream.concat(bound.changes().stream(), outcome.changes().stream())
                .toList();
        return session.presence
                .pass(
                        job,
                        () -> CatalogCommits.commit(session.cluster, job, changes, null)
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
