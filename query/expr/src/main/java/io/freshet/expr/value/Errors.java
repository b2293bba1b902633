package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.expr.TypeKind;

/** The failures that several types and functions share, in PostgreSQL's words. */
public final class Errors {
    /** The most bytes that a function may put in one value. */
    public static final int MAX_VALUE_BYTES = 64 << 20;

    private static final int STEPS_OF_AN_ADDED_BYTE = 4;

    private Errors() {}

    public static SqlException invalidSyntax(String type, String text) {
        return new SqlException(
                SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type " + type + ": \"" + text + "\"");
    }

    public static SqlException invalidBinary(String type) {
        return new SqlException(SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for " + type);
    }

    public static SqlException outOfRange(String message) {
        return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, message);
    }

    public static SqlException datetimeOverflow(String message) {
        return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, message);
    }

    public static SqlException divisionByZero() {
        return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }

    public static SqlException invalidParameter(String message) {
        return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
    }

    public static SqlException limitExceeded(String message) {
        return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, message);
    }

    public static SqlException invalidDatetime(TypeKind kind, String text) {
        return new SqlException(
                SqlState.INVALID_DATETIME_FORMAT,
                "invalid input syntax for type " + kind.sqlName() + ": \"" + text + "\"");
    }

    /** Refuses to build a value so large that it could exhaust a node's memory. */
    public static void checkValueSize(long bytes) {
        checkGrowth(0, bytes);
    }

    /** Like {@link #checkValueSize}, for a value that is built piece by piece. Only its new bytes count as effort. */
    public static void checkGrowth(long before, long bytes) {
        if (bytes > MAX_VALUE_BYTES) {
            throw limitExceeded("a computed value is larger than " + (MAX_VALUE_BYTES >> 20) + " MB");
        }
        // A value is copied once or twice while it is built.
        Allowance.require(2 * bytes);
        long lots = bytes / Effort.GATHERED_STEPS - before / Effort.GATHERED_STEPS;
        if (lots > 0) {
            // A small piece costs more to make than to copy.
            Effort.spend(lots * Effort.GATHERED_STEPS * (before == 0 ? 1 : STEPS_OF_AN_ADDED_BYTE));
        }
    }

    public static SqlException zoneOutOfRange(String text) {
        return new SqlException(
                SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE, "time zone displacement out of range: \"" + text + "\"");
    }
}
