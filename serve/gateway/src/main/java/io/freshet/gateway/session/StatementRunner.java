package io.freshet.gateway.session;

import io.freshet.catalog.Premise;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Formats;
import io.freshet.gateway.wire.RowEncoder;
import io.freshet.pgcatalog.EnumNamesakes;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.ast.Command;
import io.freshet.sql.bind.FailingConstants;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a session's statements, for either protocol. */
final class StatementRunner {
    final Preparer preparer;

    private final Session session;
    private final Commands commands;
    private final Reads reads;
    private final Writes writes;
    private final FollowedNames names;

    StatementRunner(Session session) {
        this.session = session;
        this.reads = new Reads(session);
        this.preparer = new Preparer(session);
        this.commands = new Commands(session, preparer);
        this.writes = new Writes(session, reads);
        this.names = new FollowedNames(session);
    }

    /** The columns that a command gives, or null if it gives no rows. */
    @Nullable
    List<ColumnDef> columns(Command command) {
        return commands.columns(command);
    }

    /** Runs a statement as far as its first row. The result is never a {@link Result.Transfer}. */
    CompletableFuture<Result> start(Job job, Invocation invocation) {
        CachedStatement statement = invocation.statement();
        session.checkRunnable(statement);
        if (statement.countsAsQuery()) {
            session.transactions.current().noteQuery();
        }
        if (statement.syntax() instanceof Command.Execute execute) {
            return preparer.resolve(job, invocation, execute, (text, types) -> selectRow(job, text, types))
                    .thenCompose(inner -> start(job, inner));
        }
        session.unattended.note(statement);
        if (statement.syntax() instanceof Command command) {
            return commands.run(job, command);
        }
        session.transactions.current().startStatement(invocation.last());
        Supplier<CompletableFuture<Result>> run =
                () -> session.cluster.withCurrentCatalog(job, () -> planAndRun(job, invocation));
        if (statement.isDefinition()) {
            // From now on the writer notices if this gateway is cut off.
            var _ = session.cluster.catalogWriter();
            // DDL is checked against the newest catalog, or IF EXISTS could skip what another gateway has just made.
            return session.transactions.withoutConflict(
                    job,
                    () -> job.await(session.cluster.controller().refreshCatalog())
                            .thenCompose(_ -> run.get()));
        }
        return session.transactions
                .makeRoom(job)
                .thenCompose(_ -> run.get())
                .thenCompose(result -> result instanceof Result.Transfer transfer
                        ? transfer.run().get()
                        : CompletableFuture.completedFuture(result));
    }

    /** The values of a query that gives exactly one row, as these types. */
    private CompletableFuture<List<Datum>> selectRow(Job job, String text, List<SqlType> types) {
        List<Datum> values = new ArrayList<>();
        return session.server
                .statements()
                .parseArguments(job, text, types, session.settings.zone())
                .thenCompose(parsed -> planAndRun(
                        job, new Invocation(parsed.getFirst(), List.of(), List.of(), null, Formats.TEXT, false, false)))
                .thenCompose(result -> {
                    Result.Rows rows = (Result.Rows) result;
                    return Futures.andFinally(
                            rows.cursor()
                                    .read(
                                            job,
                                            1,
                                            row -> values.addAll(Datum.fromRow(
                                                    Writes.first(rows.columns().size(), row))),
                                            Futures::done),
                            rows.cursor()::close);
                })
                .thenApply(_ -> values);
    }

    private CompletableFuture<Result> planAndRun(Job job, Invocation invocation) {
        session.transactions.checkQueuedWrites();
        return names.plan(job, invocation.statement()).thenCompose(planned -> {
            String written = invocation.written();
            if (written != null && !planned.shape().parameters().equals(invocation.types())) {
                // A column has changed its type since its literals were read, and its client has prepared nothing.
                return session.server
                        .statements()
                        .parse(job, written, List.of(), session.settings.zone())
                        .thenCompose(parsed -> planAndRun(
                                job,
                                new Invocation(
                                        parsed.getFirst(), List.of(), List.of(), null, Formats.TEXT, true, false)));
            }
            List<SqlType> types = invocation.prepared()
                    ? planned.shape().declarationFor(invocation.types()).orElse(null)
                    : null;
            if (types == null) {
                return run(job, invocation, planned);
            }
            // A column has changed its type, but parameters keep those that they were prepared with.
            return session.server
                    .statements()
                    .declare(job, invocation.statement(), types)
                    .thenCompose(declared -> names.plan(job, declared)
                            .thenCompose(again -> run(job, invocation.of(declared, types), again)));
        });
    }

