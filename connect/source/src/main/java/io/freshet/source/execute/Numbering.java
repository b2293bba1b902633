package io.freshet.source.execute;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Serial;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The serial numbers that one transaction gives to new rows of one table. The table's last number is like a row that the transaction
 * reads and writes: its commit stores it, whatever has become of the rows, and conflicts with any other that does.
 */
final class Numbering {
    /** Past so many taken numbers in a row it leaps, so that a big table that was loaded with its keys needn't be read. */
    private static final int SINGLE_STEPS = 1 << 15;

    private final TableWork work;
    private final boolean restarts;
    private long last;

    /** How many numbers have been taken since the last that was free. */
    private long taken;

    /** @param restarts whether it counts from 1, and not on from the table's last number */
    Numbering(TableWork work, boolean restarts) {
        this.work = work;
        this.restarts = restarts;
    }

    long last() {
        return last;
    }

    boolean restarts() {
        return restarts;
    }

    /** The row, with the next free number if its key asks for one. Null if the turn was not enough to find that. */
    @Nullable
    Slice number(Slice row, Turn turn) {
        TableDef table = work.shape().definition();
        int place = table.primaryKey().getFirst();
        List<Datum> values = new ArrayList<>(Datum.fromRow(row.toBytes()));
        if (!Serial.isNext(values.get(place))) {
            return row;
        }
        long most = switch (table.columns().get(place).type().kind()) {
            case INT2 -> Short.MAX_VALUE;
            case INT4 -> Integer.MAX_VALUE;
            default -> Long.MAX_VALUE;
        };
        work.noteNumbers();
        last = restarts ? last : Math.max(last, work.context().lastNumbers().applyAsLong(table.id()));
        while (last < most) {
            if (taken == SINGLE_STEPS) {
                last = leap(most, number -> isFree(with(values, place, number)));
            }
            Slice numbered = with(values, place, ++last);
            if (isFree(numbered)) {
                taken = 0;
                return numbered;
            }
            taken++;
            turn.spend(1, numbered.length());
            if (turn.isSpent()) {
                return null;
            }
        }
        throw new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "table " + table.qualifiedName() + " has run out of serial numbers");
    }

    /** The end of a run of taken numbers. If it lands on none that is free it stays, and every number is tried in turn. */
    private long leap(long most, LongPredicate isFree) {
        long low = last;
        long high = last + 1;
        while (!isFree.test(high)) {
            if (high == most) {
                return last;
            }
            low = high;
            high += Math.min(high - last, most - high);
        }
        while (high - low > 1) {
            long middle = low + (high - low) / 2;
            if (isFree.test(middle)) {
                high = middle;
            } else {
                low = middle;
            }
        }
        return low;
    }

    private static Slice with(List<Datum> values, int place, long number) {
        values.set(place, Datum.of(number));
        return Slice.of(Datum.toRow(values));
    }

    private boolean isFree(Slice row) {
        return work.peek(work.shape().keyOf(row)) == null;
    }

    /** Goes on after a row of a backup. */
    Slice pass(Slice row) {
        int place = work.shape().definition().primaryKey().getFirst();
        work.noteNumbers();
        last = Math.max(last, Datum.fromRow(row.toBytes()).get(place).word());
        return row;
    }
}
