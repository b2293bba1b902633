package io.freshet.source.replica;

import java.util.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntFunction;
import java.util.Optional;
import io.freshet.source.log.Projector;
import io.freshet.core.row.RowBuilder;
import io.freshet.source.Selection;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.TableView;
/** Reads one table's wanted rows from its {@link ColumnCopy}. Columns are decoded only for the rows that have passed the tests so far. */
final class ColumnScan {
    private final ColumnCopy copy;
    private final TableView above;
    private final NarrowedRead narrowed;
    private final Projector output;
    private final int table;
    private final Selection.TableColumns wanted;
    private final RowBuilder row = new RowBuilder();

    private record Passed(IntArrayList rows, Stripe.Values keys, Stripe.Values[] columns) {}

    /**
     * @param above what lies over the copied rows, and hides those of the same keys
     * @param table its place in the output's selection
     */
    ColumnScan(ColumnCopy copy, TableView above, NarrowedRead narrowed, Projector output, int table) {
        this.copy = copy;
        this.above = above;
        this.narrowed = narrowed;
        this.output = output;
        this.table = table;
        this.wanted = output.selection().tables().get(table);
    }

    /** Gives the rows from one place to the end of its stripe, but not beyond {@code to}, and returns where it stopped. */
    long scanStripe(long from, long to) {
        copy.read(from, this::test).ifPresent(passed -> give(passed, from, to));
        return Math.min(to, copy.stripeEnd(from));
    }

    private Optional<Passed> test(Stripe stripe) {
        IntFunction<Stripe.Values> selected = place -> stripe.column(wanted.columns()[place], wanted.padding());
        IntArrayList rows = narrowed.passing(stripe.rows(), (place, some, count) -> selected.apply(place).at(some, count));
        if (rows.isEmpty()) {
            return Optional.empty();
        }
        Stripe.Values[] columns = new Stripe.Values[wanted.columns().length];
        Arrays.setAll(columns, selected);
        return Optional.of(new Passed(rows, stripe.keys(), columns));
    }

    private void give(Passed passed, long from, long to) {
        boolean mayBeHidden = above.entryCount() > 0;
        for (int i = 0; i < passed.rows.size(); i++) {
            int at = passed.rows.getInt(i);
            long hash = passed.keys.bytes(at).hash();
            long place = Slice.placeOf(hash);
            if (place >= from && place < to && !(mayBeHidden && above.decides(passed.keys.bytes(at)))) {
                row.clear();
                for (Stripe.Values column : passed.columns) {
                    int start = column.starts()[at];
                    row.addEncoded(column.data(), start, column.starts()[at + 1] - start);
                }
                output.addProjected(table, hash, row);
            }
        }
    }
}
