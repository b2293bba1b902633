package io.freshet.expr;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;

/** A text is none of an enum's labels. The database that the type is of may have added it just now. */
public final class NoSuchLabel extends SqlException {
    private static final long serialVersionUID = 1;

    public NoSuchLabel(String type, String text) {
        super(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input value for enum " + type + ": \"" + text + "\"");
    }
}
