package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.dataflow.Dataflow;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.copy.CopyLoader;
import io.freshet.gateway.copy.CopyOptions;
import io.freshet.gateway.copy.CopyOptionsParser;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.query.FoundRows;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.transaction.SourceWork;
import io.freshet.gateway.transaction.Transaction;
import io.freshet.gateway.wire.Backend;
import io.freshet.gateway.wire.Formats;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Statements that change rows or the catalog. */
final class Writes {
    private static final Result QUEUED = new Result.Queued();

    private final Session session;
    private final Reads reads;

    Writes(Session session, Reads reads) {
        this.session = session;
        this.reads = reads;
    }

    CompletableFuture<Result> modify(Job job, Bound.Modify modify, Bindings bindings) {
        session.habit.noteWrite();
        session.rerun.noteWrite();
        Write first = modify.writes().getFirst();
        Transaction transaction = session.transactions.current();
        SourceWork source = transaction.write(first.table(), command(first));
        byte[] parameters = Constants.encode(bindings);
        List<Operation> operations = new ArrayList<>(modify.writes().size());
        for (Write write : modify.writes()) {
            transaction.write(write.table(), command(write));
            if (write instanceof Write.Truncate(TableDef table, Boolean restarts) && restarts != null) {
                requireOwner(transaction, table);
            }
            operations.add(new Operation.Change(write, parameters, bindings.nowMicros()));
        }
        if (modify.returned().isEmpty()) {
            source.queue()
                    .add(
                            operations,
                            effects -> Backend.commandComplete(session.output.buffer(), tag(first, count(effects))));
            return CompletableFuture.completedFuture(QUEUED);
        }
        // The rows must be at hand before they are sent, so this write can't wait for those that follow it.
        List<Effect> effects = new ArrayList<>();
        source.queue().add(operations, effects::addAll);
        CompletableFuture<?> sent =
                transaction.isSingleStatement() ? session.transactions.commit(job) : session.transactions.settle(job);
        return sent.thenApply(_ -> {
            job.memory().add(Rows.byteSize(returned(effects)));
            return result(modify, first, count(effects), returned(effects));
        });
    }

    /** As in PostgreSQL, the privilege to truncate a table doesn't reach its sequence. */
    private static void requireOwner(Transaction transaction, TableDef table) {
        Catalog catalog = transaction.catalog();
        if (!catalog.rights().owns(transaction.user().roleIn(catalog), table.id())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "must be owner of table " + table.name() + " to restart its serial numbers");
        }
    }

    /** As in PostgreSQL, the tag of a write that returns rows counts those that one Execute has sent. */
    private static Result result(Bound.Modification statement, Write write, long count, List<RowBatch> returned) {
        return statement.returned().isEmpty()
                ? new Result.Tag(tag(write, count))
                : new Result.Rows(
                        statement.returned(),
                        Formats.TEXT,
                        new RowCursor(RowSource.of(returned)),
                        sent -> tag(write, sent));
    }

    private static List<RowBatch> returned(List<Effect> effects) {
        return effects.stream().flatMap(effect -> effect.rows().stream()).toList();
    }

    CompletableFuture<Result> modifyEach(Job job, Bound.ModifyEach modify, Planned planned, Bindings bindings) {
        session.rerun.noteWrite();
        Write write = modify.write();
        SourceWork source = session.transactions.current().write(write.table(), command(write));
        return reads.select(job, planned, bindings).thenCompose(rows -> {
            EachRow each = new EachRow(
                    job,
                    source,
                    write,
                    FoundRows.take(job, planned.query()),
                    modify.rows().columns().size(),
                    bindings.nowMicros());
            return each.writeAll(new RowCursor(rows))
                    .thenApply(_ -> result(modify, write, each.changed(), each.returned()));
        });
    }

    /** The first columns of a row, still encoded. */
    static byte[] first(int columns, RowReader row) {
        return Arrays.copyOfRange(row.data(), row.start(0), row.start(columns));
    }

    Result copyIn(Job job, Bound.CopyIn copy) {
        Transaction transaction = session.transactions.current();
        SourceWork source = transaction.write(copy.table(), "COPY FROM");
        List<String> names = copy.columns().stream()
                .map(column -> copy.table().columns().get(column).name())
                .toList();
        CopyOptions options = CopyOptionsParser.forInput(copy.options(), names);
        CopyLoader loader =
                new CopyLoader(copy.table(), copy.columns(), options, transaction.nowMicros(), session.settings.zone());
        return new Result.Transfer(() -> {
            Backend.copyInResponse(
                    session.output.buffer(), names.size(), options.format() == CopyOptions.Format.BINARY);
            session.output.flush();
            return new CopyInput(session, job, source, copy.table(), loader)
                    .run()
                    .thenApply(_ -> QUEUED);
        });
    }

    Result define(Statement syntax, Bound.Define define) {
        Transaction transaction = session.transactions.current();
        transaction.checkWritable(define.tag());
        session.rerun.noteWrite();
        for (CatalogChange change : define.changes()) {
            if (change instanceof CatalogChange.CreateView create) {
                // A view that workers couldn't compile would never fill, so it is refused now.
                Dataflow.check(create.view());
            } else if (change instanceof CatalogChange.ReplaceView replace) {
                Dataflow.check(replace.view());
            } else if (change instanceof CatalogChange.SetProperty(Property.Setting setting)) {
                session.settings.check(setting.name(), setting.value());
            }
        }
        transaction.define(define.guarded()).forEach(session::notice);
        transaction.enforcement().note(syntax, define, transaction.lastCatalog());
        define.notices().forEach(session::notice);
        return new Result.Tag(define.tag());
    }

    private static long count(List<Effect> effects) {
        long count = 0;
        for (Effect effect : effects) {
            count += effect.count();
        }
        return count;
    }

    static String command(Write write) {
        return switch (write) {
            case Write.Returning returning -> command(returning.write());
            case Write.Insert _, Write.Upsert _ -> "INSERT";
            case Write.Update _ -> "UPDATE";
            case Write.Delete _ -> "DELETE";
            case Write.Truncate _ -> "TRUNCATE TABLE";
        };
    }

    static String tag(Write write, long count) {
        String command = command(write);
        return switch (command) {
            case "INSERT" -> "INSERT 0 " + count;
            case "TRUNCATE TABLE" -> command;
            default -> command + " " + count;
        };
    }
}
