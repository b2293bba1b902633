package io.freshet.source.execute;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Serial;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;

/** The serial numbers that one transaction gives to new rows of one table. They are used up only if it commits. */
final class Numbering {
    /** Past so many taken numbers, each stride is twice the last, so that a big table doesn't hold up the loop. */
    private static final int SINGLE_STEPS = 1000;

    private final TableWork work;
    private long last;

    Numbering(TableWork work) {
        this.work = work;
    }

    long last() {
        return last;
    }

    /** The row, with the next free number if its key asks for one. */
    Slice number(Slice row) {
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
        last = Math.max(last, work.context().lastNumbers().applyAsLong(table.id()));
        for (long tries = 1, stride = 1;
                stride > 0 && stride <= most - last;
                stride *= tries++ < SINGLE_STEPS ? 1 : 2) {
            last += stride;
            values.set(place, Datum.of(last));
            Slice numbered = Slice.of(Datum.toRow(values));
            if (work.peek(work.shape().keyOf(numbered)) == null) {
                return numbered;
            }
        }
        throw new SqlException(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                "table " + table.qualifiedName() + " has run out of serial numbers");
    }

    /** Goes on after a row of a backup. */
    Slice pass(Slice row) {
        int place = work.shape().definition().primaryKey().getFirst();
        last = Math.max(last, Datum.fromRow(row.toBytes()).get(place).word());
        return row;
    }
}
