package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The reads at primaries that a transaction's earlier tries could not show to have held at their moments. Locking keeps
 * rows still only from their first read on, so a try that locks makes these reads before it takes its moment.
 */
public final class ContestedReads {
    private static final long MAX_BYTES = 1 << 20;
    private static final int MOST_READS = 4;

    private final Set<TableRead> reads = new LinkedHashSet<>();
    private final Set<TableDef> wholeTables = new LinkedHashSet<>();
    private long bytes;

    /** Each try finds only its first busy row, so after a few the whole table stands for them. */
    void add(TableRead read) {
        TableDef table = read.table();
        if (wholeTables.contains(table) || reads.contains(read)) {
            return;
        }
        if (bytes + read.byteSize() <= MAX_BYTES && reads.size() < MOST_READS) {
            reads.add(read);
            bytes += read.byteSize();
        } else {
            wholeTables.add(table);
        }
    }

    void addWhole(TableDef table) {
        wholeTables.add(table);
    }

    public void clear() {
        reads.clear();
        wholeTables.clear();
        bytes = 0;
    }

    /**
     * Has the primaries watch the rows, but for tables that DDL has changed since. No client sees the answers.
     *
     * @param primary runs operations at a source, as part of the transaction
     */
    public CompletableFuture<Done> watch(
            Catalog catalog, BiFunction<String, List<Operation>, CompletableFuture<?>> primary) {

        Map<String, List<Operation>> bySource = new TreeMap<>();
        for (TableRead read : reads) {
            if (catalog.table(read.table().id()).filter(read.table()::equals).isPresent()) {
                bySource.computeIfAbsent(read.input().source(), _ -> new ArrayList<>())
                        .add(read.watching());
            }
        }
        for (TableDef table : wholeTables.isEmpty() ? List.<TableDef>of() : catalog.tables()) {
            if (wholeTables.contains(table)) {
                // A scan is watched from its start, however few rows it goes on to read.
                Operation.Scan none = new Operation.Scan(table, Exprs.TRUE, List.of(), 0);
                bySource.computeIfAbsent(table.source(), _ -> new ArrayList<>())
                        .add(new Operation.Read(none, new byte[0], 0, true));
            }
        }
        CompletableFuture<Done> all = Futures.done();
        for (Map.Entry<String, List<Operation>> each : bySource.entrySet()) {
            all = all.thenCompose(
                    done -> primary.apply(each.getKey(), each.getValue()).thenApply(_ -> done));
        }
        return all.exceptionallyCompose(failure -> CompletableFuture.failedFuture(explain(failure)));
    }

    /** A condition may fail on a row that this try would never have given it, so that error is not the client's. */
    private Throwable explain(Throwable failure) {
        if (!Futures.isDataError(failure)) {
            return failure;
        }
        clear();
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access: rows have changed since an earlier try of this transaction");
    }
}
