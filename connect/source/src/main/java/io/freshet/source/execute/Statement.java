package io.freshet.source.execute;

import io.freshet.core.SqlError;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.TableDef;
import io.freshet.plan.TableNotes;
import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.EarlyRead;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An operation compiled once, to be run many times on one loop. */
public final class Statement {
    private final WriterProtocol.Template template;
    private final TableShape shape;
    private @Nullable Compiled compiled;
    private @Nullable UsedColumns used;

    /** @param keys the primary keys that it will look up, if those are known before it runs */
    private record Compiled(
            Function<Execution.Inputs, Execution> start,
            @Nullable RowExpressions returned,
            @Nullable Equalities keys) {
        Compiled(Function<Execution.Inputs, Execution> start, @Nullable RowExpressions returned) {
            this(start, returned, null);
        }
    }

    /** Its expressions are compiled when it first runs, where a failure has a transaction to be reported to. */
    public Statement(WriterProtocol.Template template) {
        this.template = template;
        this.shape = new TableShape(template.table());
    }

    public long tableId() {
        return shape.definition().id();
    }

    public boolean isRead() {
        return template instanceof WriterProtocol.ScanTemplate;
    }

    public boolean returnsRows() {
        return (isRead() && !isDigested())
                || (template instanceof WriterProtocol.WriteTemplate(Write write) && write instanceof Write.Returning);
    }

    /** Whether it drops a table that the catalog never had. */
    public boolean isDiscard() {
        return isDrop() && template.table().isTentative();
    }

    public boolean isDrop() {
        return template instanceof WriterProtocol.DropTemplate;
    }

    /** The table's definition, if the statement says that the catalog has it. */
    public @Nullable TableDef announced() {
        return isFence() || template instanceof WriterProtocol.AlterTemplate ? template.table() : null;
    }

    /** The joint transaction that it fences its table for, 0 if it does so for other DDL, and null if it is no fence. */
    public @Nullable Long fencesFor() {
        return template instanceof WriterProtocol.FenceTemplate fence
                ? Objects.requireNonNullElse(fence.joint(), 0L)
                : null;
    }

    /** Adds what a run of this step would read from its table's files, as far as that can be told cheaply. A first run tells nothing. */
    public void addEarlyReads(Database database, WriterProtocol.Step step, List<EarlyRead> reads) {
        Equalities keys = compiled == null ? null : compiled.keys();
        Table table = keys == null ? null : database.find(tableId());
        if (keys == null || table == null || !table.hasSpilled()) {
            return;
        }
        for (Slice key : keysOf(keys, step)) {
            EarlyRead read = table.earlyRead(key);
            if (read != null) {
                reads.add(read);
            }
        }
    }

    private static List<Slice> keysOf(Equalities keys, WriterProtocol.Step step) {
        try {
            Bindings bindings = new Bindings(Datum.fromRow(step.parameters()), step.nowMicros());
            return new Effort()
                    .ifLight(() -> Allowance.within(() -> keys.keys(keys.values(bindings))))
                    .orElse(List.of());
        } catch (RuntimeException | StackOverflowError _) {
            // The run will meet the same, and has a transaction to report it to.
            return List.of();
        }
    }

    boolean isFence() {
        return template instanceof WriterProtocol.FenceTemplate;
    }

    UsedColumns used() {
        if (used == null) {
            used = UsedColumns.of(template);
        }
        return used;
    }

    boolean isLoad() {
        return template instanceof WriterProtocol.LoadTemplate;
    }

    boolean isRestore() {
        return template instanceof WriterProtocol.LoadTemplate load && load.restored();
    }

    TableShape shape() {
        return shape;
    }

    /** Whether its effect is only a digest. */
    boolean isDigested() {
        return template instanceof WriterProtocol.ScanTemplate scan && scan.digested();
    }

    /** What a run's results are gathered in. */
    Output newOutput(LongConsumer onKept, boolean digested, Bindings bindings, Detour detour) {
        return new Output(onKept, compiled().returned(), digested, bindings, detour);
    }

    Execution start(Execution.Inputs inputs) {
        SqlError refusal = inputs.work().admit(this);
        if (refusal != null) {
            throw refusal.toException();
        }
        return compiled().start().apply(inputs);
    }

