package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import java.sql.SQLException;

/**
 * A table in which sinks keep notes on a schema's targets. A role that may not use the one that another has made gets its own,
 * with its name at the end.
 */
final class NoteTable {
    /** An advisory lock for making them, since two sinks may start at once. */
    private static final long CREATION_LOCK = Hashing.hash(ProgressRow.TABLE.getBytes(UTF_8));

    private final TargetConnection connection;
    private final String schema;
    private final String sharedName;
    private final String change;
    private String quoted;
    private boolean exists;

    /** @param change the privilege that a role needs beside SELECT and INSERT */
    NoteTable(TargetConnection connection, String schema, String sharedName, String change) throws SQLException {
        this.change = change;
        this.connection = connection;
        this.schema = schema;
        this.sharedName = sharedName;
        this.quoted = TargetTable.quoted(schema, sharedName);
        locate();
    }

    String quoted() {
        return quoted;
    }

    boolean exists() {
        return exists;
    }

    /** Makes it if it is missing, and commits. */
    void require(String columns) throws SQLException {
        if (!exists) {
            connection.execute("SELECT pg_advisory_xact_lock(" + CREATION_LOCK + ")");
            locate();
            if (!exists) {
                connection.execute("CREATE TABLE " + quoted + " (table_name text PRIMARY KEY, " + columns + ")");
            }
            connection.commit();
            exists = true;
        }
    }

    /** It reads pg_class, since the session's cache may not have heard of a table that was made while it waited for the lock. */
    void locate() throws SQLException {
        record Place(String name, boolean exists) {}
        Place place = connection
                .query(
                        """
                SELECT name, c.oid IS NOT NULL FROM (VALUES (?::name, true), ((? || '_' || current_user)::name, false)) names(name, is_shared)
                LEFT JOIN pg_class c ON relname = name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = ?)
                WHERE NOT is_shared OR c.oid IS NULL
                    OR (SELECT bool_and(has_table_privilege(c.oid, needed)) FROM unnest(ARRAY['SELECT', 'INSERT', ?::text]) needed)
                ORDER BY NOT is_shared AND c.oid IS NOT NULL DESC, is_shared DESC""",
                        row -> new Place(row.getString(1), row.getBoolean(2)),
                        sharedName,
                        sharedName,
                        schema,
                        change)
                .getFirst();
        quoted = TargetTable.quoted(schema, place.name());
        exists = place.exists();
    }
}
