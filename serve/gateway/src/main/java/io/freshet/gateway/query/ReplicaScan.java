package io.freshet.gateway.query;

import io.freshet.catalog.DeclaredTables;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.ReplicaRows;
import io.freshet.gateway.rows.Beginning;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Conditions;
import io.freshet.runtime.Timer;
import io.freshet.source.Narrowing;
import io.freshet.source.SourceReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A read of a table as it was at a position, which its source's replicas answer. */
record ReplicaScan(Input.Table input, Bindings bindings, long position) {
    /** Longer than a replica trails its primary when all is well. */
    private static final Duration PATIENCE = Duration.ofMillis(300);

    /** Whether a read of the table at a new moment would start soon. It asks a replica for no rows at the source's head. */
    static CompletableFuture<Boolean> isPrompt(Cluster cluster, Job job, TableDef table) {
        if (!cluster.controller().isConnected()) {
            return CompletableFuture.completedFuture(false);
        }
        return cluster.summary(job, table.source()).thenCompose(summary -> {
            if (summary.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            RowSource none = ReplicaRows.of(
                    cluster,
                    table,
                    new int[0],
                    new Narrowing(Exprs.FALSE, List.of(), false, false),
                    (stream, sink) -> stream.snapshot(summary.get().head(), sink),
                    rows -> rows,
                    new SqlError(SqlState.SNAPSHOT_TOO_OLD, "the head is gone"));
            Job probe = new Job(cluster.env());
            Timer limit = cluster.env()
                    .schedule(
                            PATIENCE,
                            () -> probe.cancel(new SqlError(SqlState.QUERY_CANCELED, "the replicas are behind")));
            return job.await(Beginning.of(probe, none, 0)
                    .handle((_, failure) -> {
                        limit.cancel();
                        return failure == null;
                    })
                    .copy());
        });
    }

    /** What a replica can leave out, if only rows that meet one more condition are of use. */
    Narrowing narrowing(Expr values) {
        return Narrowing.of(input.scan().table(), input.columns(), Conditions.narrowed(condition(), values));
    }

    /** The filter with this execution's values. What only a gateway can compute is never part of it. */
    Expr condition() {
        return Constants.fix(input.scan().where(), bindings);
    }

    /** The rows that pass the filter, less any that the narrowing leaves out. {@code ifGone} is for a position that is no longer kept. */
    RowSource open(Cluster cluster, Narrowing narrowing, SqlState ifGone) {
        return filtered(cluster, narrowing, ifGone, (stream, sink) -> stream.snapshot(position, sink));
    }

    /** The rows that pass the filter among those that came or went after the position, up to a later one. */
    RowSource touched(Cluster cluster, long upto) {
        return filtered(
                cluster, null, SqlState.SNAPSHOT_TOO_OLD, (stream, sink) -> stream.changes(position, upto, sink));
    }

    private RowSource filtered(
            Cluster cluster,
            @Nullable Narrowing narrowing,
            SqlState ifGone,
            BiConsumer<SourceReader.RowStream, SourceReader.Sink<SourceReader.TableRows>> read) {
        TableDef table = input.scan().table();
        return ReplicaRows.of(
                cluster,
                table,
                input.columns(),
                narrowing,
                read,
                this::passing,
                new SqlError(ifGone, "source \"" + table.source() + "\" no longer keeps this transaction's moment"));
    }

    private RowBatch passing(RowBatch narrow) {
        RowBatch rows = widen(narrow);
        RowBatch passed =
                input.scan().where().equals(Exprs.TRUE) ? rows : Rows.filter(rows, width(), input.filter(), bindings);
        DeclaredTables.guardOf(input.scan().table()).ifPresent(place -> {
            for (RowBatch.Cursor entry = passed.cursor(); entry.next(); ) {
                Rows.check(entry.data(), RowFormat.skip(entry.data(), entry.offset(), place));
            }
        });
        return passed;
    }

    /** The rows that {@link TableRead#digesting} would have digested at the position. */
    RowSource outputs(Cluster cluster) {
        List<Evaluator> outputs =
                input.scan().outputs().stream().map(Evaluator::compile).toList();
        return Rows.project(
                open(cluster, narrowing(Exprs.TRUE), SqlState.SNAPSHOT_TOO_OLD), width(), outputs, bindings, false);
    }

    private int width() {
        return input.scan().table().columns().size();
    }

    /** Puts the columns that were read back in their places, with NULLs between them. */
    private RowBatch widen(RowBatch rows) {
        int[] columns = input.columns();
        int width = width();
        RowBatch.Builder result = RowBatch.builder();
        RowReader narrow = new RowReader();
        RowBuilder wide = new RowBuilder();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            narrow.wrap(entry);
            wide.clear();
            for (int column = 0, next = 0; column < width; column++) {
                if (next < columns.length && columns[next] == column) {
                    wide.addEncoded(narrow.data(), narrow.start(next), narrow.end(next) - narrow.start(next));
                    next++;
                } else {
                    wide.addNull();
                }
            }
            result.add(Math.abs(entry.diff()), wide);
        }
        return result.build();
    }
}