    private CompletableFuture<Result> run(Job job, Invocation invocation, Planned planned) {
        checkShape(invocation, planned);
        if (!(planned.prepared().statement() instanceof Bound.Define define)) {
            return runInTurn(job, invocation, planned);
        }
        // What it has waited for may have changed what it reads.
        return session.transactions
                .current()
                .awaitTurnOf(job, define.changes())
                .thenCompose(
                        hasWaited -> hasWaited ? planAndRun(job, invocation) : runInTurn(job, invocation, planned));
    }

    private CompletableFuture<Result> runInTurn(Job job, Invocation invocation, Planned planned) {
        if (planned.prepared().statement() instanceof Bound.Define define && define.isPreliminary()) {
            return session.transactions.settle(job).thenCompose(_ -> {
                var _ = writes.define(invocation.statement().syntax(), define);
                return planAndRun(job, invocation);
            });
        }
        Bindings given = new Bindings(
                invocation.parameters(), session.transactions.current().nowMicros());
        if (planned.prepared().statement() instanceof Bound.Modify
                && planned.prepared().sessionCalls().isEmpty()
                && !planned.prepared().lookups().inlines()
                && session.cluster.names().isSettled(session.searchOf(planned))
                && session.cluster.minFrontiers().isUndoubted(session.settings)) {
            return run(job, invocation.statement(), new Execution(planned, given));
        }
        Supplier<CompletableFuture<Result>> run =
                () -> SessionCalls.answer(session, reads, job, invocation.statement(), planned, given)
                        .thenCompose(execution -> run(job, invocation.statement(), execution));
        return session.transactions
                .settle(job)
                .thenCompose(
                        _ -> session.cluster.minFrontiers().checkHistories(job, session.settings, planned::sourcesRead))
                .thenCompose(_ -> awaitNames(job, invocation, planned))
                .thenCompose(_ -> planned.prepared().lookups().inlines()
                                && !invocation.statement().isDefinition()
                        ? session.cluster
                                .births()
                                .placeFor(
                                        job,
                                        planned.prepared().lookups().premises(),
                                        session.caller.user().roleIn(planned.catalog()))
                        : Futures.done())
                .thenCompose(_ -> planned.prepared().statement() instanceof Bound.ModifyEach
                        ? session.transactions.withoutConflict(job, run)
                        : run.get());
    }

    /** DDL reads no rows, so it need not wait for a name that is passing, unless it finds nothing to do and may be a second try. */
    private CompletableFuture<Done> awaitNames(Job job, Invocation invocation, Planned planned) {
        if (planned.prepared().statement() instanceof Bound.Modify) {
            return session.cluster
                    .names()
                    .awaitNames(job, planned.prepared().lookups().premises(), session.searchOf(planned))
                    .thenCompose(_ -> InlinedNames.confirm(session, job, planned));
        }
        boolean changesNothing = planned.prepared().statement() instanceof Bound.Define define
                && define.changes().stream().allMatch(Premise.class::isInstance);
        if (invocation.statement().isDefinition() && !changesNothing) {
            return Futures.done();
        }
        List<Premise> premises = planned.prepared().lookups().premises();
        CompletableFuture<Done> passed = session.cluster.names().awaitNames(job, premises, session.searchOf(planned));
        return changesNothing ? passed.thenCompose(_ -> session.cluster.names().awaitNamesakes(job, premises)) : passed;
    }

    private static void checkShape(Invocation invocation, Planned planned) {
        if (!planned.shape().parameters().equals(invocation.types())
                || (invocation.promised() != null && !planned.shape().gives(invocation.promised()))) {
            throw Backend.STALE_PLAN.toException();
        }
    }

