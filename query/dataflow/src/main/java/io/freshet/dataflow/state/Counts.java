package io.freshet.dataflow.state;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/**
 * Arithmetic on the counts of rows. Equal rows are kept as one with a count, so a few cross joins can stand for more rows
 * than a long holds. The computation then stops, rather than wrap around to a wrong answer.
 */
public final class Counts {
    private Counts() {}

    public static long add(long first, long second) {
        try {
            return Math.addExact(first, second);
        } catch (ArithmeticException _) {
            throw tooMany();
        }
    }

    public static long multiply(long first, long second) {
        try {
            return Math.multiplyExact(first, second);
        } catch (ArithmeticException _) {
            throw tooMany();
        }
    }

    private static SqlException tooMany() {
        return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the query has more rows than a bigint can count");
    }
}
