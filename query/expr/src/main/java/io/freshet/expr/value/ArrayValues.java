package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import java.util.List;
import java.util.function.UnaryOperator;

/** Converts between array values and their elements, any of which may be NULL. */
public final class ArrayValues {
    private ArrayValues() {}

    public static List<Datum> elements(Datum array) {
        return Datum.fromRow(array.bytes());
    }

    public static Datum of(List<Datum> elements) {
        RowBuilder row = new RowBuilder();
        for (Datum element : elements) {
            Errors.checkGrowth(row.length(), element.addTo(row).length());
        }
        return Datum.of(row.toBytes());
    }

    /** Converts each element that isn't NULL. */
    public static Datum map(Datum array, UnaryOperator<Datum> conversion) {
        return of(elements(array).stream()
                .map(e -> e.isNull() ? e : conversion.apply(e))
                .toList());
    }

    public static SqlException multidimensional() {
        return SqlException.unsupported("an array with several dimensions, or that doesn't start at 1,");
    }
}
