package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.List;

/**
 * The triggers that keep a table's rows as its sink left them. They refuse every change of the view's columns but the sink's own
 * statements', so also what a foreign key would make of those. They allow the deletion of a row that no sink wrote, and a TRUNCATE,
 * which takes the frontier with it.
 */
final class TableGuard {
    /** The name of the trigger for rows, and how the other's and the function's begin. */
    static final String NAME = "freshet_guard";

    private static final String SYSTEM = "(SELECT system_identifier FROM pg_catalog.pg_control_system())";

    /** Names the table that a transaction writes as its sink. */
    private static final String SETTING = "freshet.sink";

    /**
     * It does nothing on a table that has been renamed, or on a copy that a dump or {@code pg_createsubscriber} has made: that may be a subscriber's.
     * Nor does it once a record or a column is gone, which the sink notices in any case.
     */
    @SuppressWarnings("InlineFormatString") // A whole function reads better by itself.
    private static final String BODY = """
            %1$s
            BEGIN
                IF to_regclass(%2$s) IS DISTINCT FROM %3$d::oid
                        OR TG_RELID <> %3$d::oid AND %3$d::oid NOT IN (SELECT relid FROM pg_partition_ancestors(TG_RELID)) THEN
                    RETURN NULL;
                ELSIF TG_OP = 'UPDATE' AND record_image_eq(ROW(%6$s), ROW(%7$s)) THEN
                    RETURN NULL;
                ELSIF %11$s THEN
                    RETURN NULL;
                ELSIF TG_OP = 'TRUNCATE' THEN
                    UPDATE %4$s SET frontier = NULL WHERE table_name = %5$s;
                    RETURN NULL;
                ELSIF current_setting('%8$s', true) <> '' THEN
                    RAISE insufficient_privilege USING MESSAGE =
                        format('a foreign key or a trigger would %%s a row of %%s that only its sink may change', lower(TG_OP), %2$s);
                ELSIF TG_OP = 'DELETE' THEN
                    IF NOT %9$s THEN
                        RETURN NULL;
                    END IF;
                END IF;
                RAISE insufficient_privilege USING MESSAGE = format('table %%s is written by a sink of Freshet', %2$s),
                    DETAIL = 'Only columns that its view lacks can be changed.',
                    HINT = format('Change the view, or drop the sink. If the sink is gone already, run DROP FUNCTION %%s CASCADE.', %10$s);
            EXCEPTION WHEN undefined_table OR undefined_column THEN
                RETURN NULL;
            END""";

    /**
     * The statements that make the triggers which are missing or disabled. Partitions inherit the one for rows. Only a table's owner
     * can make them fire whatever session_replication_role says.
     */
    private static final String MISSING = TableLayout.TREE + """
            SELECT DISTINCT format('CREATE OR REPLACE TRIGGER %I AFTER %s ON %s %s EXECUTE FUNCTION %s', name, events, made_on, firing, function)
                || CASE WHEN is_owner THEN format('; ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', made_on, name) ELSE '' END
            FROM root, tree, (VALUES (?::text, ?::text, ?::text)) given(function, prefix, condition),
                LATERAL (VALUES (prefix, 'INSERT OR UPDATE OR DELETE', t, format('FOR EACH ROW WHEN (%s)', format(condition, current_user))),
                    (prefix || '_truncate', 'TRUNCATE', relid, '')) wanted(name, events, made_on, firing),
                LATERAL (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = made_on) rights(is_owner)
            WHERE NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND tgname = name AND tgfoid = to_regprocedure(function)
                AND (tgenabled = 'A' OR tgenabled = 'O' AND NOT is_owner))""";

    /** The function's first line. A column's entry in the catalog is renewed by whatever rewrites its values, even to the same type.
     * That of the table's type is by a renaming, during which the trigger does nothing. */
    private static final String KEY_MARK = """
            (SELECT '-- key: ' || string_agg(concat(attrelid, '.', attnum, '@', a.xmin, '/', t.xmin), ' ' ORDER BY attnum)
                FROM pg_attribute a JOIN pg_type t ON typrelid = attrelid
                WHERE attrelid = to_regclass(?) AND attname = ANY (?))""";

    /** The triggers for rows. An entry is renewed when its trigger is disabled, and so stays changed once that is enabled again. */
    private static final String TRIGGERS =
            "(SELECT g.oid, concat(' ', g.oid, '@', g.xmin, ' ') AS version FROM tree JOIN pg_trigger g ON tgrelid = relid AND tgname = '"
                    + NAME + "') triggers";

    private final TableSession session;
    private final TargetConnection connection;
    private final String table;

    TableGuard(TableSession session) {
        this.session = session;
        this.connection = session.connection();
        this.table = session.quoted();
    }

    /** The statement that lets a transaction write this table. */
    static String pass(String table) {
        return "SET LOCAL " + SETTING + " = '" + hash(table) + "'";
    }

