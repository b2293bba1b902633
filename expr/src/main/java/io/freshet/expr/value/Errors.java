package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/** The failures that several types and functions share, in PostgreSQL's words. */
public final class Errors {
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
}
