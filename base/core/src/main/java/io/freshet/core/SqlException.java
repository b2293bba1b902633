package io.freshet.core;

/** A statement or a value was refused. It is the client's to mend, so it carries no stack trace. */
public class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient SqlError error;

    public SqlException(SqlError error) {
        super(error.message(), null, false, false);
        this.error = error;
    }

    public SqlException(SqlState state, String message) {
        this(new SqlError(state, message));
    }

    /** Refuses SQL that Freshet can't answer, by the name of the construct. */
    public static SqlException unsupported(String construct) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
    }

    public SqlError error() {
        return error;
    }

    public SqlState state() {
        return error.state();
    }
}
