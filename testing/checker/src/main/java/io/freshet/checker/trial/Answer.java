package io.freshet.checker.trial;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/**
 * What a client got back.
 *
 * @param rows of the last statement that gave any, each with tabs between its values
 * @param state the SQLSTATE, which is empty after success
 */
record Answer(List<String> rows, String state, String message) {
    static Answer of(List<String> rows) {
        return new Answer(List.copyOf(rows), "", "");
    }

    static Answer of(SQLException error) {
        return new Answer(
                List.of(),
                Objects.requireNonNullElse(error.getSQLState(), "08000"),
                String.valueOf(error.getMessage()));
    }

    boolean isOk() {
        return state.isEmpty();
    }

    boolean isConnectionLost() {
        return state.startsWith("08") || state.equals("57P01");
    }

    /** Whether a commit that got this answer may or may not have happened. */
    boolean isUnknown() {
        return state.startsWith("08") || state.equals("40003");
    }

    @Override
    public String toString() {
        if (!isOk()) {
            return state + " " + message.replace('\n', ' ');
        }
        return rows.size() + " rows "
                + rows.stream().limit(8).map(row -> Session.abridge(row, 60)).toList();
    }
}
