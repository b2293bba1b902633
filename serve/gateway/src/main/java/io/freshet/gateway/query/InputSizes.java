package io.freshet.gateway.query;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.optimize.ScanSize;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.plan.UniqueKey;
import io.freshet.plan.read.KeyLists;
import io.freshet.plan.read.Wanted;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Guesses how many rows a query's inputs give. A wrong guess costs time, never an answer.
 *
 * @param tableRows by table id, for any of the tables
 */
record InputSizes(Map<Long, Long> tableRows) {
    static final InputSizes UNKNOWN = new InputSizes(Map.of());

    /** A primary gives so many in about the time that it takes to get a moment and reach a replica. */
    private static final long LONG_SCAN_ROWS = 100_000;

    private static final long UNKNOWN_ROWS = 100_000;
    private static final long ROWS_OF_A_LAZY_BATCH = 3000;

    /** One row in so many is guessed to pass an equality, and any other condition. */
    private static final int EQUALITY_SHARE = 100;

    private static final int OTHER_SHARE = 3;

    static CompletableFuture<InputSizes> of(Cluster cluster, Job job, List<Input.Table> tables) {
        return Futures.all(tables.stream()
                        .map(Input.Table::source)
                        .distinct()
                        .map(source -> cluster.rowCounts(job, source))
                        .toList())
                .thenApply(counts -> {
                    Map<Long, Long> all = new HashMap<>();
                    for (Input.Table table : tables) {
                        long id = table.scan().table().id();
                        counts.stream().filter(each -> each.containsKey(id)).forEach(each -> all.put(id, each.get(id)));
                    }
                    return new InputSizes(all);
                });
    }

    static long of(List<RowBatch> rows) {
        if (rows instanceof LazyRows) {
            return rows.size() * ROWS_OF_A_LAZY_BATCH;
        }
        long count = 0;
        for (RowBatch batch : rows) {
            count += batch.size();
        }
        return count;
    }

    /** If so, a primary may have an index for it. */
    static boolean hasEquality(Input.Table table) {
        return KeyLists.fixesAnyColumn(table.scan().where());
    }

    long rowsOf(Input.Table table) {
        return tableRows.getOrDefault(table.scan().table().id(), 0L);
    }

    ScanSize of(Input.Table table) {
        return ScanSize.filtered(
                rowsOf(table), table.scan().where(), UniqueKey.of(table.scan().table()));
    }

    boolean isLongScan(Input.Table table) {
        return rowsOf(table) > LONG_SCAN_ROWS && !hasEquality(table);
    }

    long guess(Input input) {
        return switch (input) {
            case Input.View view when view.wanted() instanceof Wanted.First first -> first.rows();
            case Input.View view -> UNKNOWN_ROWS / shareOf(view.filter());
            case Input.Table table -> {
                List<Integer> key = table.scan().table().primaryKey();
                List<List<Expr>> keys =
                        key.isEmpty() ? null : KeyLists.of(table.scan().where(), key);
                yield keys == null ? rowsOf(table) / shareOf(table.scan().where()) : keys.size();
            }
            case Input.Computed _ -> UNKNOWN_ROWS / EQUALITY_SHARE;
            case Input.Values values -> values.rows().size();
        };
    }

    private static int shareOf(Expr filter) {
        return filter.equals(Exprs.TRUE) ? 1 : KeyLists.fixesAnyColumn(filter) ? EQUALITY_SHARE : OTHER_SHARE;
    }
}
