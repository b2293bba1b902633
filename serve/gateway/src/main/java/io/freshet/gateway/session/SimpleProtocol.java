package io.freshet.gateway.session;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Statements;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Formats;
import io.freshet.pgcatalog.EnumNamesakes;
import io.freshet.sql.Sql;
import io.freshet.sql.ast.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The Query message: any number of statements, in one implicit transaction unless they say otherwise. */
final class SimpleProtocol {
    private final Session session;
    private final StatementRunner runner;

    SimpleProtocol(Session session, StatementRunner runner) {
        this.session = session;
        this.runner = runner;
    }

    CompletableFuture<Done> query(String text) {
        session.caller.activity().begin(text, session.requestMicros);
        session.prepared.remove("");
        session.portals.close("");
        session.rerun.markIfIdle();
        // The statements outlive the step that parses them.
        Claim parsed = new Claim();
        CompletableFuture<Done> ran = session.step(job -> prepare(job, text).thenApply(invocations -> {
                    parsed.add(job.memory().release());
                    return invocations;
                }))
                .thenCompose(this::runAll);
        // Only this class can run the query's statements again.
        return Futures.andFinally(ran, () -> {
                    session.inScript = false;
                    parsed.close();
                    session.rerun.forget();
                })
                .thenApply(done -> {
                    session.readyForQuery();
                    return done;
                });
    }

    /** Statements that differ only in their literals share a plan. If that fails, the text's own error is the one. */
    private CompletableFuture<List<Invocation>> prepare(Job job, String text) {
        if (text.length() > Statements.LIGHT_TEXT_CHARACTERS / 2) {
            return parse(job, text);
        }
        return Futures.attempt(() -> Sql.template(text)
                        .map(template -> instantiate(job, text, template))
                        .orElseGet(() -> parse(job, text)))
                .exceptionallyCompose(_ -> parse(job, text));
    }

    private CompletableFuture<List<Invocation>> instantiate(Job job, String text, Template template) {
        session.transactions.checkNotFailed();
        Statements statements = session.server.statements();
        return statements
                .parse(job, template.text(), template.types(), session.settings.zone())
                .thenCompose(parsed -> statements
                        .plan(job, parsed.getFirst(), session.transactions.current(), session.settings.zone())
                        .thenCompose(planned -> {
                            List<SqlType> types = planned.shape().parameters();
                            if (!template.isFaithful(types)) {
                                return parse(job, text);
                            }
                            List<Datum> values = new ArrayList<>(types.size());
                            for (int i = 0; i < types.size(); i++) {
                                values.add(ValueType.of(types.get(i).inZone(session.settings.zone()))
                                        .parse(template.values().get(i)));
                            }
                            return CompletableFuture.completedFuture(List.of(new Invocation(
                                    parsed.getFirst(), types, values, null, Formats.TEXT, true, false, text)));
                        }));
    }

    private CompletableFuture<List<Invocation>> parse(Job job, String text) {
        return session.server
                .statements()
                .parse(job, text, List.of(), session.settings.zone())
                .thenApply(statements -> {
                    List<Invocation> invocations = new ArrayList<>(statements.size());
                    for (CachedStatement statement : statements) {
                        if (statement.parameters() > 0) {
                            throw new SqlException(
                                    SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + statement.parameters());
                        }
                        boolean last = invocations.size() == statements.size() - 1;
                        invocations.add(
                                new Invocation(statement, List.of(), List.of(), null, Formats.TEXT, last, false));
                    }
                    return invocations;
                });
    }

    private CompletableFuture<Done> runAll(List<Invocation> invocations) {
        if (invocations.isEmpty()) {
            Backend.signal(session.output.buffer(), Backend.Signal.EMPTY_QUERY);
        }
        session.inScript = invocations.size() > 1;
        if (session.inScript) {
            invocations.forEach(invocation -> session.unattended.note(invocation.statement()));
        }
        int lastWrite = IntStream.range(1, invocations.size())
                .filter(index ->
                        PreparedStatement.mayWrite(invocations.get(index).statement()))
                .max()
                .orElse(0);
        int[] next = {0};
        int[] transactionStart = {0};
        return Futures.repeat(() -> {
            int index = next[0]++;
            boolean more = index < invocations.size();
            if (more && session.rerun.markIfIdle()) {
                transactionStart[0] = index;
                if (index < lastWrite) {
                    session.rerun.noteWrite();
                }
            }
            return session.step(job -> more ? run(job, invocations.get(index)) : session.transactions.sync(job))
                    .thenApply(_ -> more)
                    .exceptionallyCompose(failure -> session.rerun
                            .outlastAbsence(
                                    failure,
                                    () -> invocations.stream()
                                            .skip(index)
                                            .anyMatch(later -> later.statement().commits()))
                            .thenCompose(outcome -> {
                                if (!session.rerun.rewind(outcome)) {
                                    return CompletableFuture.failedFuture(outcome);
                                }
                                next[0] = transactionStart[0];
                                return Futures.again();
                            }));
        });
    }

    private CompletableFuture<Done> run(Job job, Invocation invocation) {
        return runner.start(job, invocation)
                .thenCompose(result -> {
                    if (!(result instanceof Result.Rows rows)) {
                        return runner.complete(job, result, invocation.last());
                    }
                    Backend.rowDescription(
                            session.output.buffer(),
                            EnumNamesakes.told(rows.columns(), session.cluster.catalog()),
                            rows.origins(),
                            rows.formats());
                    return Futures.andFinally(
                            runner.send(job, rows, rows.formats(), RowCursor.ALL, invocation.last()),
                            rows.cursor()::close);
                })
                .thenCompose(_ -> invocation.last() ? Futures.done() : pause(job));
    }

    /** A long script waits for its reader, and lets other sessions run. */
    private CompletableFuture<Done> pause(Job job) {
        return session.transactions.hasQueuedWrites() ? Futures.done() : session.output.room(job);
    }
}
