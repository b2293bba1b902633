package io.freshet.sinks.postgres;

import static java.util.stream.Collectors.joining;

import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.List;

/**
 * Makes the rows of a table that the open transaction has rewritten visible to every snapshot. One that is taken before the commit would
 * otherwise find it empty. Only {@code COPY FREEZE} stores such rows, so they pass through this process, a piece at a time.
 */
final class FrozenRows {
    private static final int PIECE_BYTES = 4 << 20;

    private FrozenRows() {}

    /** Whether nothing comes of truncating it and storing its rows again. A subscriber would lose its own columns. */
    static boolean suit(TargetTable table, TableSession session) throws SQLException {
        return table.mayRewriteRows()
                && table.layout().partitionKey().isEmpty()
                && session.connection()
                        .query(
                                "SELECT FROM pg_publication_tables WHERE schemaname = ? AND tablename = ?",
                                _ -> true,
                                session.schema(),
                                session.name())
                        .isEmpty();
    }

    /** It takes the staging table's place, and drops that. */
    static void refill(TargetTable table, TableSession session) throws SQLException {
        TargetConnection connection = session.connection();
        String copy = session.staging().quoted();
        String columns = table.layout().attributes().stream()
                .filter(attribute -> !attribute.isGenerated())
                .map(attribute -> Session.identifier(attribute.name()))
                .collect(joining(", "));
        session.staging().drop();
        connection.execute("""
                CREATE UNLOGGED TABLE %1$s AS SELECT sum(octet_length(whole::text)) OVER (ROWS UNBOUNDED PRECEDING) / %2$d AS piece, whole
                FROM (SELECT t.*::%3$s FROM %3$s t) stored(whole); %4$s; TRUNCATE %3$s""".formatted(copy, PIECE_BYTES, table.quoted(), TableGuard.pass(table.quoted())));
        List<String> pieces = connection.query(
                "SELECT format('piece = %s AND ctid BETWEEN %L AND %L', piece, min(ctid), max(ctid)) FROM " + copy
                        + " GROUP BY piece ORDER BY piece",
                row -> row.getString(1));
        for (String piece : pieces) {
            connection.copy(
                    "COPY (SELECT %s FROM (SELECT (whole).* FROM %s WHERE %s) stored) TO STDOUT"
                            .formatted(columns, copy, piece),
                    "COPY %s (%s) FROM STDIN (FREEZE)".formatted(table.quoted(), columns));
        }
        session.staging().drop();
    }
}
