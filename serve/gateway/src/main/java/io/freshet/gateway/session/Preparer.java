package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.statement.Shape;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Command;
import io.freshet.sql.bind.EnumParameters;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Prepares statements, for the Parse message and for PREPARE, and works out what an EXECUTE stands for. */
final class Preparer {
    private static final int BYTES_PER_CHARACTER = 40;

    private final Session session;

    Preparer(Session session) {
        this.session = session;
    }

    CompletableFuture<Done> prepare(Job job, Command.Prepare command) {
        return awaitCatalog(job)
                .thenCompose(catalog -> prepare(
                        job,
                        command.name(),
                        command.text(),
                        command.types().stream()
                                .map(type -> Sql.type(type, catalog).withoutModifier())
                                .toList(),
                        List.of()));
    }

    CompletableFuture<Done> prepare(Job job, String name, String text, List<SqlType> declared, List<Integer> oids) {
        return session.server
                .statements()
                .parse(job, text, declared, session.settings.zone())
                .thenCompose(statements -> describe(job, statements, declared))
                .thenApply(prepared -> {
                    session.prepared.add(name, prepared.declaredBy(oids));
                    return Done.DONE;
                });
    }

    private CompletableFuture<PreparedStatement> describe(
            Job job, List<CachedStatement> statements, List<SqlType> declared) {
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        CachedStatement statement = statements.isEmpty() ? null : statements.getFirst();
        session.checkRunnable(statement);
        // Only a long text has been weighed.
        long bytes = Math.max(
                job.memory().release(), statement == null ? 0 : (long) BYTES_PER_CHARACTER * statement.length());
        if (statement == null || !isPlanned(statement)) {
            return CompletableFuture.completedFuture(
                    new PreparedStatement(statement, declared, new Shape(declared, null), bytes));
        }
        session.transactions.current().noteQuery();
        return (declared.stream().anyMatch(Shape::isEnum)
                        ? awaitCatalog(job).thenAccept(catalog -> session.prepared.enums.note(declared, catalog))
                        : Futures.done())
                .thenCompose(_ -> plan(job, statement))
                .thenApply(planned -> new PreparedStatement(statement, declared, planned.shape(), bytes));
    }

    /**
     * The invocation that an EXECUTE stands for.
     *
     * @param select runs a query of one row, and gives its values as these types
     */
    CompletableFuture<Invocation> resolve(
            Job job,
            Invocation outer,
            Command.Execute execute,
            BiFunction<String, List<SqlType>, CompletableFuture<List<Datum>>> select) {
        return current(job, execute.name()).thenCompose(prepared -> resolve(prepared, outer, execute, select));
    }

    /** A prepared statement, with parameters that take the labels which their enums have now. */
    CompletableFuture<PreparedStatement> current(Job job, String name) {
        PreparedStatement prepared = session.prepared.get(name);
        CachedStatement statement = prepared.statement();
        if (statement == null || !statement.endsFailure()) {
            session.transactions.checkNotFailed();
        }
        if (statement == null || !isPlanned(statement)) {
            return CompletableFuture.completedFuture(prepared);
        }
        session.transactions.current().noteQuery();
        if (!prepared.shape().takesAnEnum()) {
            return CompletableFuture.completedFuture(prepared);
        }
        return awaitCatalog(job).thenCompose(catalog -> withLatestEnums(job, prepared, statement, catalog));
    }

    private CompletableFuture<Catalog> awaitCatalog(Job job) {
        return session.transactions.current().awaitCatalog(job);
    }

    private CompletableFuture<PreparedStatement> withLatestEnums(
            Job job, PreparedStatement prepared, CachedStatement statement, Catalog catalog) {
        return redeclare(job, prepared, statement, prepared.declared(), catalog).exceptionallyCompose(failure -> {
            job.checkpoint();
            // An OID has come to stand for several enums, or for none. It keeps to the one that it was prepared with.
            List<SqlType> meant = IntStream.range(0, prepared.declared().size())
                    .mapToObj(i -> (EnumParameters.isByName(prepared.declared().get(i))
                                    ? prepared.shape().parameters()
                                    : prepared.declared())
                            .get(i))
                    .toList();
            return meant.equals(prepared.declared())
                    ? CompletableFuture.failedFuture(failure)
                    : redeclare(job, prepared, statement, meant, catalog);
        });
    }

    private CompletableFuture<PreparedStatement> redeclare(
            Job job, PreparedStatement prepared, CachedStatement statement, List<SqlType> types, Catalog catalog) {
        List<SqlType> latest = session.prepared.enums.latest(types, catalog);
        return latest.equals(prepared.declared())
                ? relabel(job, prepared, statement)
                : session.server
                        .statements()
                        .declare(job, statement, latest)
                        .thenCompose(again -> relabel(job, prepared, again));
    }

    private CompletableFuture<PreparedStatement> relabel(
            Job job, PreparedStatement prepared, CachedStatement statement) {
        return plan(job, statement)
                .thenApply(planned ->
                        prepared.with(statement, prepared.shape().withLabelsOf(planned.shape(), prepared.declared())));
    }

    private static boolean isPlanned(CachedStatement statement) {
        return !(statement.syntax() instanceof Command) && !statement.isDefinition();
    }

    private CompletableFuture<Planned> plan(Job job, CachedStatement statement) {
        return session.cluster.withCurrentCatalog(job, () -> new FollowedNames(session).plan(job, statement));
    }

    private static CompletableFuture<Invocation> resolve(
            PreparedStatement prepared,
            Invocation outer,
            Command.Execute execute,
            BiFunction<String, List<SqlType>, CompletableFuture<List<Datum>>> select) {
        CachedStatement statement = prepared.statement();
        List<SqlType> types = prepared.shape().parameters();
        if (statement == null || statement.syntax() instanceof Command) {
            throw SqlException.unsupported("EXECUTE of a statement that is empty or about the session");
        }
        if (types.size() != execute.arguments().size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "wrong number of parameters for prepared statement \"" + execute.name() + "\"");
        }
        return select.apply("SELECT " + String.join(", ", execute.arguments()), types)
                .thenApply(values -> new Invocation(
                        statement, types, values, prepared.shape().columns(), outer.formats(), outer.last(), true));
    }
}
