package io.freshet.gateway.query;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.plan.Catalog;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The reads at primaries that a transaction's earlier tries could not show to have held at their moments. Insisting keeps
 * rows still only from their first read on, so a try that insists makes these reads before it takes its moment.
 */
public final class ContestedReads {
    private static final long MAX_BYTES = 1 << 20;
    private static final int MOST_OF_A_TABLE = 4;

    private final Set<TableRead> reads = new LinkedHashSet<>();
    private final Set<TableDef> wholeTables = new HashSet<>();
    private long bytes;

    /** Each try finds only its first busy row, so after a few the whole table stands for them. */
    void add(TableRead read) {
        TableDef table = read.table();
        if (wholeTables.contains(table) || reads.contains(read)) {
            return;
        }
        if (bytes + read.byteSize() <= MAX_BYTES
                && reads.stream().filter(other -> other.table().equals(table)).count() < MOST_OF_A_TABLE) {
            reads.add(read);
            bytes += read.byteSize();
        } else {
            wholeTables.add(table);
            reads.add(TableRead.ofAllRows(table, new BitSet()));
        }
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
