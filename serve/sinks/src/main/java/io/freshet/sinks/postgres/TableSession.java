package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.SinkDef;
import io.freshet.core.Hashing;
import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.Optional;

/** A connection, and where it finds a sink's table and what belongs to that. */
record TableSession(
        TargetConnection connection,
        String schema,
        String name,
        ProgressRow progress,
        DigestRow digests,
        WrittenKeys keys,
        StagingTable staging) {
    static final String NAME = "freshet sink";

    /** A statement over a whole table gets another second for each so many bytes. */
    private static final long SLOWEST_BYTES_A_SECOND = 1 << 20;
    /** So much is read in a few hundredths of a second. */
    private static final long SMALL_BYTES = 4 << 20;

    @FunctionalInterface
    interface Work<T> {
        T run() throws SQLException, TargetException;
    }

    static TableSession of(TargetConnection connection, SinkDef.Table table) throws SQLException, TargetException {
        String schema = TargetTable.schemaOf(table, connection);
        return new TableSession(
                connection,
                schema,
                table.name(),
                new ProgressRow(connection, schema, table.name()),
                new DigestRow(connection, schema, table.name()),
                new WrittenKeys(connection, schema, table.name()),
                new StagingTable(connection, schema, table.name()));
    }

    /** Sessions' names sort as their holders rank. */
    static String nameOf(SinkDef.Table table, Holder holder) {
        return prefixOf(table) + "%016x %016x".formatted(holder.epoch(), holder.token());
    }

    private static String prefixOf(SinkDef.Table table) {
        return NAME + " %016x ".formatted(Hashing.hash(table.quoted().getBytes(UTF_8)));
    }

    /** A pooler's session may keep its name for the next client, so only one that is in a sink's transaction is ended. */
    void endSessionsUpTo(SinkDef.Table table, Holder holder) throws SQLException {
        // The lock on the progress fences, so a role that may not only waits longer for it.
        if (!connection.holds("has_function_privilege('pg_catalog.pg_terminate_backend(int4, int8)', 'EXECUTE')")) {
            return;
        }
        var _ = connection.query(
                """
                SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND usename = session_user
                AND datname = current_database() AND application_name COLLATE "C" BETWEEN ? AND ?
                AND (NOT ? OR pid IN (SELECT pid FROM pg_locks WHERE relation = to_regclass(?)))""", _ -> true, prefixOf(table), nameOf(table, holder), connection.isPooled(), progress.table());
    }

    String quoted() {
        return TargetTable.quoted(schema, name);
    }

    TableGuard guard() {
        return new TableGuard(this);
    }

    /** Waits for the table's other writers, and keeps them out until the transaction ends. */
    void excludeWriters() throws SQLException {
        connection.execute("LOCK TABLE " + quoted() + " IN SHARE ROW EXCLUSIVE MODE");
    }

    Optional<TableLayout> layout() throws SQLException {
        return TableLayout.read(schema, name, connection);
    }

    boolean isSmall() throws SQLException {
        return bytes() <= SMALL_BYTES;
    }

    /** Runs statements that read the whole table, or a whole load. */
    <T> T patiently(Work<T> work) throws SQLException, TargetException {
        return connection.waitingLonger(bytes() / SLOWEST_BYTES_A_SECOND, work);
    }

    /** The table's size and its load's. */
    private long bytes() throws SQLException {
        String table = quoted();
        return connection
                .query("""
                SELECT sum(pg_table_size(relation)) FROM (SELECT to_regclass(?) UNION SELECT to_regclass(?)
                    UNION SELECT relid FROM pg_partition_tree(to_regclass(?))) parts(relation)""", row -> row.getLong(1), staging.quoted(), table, table)
                .getFirst();
    }
}
