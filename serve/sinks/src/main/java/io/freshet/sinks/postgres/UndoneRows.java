package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;

/**
 * Keeps the rows that a load is about to delete or overwrite in a table that somebody has changed past its trigger. The digest shows only
 * that some row is another's, so those that the view has changed meanwhile are kept too.
 */
final class UndoneRows {
    private static final String PREFIX = "freshet_undone_";

    private UndoneRows() {}

    /** Works within the open transaction. These are rows {@code t} of the session's table. */
    static void keep(TableSession session, String rows) throws SQLException {
        TargetConnection connection = session.connection();
        if (!connection.hasRows(rows)) {
            return;
        }
        String name = PREFIX + "%016x".formatted(Hashing.hash(session.name().getBytes(UTF_8)));
        NoteTable undone = new NoteTable(connection, session.schema(), name, "INSERT");
        if (!undone.exists()) {
            connection.execute(
                    """
                    CREATE TABLE %1$s (undone_at timestamptz NOT NULL, was text NOT NULL); ALTER TABLE %1$s REPLICA IDENTITY FULL;
                    COMMENT ON TABLE %1$s IS %2$s""".formatted(undone.quoted(), Session.literal("Rows that a sink undid in " + session.quoted())));
        }
        connection.execute("INSERT INTO " + undone.quoted() + " SELECT now(), ROW(t.*)::text FROM " + rows);
    }
}
