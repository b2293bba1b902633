package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Times;
import java.time.ZoneId;
import java.util.function.LongUnaryOperator;

/** The conversions by which dates and timestamps of different types are compared. Unlike casts, they never fail. */
final class ComparedTimes {
    private static final long AFTER_ALL = Times.INFINITY - 1;
    private static final long BEFORE_ALL = Times.NEGATIVE_INFINITY + 1;

    private ComparedTimes() {}

    static void define(Library library) {
        library.word(Builtins.COMPARED_TIMESTAMP + "(date) timestamp", ComparedTimes::midnight);
        library.strict(
                Builtins.COMPARED_TIMESTAMP + "(date[]) timestamp[]", a -> each(a.get(0), ComparedTimes::midnight));
        library.strict(
                Builtins.COMPARED_INSTANT + "(timestamp) timestamptz", a -> Datum.of(instant(a.word(0), a.zone())));
        library.strict(
                Builtins.COMPARED_INSTANT + "(timestamp[]) timestamptz[]",
                a -> each(a.get(0), local -> instant(local, a.zone())));
    }

    private static Datum each(Datum array, LongUnaryOperator conversion) {
        return ArrayValues.map(array, value -> Datum.of(conversion.applyAsLong(value.word())));
    }

    private static long midnight(long day) {
        return Times.isFinite(day) && day >= Times.END_OF_TIMESTAMPS ? AFTER_ALL : Times.timestamp(day, 0);
    }

    private static long instant(long local, ZoneId zone) {
        try {
            return local == AFTER_ALL ? local : TimeFunctions.toInstant(local, zone);
        } catch (SqlException outOfRange) {
            return local < 0 ? BEFORE_ALL : AFTER_ALL;
        }
    }
}
