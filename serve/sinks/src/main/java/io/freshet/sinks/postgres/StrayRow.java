package io.freshet.sinks.postgres;

import java.sql.SQLException;
import java.util.Optional;

/**
 * A row of a table that the view lacks, and that a load could not delete.
 *
 * @param refusal what the user is told of it
 * @param identity the condition that a row {@code t} is this one, unchanged
 */
record StrayRow(String refusal, String identity) {
    /** Gives the {@link #identity} of a row {@code t}. */
    private static final String IDENTITY =
            "format('t.tableoid = %L AND t.ctid = %L AND t.xmin = %L', t.tableoid, t.ctid, t.xmin)";

    /** One of these rows {@code t}, if there are any. */
    static Optional<StrayRow> firstOf(String rows, TargetTable table, TargetConnection connection) throws SQLException {
        String key = TargetTable.list(table.key(), ", ", TargetTable.Column::name);
        return connection
                .query(
                        "SELECT ROW(" + key + ")::text, " + IDENTITY + " FROM " + rows + " LIMIT 1",
                        row -> new StrayRow(
                                "it has rows that no sink wrote: move or delete those, or empty it. One has (" + key
                                        + ")=" + row.getString(1),
                                row.getString(2)))
                .stream()
                .findFirst();
    }

    boolean isStillIn(TargetTable table, TargetConnection connection) throws SQLException {
        return connection.hasRows(table.quoted() + " t WHERE " + identity);
    }
}
