package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;

/**
 * A table with the hash of each key that sinks have put in a target and not taken out. A load deletes no row whose key it lacks. The
 * transactions that write the target change it.
 */
final class WrittenKeys {
    private static final String PREFIX = "freshet_keys_";

    private final TargetConnection connection;
    private final NoteTable notes;
    private final String target;

    WrittenKeys(TargetConnection connection, String schema, String table) throws SQLException {
        this.connection = connection;
        this.notes = new NoteTable(
                connection, schema, PREFIX + "%016x".formatted(Hashing.hash(table.getBytes(UTF_8))), "DELETE");
        this.target = TargetTable.quoted(schema, table);
    }

    boolean exists() throws SQLException {
        notes.locate();
        return notes.exists();
    }

    /** The condition that it has this hash. */
    String has(String hash) throws SQLException {
        return exists() ? wouldHave(hash) : "false";
    }

    /** The same for a later time, when it exists. */
    String wouldHave(String hash) {
        return "EXISTS (SELECT FROM " + notes.quoted() + " written WHERE written.k = " + hash + ")";
    }

    /** Whether the target has a row that it lacks, by this hash of a row {@code t}. */
    boolean lacksARow(String hash) throws SQLException {
        return connection.hasRows(target + " t WHERE NOT " + has(hash));
    }

    /** Makes it have just this hash of each of these rows. */
    void replace(String hash, String rows) throws SQLException {
        String wanted = "SELECT " + hash + " AS k FROM " + rows;
        String statements = exists() ? """
                DELETE FROM %1$s written WHERE NOT EXISTS (SELECT FROM (%2$s) wanted WHERE wanted.k = written.k);
                INSERT INTO %1$s SELECT k FROM (%2$s) wanted WHERE NOT EXISTS (SELECT FROM %1$s written WHERE written.k = wanted.k)""" : """
                CREATE TABLE %1$s AS %2$s; CREATE INDEX ON %1$s (k); ALTER TABLE %1$s REPLICA IDENTITY FULL; ANALYZE %1$s;
                COMMENT ON TABLE %1$s IS %3$s""";
        connection.execute(statements.formatted(
                notes.quoted(), wanted, Session.literal("The keys that sinks wrote to " + target)));
    }

    /** Items of a WITH that follow a change, from two relations that have the hashes of the old and the new keys as {@code k}. */
    String following(String before, String after) {
        return """
                keys_lost AS (DELETE FROM %1$s WHERE k IN (SELECT k FROM %2$s EXCEPT SELECT k FROM %3$s)),
                keys_made AS (INSERT INTO %1$s SELECT k FROM %3$s EXCEPT SELECT k FROM %2$s)""".formatted(notes.quoted(), before, after);
    }
}
