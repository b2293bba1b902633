package io.freshet.source.execute;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the rows that a statement affects or reads, and computes what it returns for each. */
final class Output {
    private static final int BATCH_BYTES = 64 << 10;

    private final LongConsumer onKept;
    private final @Nullable RowExpressions returned;
    private final boolean digested;
    private final Bindings bindings;
    private final Detour detour;
    private final Deque<RowBatch> unprojected = new ArrayDeque<>(0);
    private final RowBatch.Builder pending = RowBatch.builder();
    private List<RowBatch> batches = List.of();
    private long count;
    private long sumOfHashes;

    /** If it is {@code digested}, it keeps only a hash of what is returned. Otherwise {@code onKept} hears of its bytes. */
    Output(LongConsumer onKept, @Nullable RowExpressions returned, boolean digested, Bindings bindings, Detour detour) {
        this.digested = digested;
        this.detour = detour;
        this.onKept = onKept;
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
                unprojected.add(pending.build());
            }
        }
    }

    /** Computes what is returned for the batches that have filled up. That may take a detour, so it is not part of adding. */
    void catchUp() {
        while (returned != null && !unprojected.isEmpty()) {
            RowBatch rows = unprojected.getFirst();
            RowBatch projected = detour.evaluate(() -> project(returned, rows));
            unprojected.removeFirst();
            Allowance.renew();
            if (digested) {
                sumOfHashes += WriterProtocol.sumOfHashes(projected);
            } else {
                keep(projected);
            }
        }
    }

    private void keep(RowBatch projected) {
        onKept.accept(projected.byteSize());
        if (batches.isEmpty()) {
            batches = new ArrayList<>();
        }
        batches.add(projected);
    }

    TransactionResult.Effect finish() {
        if (!pending.isEmpty()) {
            unprojected.add(pending.build());
        }
        catchUp();
        return new TransactionResult.Effect(digested ? WriterProtocol.digest(sumOfHashes, count) : count, batches);
    }

    private RowBatch project(RowExpressions expressions, RowBatch rows) {
        Vector[] columns = expressions.evaluate(rows, bindings);
        RowBatch.Builder result = RowBatch.builder();
        RowBuilder projected = new RowBuilder();
        for (int row = 0; row < rows.size(); row++) {
            projected.clear();
            for (Vector column : columns) {
                if (column.isError(row)) {
                    throw column.error(row).toException();
                }
                projected.add(column, row);
            }
            result.add(1, projected);
        }
        return result.build();
    }
}