    /**
     * Makes what is missing of it. Other writers of the table wait until the transaction ends only if that is a trigger.
     *
     * @param key the columns of which the written keys are
     * @return whether it has made a trigger, which changes the table's fingerprint
     */
    boolean install(TargetTable target, List<String> key) throws SQLException {
        String function = function();
        defineFor(target, key, function);
        // The depth tells the sink's statement from one that a foreign key or a trigger runs for it.
        String isAnothers = "current_setting('" + SETTING + "', true) IS DISTINCT FROM '" + hash(table)
                + "' OR pg_trigger_depth() > 0 OR current_user <> %L";
        List<String> missing = connection.query(MISSING, row -> row.getString(1), table, function, NAME, isAnothers);
        if (!missing.isEmpty()) {
            // Long enough to make autovacuum yield. While the lock is awaited, every new writer waits too.
            connection.execute("SET LOCAL lock_timeout = '2s'; " + String.join("; ", missing)
                    + "; SET LOCAL lock_timeout TO DEFAULT");
            defineFor(target, key, function);
        }
        return !missing.isEmpty();
    }

    /**
     * Whether it has stood all the time since it was installed for these very columns, and nothing has rewritten them. A partition may have been added.
     */
    boolean standsOver(List<String> key) throws SQLException {
        return !connection
                .query(
                        TableLayout.TREE
                                + "SELECT FROM root JOIN pg_trigger ON tgrelid = t AND tgname = ? JOIN pg_proc p ON p.oid = tgfoid,"
                                + " split_part(prosrc, chr(10), 2) noted WHERE split_part(prosrc, chr(10), 1) = "
                                + KEY_MARK
                                + " AND NOT EXISTS (SELECT FROM " + TRIGGERS + " WHERE strpos(noted, version) = 0"
                                + " AND strpos(noted, concat(' ', triggers.oid, '@')) > 0)",
                        _ -> true,
                        table,
                        NAME,
                        table,
                        key.toArray(String[]::new))
                .isEmpty();
    }

    /** It ends with the transaction's commit. If the table is in use, triggers stay that do nothing. */
    void remove() throws SQLException {
        String function = function();
        if (connection.holds("to_regprocedure(" + Session.literal(function) + ") IS NOT NULL")
                && !connection.attempt("SET LOCAL lock_timeout = '500ms'; DROP FUNCTION " + function + " CASCADE")) {
            define(function, "BEGIN RETURN NULL; END");
        }
    }

    /** The function begins with two comments, which record the key's columns and the triggers as they are now. */
    private void defineFor(TargetTable target, List<String> key, String function) throws SQLException {
        record Facts(String marks, long oid) {}
        Facts facts = connection
                .query(
                        TableLayout.TREE + "SELECT concat(" + KEY_MARK
                                + ", chr(10), '-- triggers:', (SELECT string_agg(version, '' ORDER BY oid) FROM "
                                + TRIGGERS + ")), t::oid FROM root",
                        row -> new Facts(row.getString(1), row.getLong(2)),
                        table,
                        table,
                        key.toArray(String[]::new))
                .getFirst();
        String body = BODY.formatted(
                facts.marks(),
                Session.literal(table),
                facts.oid(),
                session.progress().table(),
                Session.literal(session.name()),
                list(target.columns(), ", ", column -> "OLD." + column.name()),
                list(target.columns(), ", ", column -> "NEW." + column.name()),
                SETTING,
                session.keys()
                        .wouldHave(Digest.hashOf(key.stream().map(column -> "OLD." + Session.identifier(column)))),
                Session.literal(function),
                isAnotherCluster());
        if (connection
                .query("SELECT FROM pg_proc WHERE oid = to_regprocedure(?) AND prosrc = ?", _ -> true, function, body)
                .isEmpty()) {
            define(function, body);
        }
    }

    /**
     * The condition that this is a subscription's write on another cluster, if the role may ask. A physical copy has the same oids. The table itself
     * is on another cluster after {@code pg_upgrade}.
     */
    private String isAnotherCluster() throws SQLException {
        return connection.holds("has_function_privilege('pg_catalog.pg_control_system()', 'EXECUTE')")
                ? "current_setting('session_replication_role') = 'replica' AND " + SYSTEM + " <> "
                        + connection
                                .query("SELECT " + SYSTEM, row -> row.getLong(1))
                                .getFirst()
                : "false";
    }

    /** It runs as the sink's role, since those who write the table need no right to the sink's records. */
    private void define(String function, String body) throws SQLException {
        connection.execute("CREATE OR REPLACE FUNCTION " + function
                + " RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp"
                + TargetConnection.FOR_FUNCTIONS + " AS " + Session.literal(body));
    }

    /** Each role has its own, since it may not replace another's. */
    private String function() throws SQLException {
        String role =
                connection.query("SELECT current_user", row -> row.getString(1)).getFirst();
        return TargetTable.quoted(session.schema(), NAME + "_" + hash(table + role)) + "()";
    }

    private static String hash(String text) {
        return "%016x".formatted(Hashing.hash(text.getBytes(UTF_8)));
    }
}
