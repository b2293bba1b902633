package io.freshet.gateway.copy;

import io.freshet.core.SqlError;

/** An error in a COPY's input, with the place where it was found. */
public final class CopyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient SqlError error;
    private final String place;

    CopyException(SqlError error, String place) {
        super(error.message() + " (" + place + ")", null, false, false);
        this.error = error;
        this.place = place;
    }

    public SqlError error() {
        return error;
    }

    /** As PostgreSQL words it: {@code COPY orders, line 3, column amount: "abc"}. */
    public String place() {
        return place;
    }
}
