package io.freshet.mysql.table;

import io.freshet.connect.api.Edits;
import io.freshet.core.SqlState;

/** A value that Freshet's type can't hold. The message is a clause that can follow "a value that". */
final class Unheld extends Exception {
    private static final long serialVersionUID = 1;

    private final SqlState state;
    private final byte[] stored;

    /** @param stored tells it from the column's other such values, as a key must */
    Unheld(String reason, byte[] stored) {
        this(SqlState.FEATURE_NOT_SUPPORTED, reason, stored);
    }

    private Unheld(SqlState state, String reason, byte[] stored) {
        super(reason, null, false, false);
        this.state = state;
        this.stored = stored;
    }

    static Unheld tooBig(byte[] stored) {
        return new Unheld(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "makes its row bigger than " + (Edits.MOST_ROW_BYTES >> 20) + " MB",
                stored);
    }

    SqlState state() {
        return state;
    }

    byte[] stored() {
        return stored;
    }
}
