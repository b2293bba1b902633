package io.freshet.source.execute;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import io.freshet.source.TransactionResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts the rows that a statement affects or reads, and computes what it returns for each. */
final class Output {
    private static final int BATCH_BYTES = 64 << 10;

    private final ExecutionContext context;
    private final @Nullable RowExpressions returned;
    private final Bindings bindings;
    private final RowBatch.Builder pending = RowBatch.builder();
    private List<RowBatch> batches = List.of();
    private long count;
    private long bytes;

    Output(ExecutionContext context, @Nullable RowExpressions returned, Bindings bindings) {
        this.context = context;
        this.returned = returned;
        this.bindings = bindings;
    }

    long count() {
        return count;
    }

    /** Counts rows of a statement that returns nothing. */
    void addCount(long rows) {
        count += rows;
    }

    void add(Slice row) {
        count++;
        if (returned != null) {
            pending.add(1, row.data(), row.offset(), row.length());
            if (pending.byteSize() >= BATCH_BYTES) {
                project(returned);
            }
        }
    }

    TransactionResult.Effect finish() {
        if (returned != null && !pending.isEmpty()) {
            project(returned);
        }
        return new TransactionResult.Effect(count, batches);
    }

    private void project(RowExpressions expressions) {
        RowBatch rows = pending.build();
        Vector[] columns = expressions.evaluate(rows, bindings);
        RowBuilder projected = new RowBuilder();
        for (int row = 0; row < rows.size(); row++) {
            projected.clear();
            for (Vector column : columns) {
                if (column.isError(row)) {
                    throw column.error(row).toException();
                }
                projected.add(column, row);
            }
            pending.add(1, projected);
        }
        bytes += pending.byteSize();
        context.checkReturned(bytes);
        Allowance.renew();
        if (batches.isEmpty()) {
            batches = new ArrayList<>();
        }
        batches.add(pending.build());
    }
}
