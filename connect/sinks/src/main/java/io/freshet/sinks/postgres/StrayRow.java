package io.freshet.sinks.postgres;

import java.sql.SQLException;

/**
 * A row of a table that the view lacks, and that a load could not delete.
 *
 * @param refusal what the user is told of it
 * @param identity the condition that a row {@code t} is this one, unchanged
 */
record StrayRow(String refusal, String identity) {
    /** Gives the {@link #identity} of a row {@code t}. */
    static final String IDENTITY =
            "format('t.tableoid = %L AND t.ctid = %L AND t.xmin = %L', t.tableoid, t.ctid, t.xmin)";

    boolean isStillIn(TargetTable table, TargetConnection connection) throws SQLException {
        return connection.hasRows(table.quoted() + " t WHERE " + identity);
    }
}
