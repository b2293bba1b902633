package io.freshet.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** An error for a client, as a value that messages and rows can carry. */
public record SqlError(
        SqlState state, String message, @Nullable String detail) {
    private static final int CODE_LENGTH = 5;

    public SqlError(SqlState state, String message) {
        this(state, message, null);
    }

    /** Reads the bytes of an error value. */
    public static SqlError fromBytes(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        return new SqlError(SqlState.ofCode(text.substring(0, CODE_LENGTH)), text.substring(CODE_LENGTH));
    }

    /** The bytes of an error value: the code, then the message. */
    public byte[] toBytes() {
        return (state.code() + message).getBytes(UTF_8);
    }

    /** Whether a row's value may have caused it. Functions give errors of many classes, so only those that are known not to are left out. */
    public boolean mayComeFromARow() {
        return state != SqlState.UNDEFINED_TABLE
                && state != SqlState.UNDEFINED_COLUMN
                && !state.code().matches("(08|40|53|57|58|72|XX)...");
    }

    public SqlException toException() {
        return new SqlException(this);
    }
}