    private CompletableFuture<Result> run(Job job, CachedStatement text, Execution execution) {
        Planned planned = execution.planned();
        Bindings bindings = execution.bindings();
        if (text.isDefinition()) {
            Transaction transaction = session.transactions.current();
            transaction.droppedNames().note(text.syntax(), transaction.user().name());
        }
        return switch (planned.prepared().statement()) {
            case Bound.Modify modify ->
                beforeWriting(job, modify.writes().getFirst().table()).thenCompose(_ -> {
                    // The results of those are parameters too, but no constants.
                    if (planned.prepared().sessionCalls().isEmpty()) {
                        FailingConstants.check(modify.writes().getFirst(), bindings);
                    }
                    return writes.modify(job, modify, bindings);
                });
            case Bound.ModifyEach modify ->
                beforeWriting(job, modify.write().table())
                        .thenCompose(_ -> writes.modifyEach(job, modify, planned, bindings));
            case Bound.CopyIn copy -> beforeWriting(job, copy.table()).thenApply(_ -> writes.copyIn(job, copy));
            case Bound.Define define ->
                new ZoneNotice(session, job, text)
                        .giveFor(define)
                        .thenCompose(_ -> names.checkTables(job, define, planned.catalog()))
                        .thenCompose(checked -> new SourceChanges(session).declare(job, checked, planned.catalog()))
                        .thenCompose(checked -> session.transactions
                                .current()
                                .awaitTurnOf(job, checked.changes())
                                .thenApply(_ -> writes.define(text.syntax(), checked)));
            case Bound.ManageSource manage -> new SourceChanges(session).run(job, manage, planned.catalog());
            case Bound.ManageSink manage -> new SinkChanges(session).run(job, manage, planned.catalog());
            case Bound.Rows rows -> reads.rows(job, text, rows, execution).thenApply(result -> result);
            case Bound.Refresh(ViewDef view) -> reads.refresh(job, view, planned.catalog());
            case Bound.Explain explain -> reads.explain(job, explain, planned, bindings);
            case Bound.CopyOut copy -> reads.copyOut(job, copy, planned, bindings);
            case Bound.DeclareCursor cursor -> reads.declare(job, text, cursor, execution);
        };
    }

    private CompletableFuture<Done> beforeWriting(Job job, TableDef table) {
        return session.transactions.current().checkEarlierReads(job, table.source());
    }

    /** Sends up to {@code limit} rows, and then says whether the statement is complete or suspended. */
    CompletableFuture<Done> send(Job job, Result.Rows rows, Formats formats, long limit, boolean last) {
        // A binary array repeats its elements' OID.
        List<ColumnDef> told = EnumNamesakes.told(rows.columns(), session.cluster.catalog());
        RowEncoder encoder = RowEncoder.dataRows(ColumnDef.inZone(session.settings.zone(), told), formats);
        RowCursor cursor = rows.cursor();
        long[] sent = {0};
        return Futures.repeat(() -> cursor.read(
                                job,
                                limit - sent[0],
                                row -> encoder.encode(
                                        row,
                                        session.output.bufferFor(
                                                row, rows.columns().size())),
                                () -> session.output.room(job))
                        .thenApply(count -> {
                            sent[0] += count;
                            boolean more = cursor.endless() && limit == RowCursor.ALL;
                            if (more) {
                                session.output.flush();
                            }
                            return more;
                        }))
                .thenCompose(_ -> {
                    if (sent[0] < limit && !cursor.endless()) {
                        return complete(job, new Result.Tag(rows.tag().apply(sent[0])), last);
                    }
                    Backend.signal(session.output.buffer(), Backend.Signal.PORTAL_SUSPENDED);
                    return Futures.done();
                });
    }

    /** Reports a statement as complete. An implicit transaction's last statement is so only once it has committed. */
    CompletableFuture<Done> complete(Job job, Result result, boolean last) {
        if (!(result instanceof Result.Tag(String tag))) {
            return Futures.done();
        }
        return (last ? session.transactions.sync(job) : Futures.done()).thenApply(done -> {
            Backend.commandComplete(session.output.buffer(), tag);
            return done;
        });
    }
}
