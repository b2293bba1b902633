package io.freshet.gateway.query;

import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.SpillingSort;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.Beginning;
import io.freshet.gateway.rows.DrawnRows;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.rows.Sorter;
import io.freshet.plan.SortKey;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A query's ORDER BY. It keeps only the rows that may be among those wanted, and spills if those are too many. */
final class Sorting {
    /** Sorting this much takes about as long as handing it to another thread. */
    private static final long LIGHT_BYTES = 64 << 10;

    /** Rows that are not wanted are dropped whenever there are this many bytes, and several times as many rows as are wanted. */
    private static final long TRIMMED_BYTES = 1 << 20;

    private static final int TRIMMED_MULTIPLE = 8;

    private final Env env;
    private final List<SqlType> types;
    private final List<SortKey> order;
    private final long wanted;
    private final QueryMemory memory;
    private List<RowBatch> kept = new ArrayList<>();
    private long keptRows;
    private long keptBytes;
    private volatile @Nullable SpillingSort spilled;

    private Sorting(Env env, Job job, List<SqlType> types, List<SortKey> order, long wanted) {
        this.env = env;
        this.types = types;
        this.order = order;
        this.wanted = wanted;
        this.memory = new QueryMemory(env, job);
    }

    /** The rows in order. Those after the first {@code wanted} may be left out. It closes the input. */
    static CompletableFuture<RowSource> run(
            Env env, Job job, RowSource input, List<SqlType> types, List<SortKey> order, long wanted) {
        return Beginning.of(job, input, LIGHT_BYTES).thenCompose(start -> {
            if (start.isAll()) {
                job.memory().add(Batches.byteSize(start.batches()));
                return job.evaluate(() -> RowSource.of(Sorter.sort(start.batches(), types, order, wanted)));
            }
            Sorting sorting = new Sorting(env, job, types, order, wanted);
            return Rows.drain(job, start.whole(), sorting::add, () -> {})
                    .thenCompose(_ -> job.offload(sorting::finish))
                    .whenComplete((_, failure) -> {
                        start.whole().close();
                        if (failure != null) {
                            sorting.close();
                        }
                    });
        });
    }

    private void add(RowBatch rows) {
        keep(rows);
        if (spilled == null && keptBytes > TRIMMED_BYTES && keptRows / TRIMMED_MULTIPLE > wanted) {
            Sorter.sort(takeKept(), types, order, wanted).forEach(this::keep);
        }
        long needed = Sorter.memoryFor(keptRows, keptBytes, order);
        if (spilled == null && needed <= Rows.MAX_QUERY_BYTES / 2) {
            memory.hold(needed);
            return;
        }
        SpillingSort sort = spilled == null ? new SpillingSort(types, order, memory.spilling()) : spilled;
        spilled = sort;
        for (List<RowBatch> batches = takeKept(); !batches.isEmpty(); ) {
            Sorter.checkKeys(batches.getLast(), order);
            sort.add(batches.removeLast());
        }
    }

    private void keep(RowBatch rows) {
        kept.add(rows);
        keptRows += rows.size();
        keptBytes += rows.byteSize();
    }

    private List<RowBatch> takeKept() {
        List<RowBatch> all = kept;
        kept = new ArrayList<>();
        keptRows = 0;
        keptBytes = 0;
        return all;
    }

    private RowSource finish() {
        SpillingSort sort = spilled;
        if (sort != null) {
            return new DrawnRows(env, () -> sort.take(2 * Batches.PIECE_BYTES), sort::close);
        }
        List<RowBatch> sorted = Sorter.sort(takeKept(), types, order, wanted);
        memory.hold(Batches.byteSize(sorted));
        return RowSource.of(sorted);
    }

    private void close() {
        SpillingSort sort = spilled;
        if (sort != null) {
            sort.close();
        }
    }
}
