package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The run of an INSERT or a COPY. */
final class NewRows implements Execution {
    private static final int ROWS_PER_PREFETCH = 32;

    private final Preparation check;
    private final Output output;
    private final Supplier<@Nullable Slice> next;
    private final Consumer<Slice> store;

    /** The next row, while the search for its serial number takes turns. */
    private @Nullable Slice unprepared;

    /** The row that is being stored, which a detour may interrupt. */
    private @Nullable Slice inHand;

    private interface Preparation {
        /** The row as it is to be stored, or null if that needs another turn. */
        @Nullable
        Slice apply(Slice row, Turn turn);
    }

    private NewRows(Inputs inputs, Supplier<@Nullable Slice> next, Preparation check, Consumer<Slice> store) {
        this.check = check;
        this.output = inputs.output();
        this.next = next;
        this.store = store;
    }

    /** Passes each row of a VALUES list to {@code store}. */
    static NewRows ofValues(Inputs inputs, List<Scalar[]> rows, Consumer<Slice> store) {
        int[] built = {0};
        RowBuilder row = new RowBuilder();
        return new NewRows(
                inputs,
                () -> {
                    if (built[0] == rows.size()) {
                        return null;
                    }
                    Slice next =
                            inputs.detour().evaluate(() -> build(rows.get(built[0]), inputs.bindings(), row.clear()));
                    built[0]++;
                    return next;
                },
                checkOf(inputs.work(), false),
                store);
    }

    /** Inserts the rows that came with the step. */
    static NewRows ofLoad(Inputs inputs, boolean restored) {
        RowBatch.Cursor rows = inputs.rows().cursor();
        RowBatch.Cursor ahead = inputs.rows().cursor();
        long[] places = new long[ROWS_PER_PREFETCH];
        int[] taken = {0};
        return new NewRows(
                inputs,
                () -> {
                    if (taken[0]++ % places.length == 0) {
                        prefetch(inputs.work(), ahead, places);
                    }
                    return rows.next() ? Slice.of(rows) : null;
                },
                checkOf(inputs.work(), restored),
                insertInto(inputs));
    }

    private static Preparation checkOf(TableWork work, boolean restored) {
        TableShape shape = work.shape();
        if (restored) {
            return (row, _) -> shape.hasSerialKey() ? work.numbering().pass(row) : row;
        }
        return (row, turn) -> {
            Slice whole = shape.hasSerialKey() ? work.numbering().number(row, turn) : row;
            return whole == null ? null : shape.check(whole);
        };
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
            output.catchUp();
            if (inHand == null) {
                Slice row = unprepared == null ? next.get() : unprepared;
                if (row == null) {
                    return true;
                }
                inHand = check.apply(row, turn);
                unprepared = inHand == null ? row : null;
                if (inHand == null) {
                    return false;
                }
            }
            store.accept(inHand);
            turn.spend(1, inHand.length());
            inHand = null;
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
