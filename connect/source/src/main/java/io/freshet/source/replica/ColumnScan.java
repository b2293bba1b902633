package io.freshet.source.replica;

import io.freshet.core.Bytes;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.Selection;
import io.freshet.source.log.Projector;
import io.freshet.source.state.TableView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.IntFunction;

/** Reads one table's wanted rows from its {@link ColumnCopy}. Columns are decoded only for the rows that have passed the tests so far. */
final class ColumnScan {
    private static final int FILTER_BITS = 1 << 16;

    /** Looking for a key above takes about as long as listing so many of those that are there. */
    private static final int LISTED_PER_LOOKUP = 4;

    private final ColumnCopy copy;
    private final TableView above;
    private final NarrowedRead narrowed;
    private final Projector output;
    private final int table;
    private final Selection.TableColumns wanted;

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
        long end = Math.min(to, copy.stripeEnd(from));
        copy.read(from, this::test).ifPresent(passed -> give(passed, from, end));
        return end;
    }

    private Optional<Passed> test(Stripe stripe) {
        IntFunction<Stripe.Values> selected = place -> stripe.column(wanted.columns()[place], wanted.padding());
        IntArrayList rows = narrowed.passing(
                stripe.rows(), (place, some, count) -> selected.apply(place).at(some, count));
        if (rows.isEmpty()) {
            return Optional.empty();
        }
        Stripe.Values[] columns = new Stripe.Values[wanted.columns().length];
        Arrays.setAll(columns, selected);
        return Optional.of(new Passed(rows, stripe.keys(), columns));
    }

    private void give(Passed passed, long from, long to) {
        BitSet mayBeHidden = placesAbove(from, to, passed.rows.size());
        int count = passed.rows.size();
        // All rows are put together before any is copied, since a load that spans two recent stores has to wait for
        // both.
        int mostBytes = Arrays.stream(passed.columns)
                .mapToInt(column -> column.mostBytesOf(count))
                .sum();
        byte[] rows = new byte[mostBytes];
        int[] starts = new int[count + 1];
        for (int i = 0; i < count; i++) {
            starts[i + 1] = assemble(passed.columns, passed.rows.getInt(i), rows, starts[i]);
        }
        for (int i = 0; i < count; i++) {
            int at = passed.rows.getInt(i);
            long hash = passed.keys.bytes(at).hash();
            long place = Slice.placeOf(hash);
            if (place >= from
                    && place < to
                    && !(mayBeHidden.get(bitOf(place)) && above.decides(passed.keys.bytes(at)))) {
                output.addProjected(table, hash, rows, starts[i], starts[i + 1] - starts[i]);
            }
        }
    }

    private static int assemble(Stripe.Values[] columns, int at, byte[] rows, int rowStart) {
        int end = rowStart;
        for (Stripe.Values column : columns) {
            int start = column.starts()[at];
            int bytes = column.starts()[at + 1] - start;
            Bytes.append(column.data(), start, rows, end, bytes);
            end += bytes;
        }
        return end;
    }

    /** At least the bits of the keys above, or all if so few lookups cost less than listing those. */
    private BitSet placesAbove(long from, long to, int lookups) {
        BitSet places = new BitSet(FILTER_BITS);
        if (above.entryCount() / (RowMapView.END / (to - from)) > (long) lookups * LISTED_PER_LOOKUP) {
            places.set(0, FILTER_BITS);
        } else {
            above.layers().forEach(layer -> layer.scan(from, to, (key, _) -> places.set(bitOf(key.place()))));
        }
        return places;
    }

    private static int bitOf(long place) {
        return (int) place & (FILTER_BITS - 1);
    }
}
