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

    /** Statements that set aside what would notice a TRUNCATE or a COPY, each with that which puts it back as it was. */
    private static final String OBSERVERS = TableLayout.TREE + """
            SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
                format('ALTER TABLE %1$s ADD CONSTRAINT %2$I %3$s; COMMENT ON CONSTRAINT %2$I ON %1$s IS %4$L',
                    conrelid::regclass, conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint'))
            FROM pg_constraint WHERE contype = 'f' AND conparentid = 0 AND confrelid IN (TABLE tree)
            UNION ALL SELECT format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname),
                format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass,
                    CASE tgenabled WHEN 'A' THEN 'ALWAYS' WHEN 'R' THEN 'REPLICA' END, tgname)
            FROM pg_trigger WHERE tgrelid IN (TABLE tree) AND NOT tgisinternal AND tgenabled <> 'D' AND NOT starts_with(tgname, ?)""";

    private static final String PUBLISHED = TableLayout.TREE + """
            SELECT FROM pg_publication_tables WHERE to_regclass(format('%I.%I', schemaname, tablename))
                IN (TABLE tree UNION SELECT relid FROM root, pg_partition_ancestors(t))""";

    /** With each, whether its key has what its definition lacks: a trigger that is switched off, or a name of a partition's own. */
    private static final String REFERRERS = TableLayout.TREE + """
            SELECT conrelid::regclass::text, EXISTS (SELECT FROM pg_trigger WHERE tgconstraint = k.oid AND tgenabled <> 'O')
                OR EXISTS (SELECT FROM pg_constraint p WHERE p.oid = k.conparentid AND p.conrelid <> k.conrelid AND p.conname <> k.conname)
            FROM pg_constraint k WHERE contype = 'f' AND confrelid IN (TABLE tree)""";

    private static final String LEAVES = TableLayout.TREE
            + "SELECT relid::regclass::text FROM tree JOIN pg_class ON oid = relid WHERE relkind <> 'p'";

    private record Observer(String setAside, String putBack) {}

    private record Referrer(String table, boolean isAdjusted) {}

    private FrozenRows() {}

    /**
     * Whether nothing comes of truncating it and storing its rows again. A subscriber would lose its own columns. It locks the tables that
     * refer to it, but waits for none, since their writers may be waiting for this one.
     */
    static boolean suit(TargetTable table, TableSession session) throws SQLException {
        TargetConnection connection = session.connection();
        List<Referrer> referrers =
                connection.query(REFERRERS, row -> new Referrer(row.getString(1), row.getBoolean(2)), table.quoted());
        if (!connection.query(PUBLISHED, _ -> true, table.quoted()).isEmpty()
                || referrers.stream().anyMatch(Referrer::isAdjusted)) {
            return false;
        }
        return referrers.isEmpty()
                || connection.attempt(
                        referrers.stream().map(Referrer::table).collect(joining(", ", "LOCK ", " NOWAIT")));
    }

    /**
     * It takes the staging table's place, and drops that. The server refuses it if a foreign key of another role's table refers to
     * this one.
     */
    static void refill(TargetTable table, TableSession session) throws SQLException {
        TargetConnection connection = session.connection();
        List<Observer> observers = connection.query(
                OBSERVERS, row -> new Observer(row.getString(1), row.getString(2)), table.quoted(), TableGuard.NAME);
        for (Observer observer : observers) {
            connection.execute(observer.setAside());
        }
        connection.execute(TableGuard.pass(table.quoted()));
        String columns = table.layout().attributes().stream()
                .filter(attribute -> !attribute.isGenerated())
                .map(attribute -> Session.identifier(attribute.name()))
                .collect(joining(", "));
        for (String leaf : connection.query(LEAVES, row -> row.getString(1), table.quoted())) {
            refill(leaf, columns, session);
        }
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE");
        for (Observer observer : observers) {
            connection.execute(observer.putBack());
        }
        session.staging().drop();
    }

    private static void refill(String leaf, String columns, TableSession session) throws SQLException {
        TargetConnection connection = session.connection();
        String copy = session.staging().quoted();
        session.staging().drop();
        connection.execute("""
                CREATE UNLOGGED TABLE %1$s AS SELECT sum(octet_length(whole::text)) OVER (ROWS UNBOUNDED PRECEDING) / %2$d AS piece, whole
                FROM (SELECT t.*::%3$s FROM %3$s t) stored(whole); TRUNCATE %3$s""".formatted(copy, PIECE_BYTES, leaf));
        List<String> pieces = connection.query(
                "SELECT format('piece = %s AND ctid BETWEEN %L AND %L', piece, min(ctid), max(ctid)) FROM " + copy
                        + " GROUP BY piece ORDER BY piece",
                row -> row.getString(1));
        for (String piece : pieces) {
            connection.copy(
                    "COPY (SELECT %s FROM (SELECT (whole).* FROM %s WHERE %s) stored) TO STDOUT"
                            .formatted(columns, copy, piece),
                    "COPY %s (%s) FROM STDIN (FREEZE)".formatted(leaf, columns));
        }
    }
}
