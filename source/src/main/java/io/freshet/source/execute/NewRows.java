package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The run of an INSERT or a COPY. */
final class NewRows implements Execution {
    private static final int ROWS_PER_PREFETCH = 32;

    private final TableShape shape;
    private final Supplier<@Nullable Slice> next;
    private final Consumer<Slice> store;

    private NewRows(TableShape shape, Supplier<@Nullable Slice> next, Consumer<Slice> store) {
        this.shape = shape;
        this.next = next;
        this.store = store;
    }

    /** Passes each row of a VALUES list to {@code store}. */
    static NewRows ofValues(Inputs inputs, List<Scalar[]> rows, Consumer<Slice> store) {
        Iterator<Scalar[]> remaining = rows.iterator();
        RowBuilder row = new RowBuilder();
        return new NewRows(
                inputs.work().shape(),
                () -> remaining.hasNext() ? build(remaining.next(), inputs.bindings(), row.clear()) : null,
                store);
    }

    /** Inserts the rows that came with the step. */
    static NewRows ofLoad(Inputs inputs) {
        RowBatch.Cursor rows = inputs.rows().cursor();
        RowBatch.Cursor ahead = inputs.rows().cursor();
        long[] places = new long[ROWS_PER_PREFETCH];
        int[] taken = {0};
        return new NewRows(
                inputs.work().shape(),
                () -> {
                    if (taken[0]++ % places.length == 0) {
                        prefetch(inputs.work(), ahead, places);
                    }
                    return rows.next() ? Slice.of(rows) : null;
                },
                insertInto(inputs));
    }

    /** Each key of a big load misses the cache, and many misses at once take little longer than one. */
    private static void prefetch(TableWork work, RowBatch.Cursor ahead, long[] places) {
        int count = 0;
        while (count < places.length && ahead.next()) {
            places[count++] = work.shape().keyOf(Slice.of(ahead)).place();
        }
        work.overlay().prefetch(places, count);
        work.table().prefetch(places, count);
    }

    /** Stores rows as a plain INSERT does. */
    static Consumer<Slice> insertInto(Inputs inputs) {
        return row -> {
            inputs.work().insert(row);
            inputs.output().add(row);
        };
    }

    @Override
    public boolean advance(Turn turn) {
        while (!turn.isSpent()) {
            Slice row = next.get();
            if (row == null) {
                return true;
            }
            store.accept(shape.check(row));
            turn.spend(1, row.length());
        }
        return false;
    }

    private static Slice build(Scalar[] values, Bindings bindings, RowBuilder row) {
        for (Scalar value : values) {
            value.value(bindings).addTo(row);
        }
        return Slice.of(row);
    }
}