    private Compiled compiled() {
        if (compiled == null) {
            compiled = switch (template) {
                case WriterProtocol.WriteTemplate write -> compile(write.write(), null);
                case WriterProtocol.ScanTemplate scan -> compile(scan.scan());
                case WriterProtocol.UnchangedTemplate unchanged ->
                    new Compiled(inputs -> requireUnchanged(inputs, unchanged.since()), null);
                case WriterProtocol.LoadTemplate load ->
                    new Compiled(inputs -> NewRows.ofLoad(inputs, load.restored()), null);
                case WriterProtocol.DropTemplate _ -> new Compiled(Statement::truncate, null);
                case WriterProtocol.AlterTemplate alter -> new Compiled(inputs -> alter(inputs, alter), null);
                case WriterProtocol.FenceTemplate fence -> new Compiled(inputs -> fence(inputs, fence), null);
            };
        }
        return compiled;
    }

    private static Compiled compile(Operation.Scan scan) {
        RowFinder finder = new RowFinder(scan.table(), scan.where());
        return new Compiled(
                inputs -> new MatchingRows.Select(inputs, finder, scan.limit()),
                new RowExpressions(scan.outputs()),
                finder.keys());
    }

    private Compiled compile(Write write, @Nullable RowExpressions returned) {
        return switch (write) {
            case Write.Insert insert -> {
                List<Scalar[]> rows = compileValues(insert.rows());
                yield new Compiled(
                        inputs -> NewRows.ofValues(inputs, rows, NewRows.insertInto(inputs)),
                        returned,
                        Equalities.ofRows(insert.rows(), shape.definition()));
            }
            case Write.Upsert upsert -> {
                List<Scalar[]> rows = compileValues(upsert.insert().rows());
                Upserts upserts = new Upserts(shape, upsert);
                yield new Compiled(
                        inputs -> NewRows.ofValues(inputs, rows, upserts.storeInto(inputs)),
                        returned,
                        Equalities.ofRows(upsert.insert().rows(), shape.definition()));
            }
            case Write.Returning returning -> compile(returning.write(), new RowExpressions(returning.outputs()));
            case Write.Update update -> {
                RowFinder finder = new RowFinder(update.table(), update.where());
                Assignments assignments = new Assignments(shape, update.assignments(), 0);
                yield new Compiled(
                        inputs -> new MatchingRows.Update(inputs, finder, assignments), returned, finder.keys());
            }
            case Write.Delete delete
            when returned == null && delete.where().equals(Exprs.TRUE) -> new Compiled(Statement::deleteAll, null);
            case Write.Delete delete -> {
                RowFinder finder = new RowFinder(delete.table(), delete.where());
                yield new Compiled(inputs -> new MatchingRows.Delete(inputs, finder), returned, finder.keys());
            }
            case Write.Truncate truncate ->
                new Compiled(truncate.restarts() == null ? Statement::truncate : Statement::restart, null);
        };
    }

    private static List<Scalar[]> compileValues(List<List<Expr>> rows) {
        return rows.stream()
                .map(row -> row.stream().map(Scalar::compile).toArray(Scalar[]::new))
                .toList();
    }

    private static Execution requireUnchanged(Execution.Inputs inputs, long since) {
        if (inputs.work().noteWhole() > since) {
            throw Job.CONFLICT.toException();
        }
        return _ -> true;
    }

    private static Execution deleteAll(Execution.Inputs inputs) {
        inputs.output().addCount(inputs.work().empty());
        return _ -> true;
    }

    private static Execution alter(Execution.Inputs inputs, WriterProtocol.AlterTemplate alter) {
        long joint =
                Objects.requireNonNullElse(alter.joint(), alter.table().notes().joint());
        inputs.output()
                .addCount(inputs.work().context().recentWrites().landings().positionOf(joint));
        return _ -> true;
    }

    private static Execution fence(Execution.Inputs inputs, WriterProtocol.FenceTemplate fence) {
        SqlError unlessEmpty = fence.unlessEmpty();
        if (unlessEmpty != null && !inputs.work().isEmpty()) {
            throw unlessEmpty.toException();
        }
        TableDef table = fence.table();
        TableDef latest = inputs.work().context().definitions().apply(table.id());
        if (fence.joint() != null && latest != null) {
            // Its rows have been checked against whatever DDL came first. A fence that is up is its own, from an
            // earlier copy.
            table = table.atGeneration(Math.max(table.generation(), latest.generation() - (latest.isFenced() ? 1 : 0)));
            inputs.output().addCount((long) table.generation() - fence.table().generation());
        }
        inputs.work()
                .setFence(table.with(
                        TableNotes.NONE.withJoint(Objects.requireNonNullElse(fence.joint(), 0L), Datum.NULL)));
        return _ -> true;
    }

    private static Execution restart(Execution.Inputs inputs) {
        inputs.work().empty();
        inputs.work().restartNumbers();
        return _ -> true;
    }

    private static Execution truncate(Execution.Inputs inputs) {
        inputs.work().empty();
        return _ -> true;
    }
}
