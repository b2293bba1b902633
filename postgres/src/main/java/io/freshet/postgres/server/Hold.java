package io.freshet.postgres.server;

import io.freshet.core.SqlState;
import io.freshet.plan.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What makes a primary's commits wait between the two readings. A deferred trigger takes a weak lock on a view of nothing as
 * each transaction commits, and the probe takes a strong one. Unlike an advisory lock, that needs a privilege, and the weak
 * locks touch no memory that sessions share. Setting a trigger off costs more than the lock, so only writes that come while a sequence is
 * armed do. It all lives in a schema of its own.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public record Hold(SourceDef source, long owner) {
    /**
     * For the session that takes the hold. PostgreSQL itself ends the wait for the lock, and ends the session if it
     * sits on the lock, so no failure of Freshet's can make a commit wait longer than the two together.
     */
    public static final String LIMITS = "SET lock_timeout = '50ms'; SET idle_in_transaction_session_timeout = '100ms'";

    /**
     * A view is in no publication, and a dump needs no privilege on it. An earlier release's gate is a table, and stays one.
     * The lock is not the strongest, which would be logged and stop a dump.
     */
    private static final String GATE = """
            CREATE SCHEMA IF NOT EXISTS %1$s;
            DO $$ BEGIN IF to_regclass('%1$s.gate') IS NULL THEN CREATE VIEW %1$s.gate AS SELECT; END IF; END $$;
            CREATE OR REPLACE FUNCTION %1$s.take() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
            BEGIN LOCK TABLE %1$s.gate IN EXCLUSIVE MODE; RETURN true;
            EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN RETURN false; END $$;
            REVOKE ALL ON FUNCTION %1$s.take() FROM PUBLIC;
            CREATE UNLOGGED SEQUENCE IF NOT EXISTS %1$s.armed;
            CREATE OR REPLACE FUNCTION %1$s.is_first() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
              RETURN CASE WHEN current_setting('%1$s.queued', true) = 'on' THEN false
                          ELSE set_config('%1$s.queued', 'on', true) IS NOT NULL END; END $$""";

    /** A trigger's condition has the writer's privileges. */
    private static final String GRANTS = """
            GRANT USAGE ON SCHEMA %1$s TO %2$s; GRANT EXECUTE ON FUNCTION %1$s.take() TO %2$s; GRANT UPDATE ON %1$s.armed TO %2$s;
            GRANT SELECT ON %1$s.armed TO PUBLIC; GRANT EXECUTE ON FUNCTION %1$s.is_first() TO PUBLIC""";

    /**
     * What {@code pg_dump} needs. Whoever can name the gate can keep the hold from being taken, since merely preparing a
     * statement locks it. So these go only to owners, who can do that through their tables anyway. A grant by name keeps
     * its role from being dropped, so it is given only where a dump names something in the schema: a gate that is a table,
     * or before version 18 the sequence.
     */
    private static final String DUMP_GRANTS = """
            SELECT format('GRANT USAGE ON SCHEMA %1$s TO %%1$s; GRANT SELECT ON %1$s.gate TO %%1$s', role)
            FROM (SELECT 'pg_database_owner' UNION SELECT relowner::regrole::text FROM pg_class
                  WHERE oid = ANY (%2$s) AND NOT pg_has_role(relowner, 'pg_database_owner', 'USAGE')
                    AND (current_setting('server_version_num')::int < 180000
                         OR (SELECT relkind <> 'v' FROM pg_class WHERE oid = '%1$s.gate'::regclass))) owners(role)""";

    /** Default privileges may have given these away, and an earlier release did. */
    private static final String REVOCATIONS = """
            SELECT DISTINCT format('REVOKE ALL ON %%s FROM %%s', what, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
            FROM (SELECT 'SCHEMA %1$s', nspowner, nspacl FROM pg_namespace WHERE nspname = '%1$s'
                  UNION ALL SELECT 'TABLE %1$s.gate', relowner, relacl FROM pg_class WHERE oid = '%1$s.gate'::regclass
              UNION ALL SELECT 'SEQUENCE %1$s.armed', relowner, relacl FROM pg_class WHERE oid = '%1$s.armed'::regclass
                  UNION ALL SELECT 'FUNCTION %1$s.take()', proowner, proacl FROM pg_proc WHERE oid = '%1$s.take'::regproc
                 ) objects(what, owner, acl), aclexplode(acl)
            WHERE grantee <> owner""";

    /**
     * The wait is bounded by the hold's own limits, so the writer's {@code lock_timeout} has no part in it. The function may
     * pass to an owner who can't reach the gate. No answer depends on the hold, so the commit then goes on without it.
     */
    private static final String PASS = """
            CREATE OR REPLACE FUNCTION %1$s.%2$s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET lock_timeout = 0 AS $$
            BEGIN LOCK TABLE %1$s.gate IN ROW SHARE MODE; RETURN NULL;
            EXCEPTION WHEN insufficient_privilege THEN RETURN NULL; END $$;
            REVOKE ALL ON FUNCTION %1$s.%2$s() FROM PUBLIC""";

    /**
     * A new partition gets its parent's trigger, with the privileges of whoever owns the parent by then. To put the function
     * on any other table, a role must be able to name the schema.
     */
    private static final String PARTITION_GRANT = "GRANT EXECUTE ON FUNCTION %s.%s() TO PUBLIC";

    /**
     * The condition queues the trigger once for each transaction, however many rows it changes. Each has a name of its own,
     * since a table that becomes a partition gets its parent's too.
     */
    private static final String TRIGGER = """
            CREATE CONSTRAINT TRIGGER %1$s_%2$s AFTER INSERT OR UPDATE OR DELETE ON %3$s
            DEFERRABLE INITIALLY DEFERRED FOR EACH ROW
            WHEN (%4$s pg_sequence_last_value('%1$s.armed') IS NOT NULL AND %1$s.is_first())
            EXECUTE FUNCTION %1$s.%2$s()""";

    /** Before version 18 it is an error to read a sequence without the privilege, which a dump may be restored without. */
    private static final String GUARD = """
            SELECT CASE WHEN current_setting('server_version_num')::int >= 180000 THEN ''
                        ELSE 'has_sequence_privilege(''%s.armed''::regclass, ''SELECT'') AND' END""";

    private static final String TRIGGERS = """
            SELECT tgrelid, tgrelid::regclass, proname, tgname FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
            WHERE starts_with(tgname, '%s') AND tgparentid = 0""";

    /** A schema's former owner loses the use of it, unless it is in the new one, and so do the functions that run as that role. */
    private static final String OWNER_IS_NEEDED = """
            SELECT EXISTS (SELECT FROM pg_namespace n JOIN pg_proc ON pronamespace = n.oid JOIN pg_roles r ON r.oid = proowner
                           WHERE nspname = '%s' AND prosecdef AND proowner = nspowner AND NOT rolsuper
                           AND NOT EXISTS (SELECT FROM pg_roles heir WHERE heir.rolname = %s AND pg_has_role(r.oid, heir.oid, 'USAGE')))""";

    /** Waiting for a table's lock makes its readers and writers queue behind, so the wait is short, and is tried again. */
    private static final String PATIENCE = "SET lock_timeout = '50ms'";

    /** The one function that an earlier release made for all the triggers. */
    private static final String SHARED_FUNCTION = "pass";

    private static final String OWN_FUNCTION = "wait_";

    private static final int TRIES = 40;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);
    private static final Set<String> BUSY = Set.of("55P03", "40P01");

    private record Trigger(long table, String tableName, String function, String name) {}

    public static Hold of(SourceDef source, ClusterConfig config) {
        return new Hold(source, Slot.ownerOf(source, config));
    }

    public String schema() {
        return "freshet_hold_" + HexFormat.of().toHexDigits(owner);
    }

    /** An expression that takes the hold for the rest of its transaction, and says whether it could. */
    public String take() {
        return schema() + ".take()";
    }

    /** An expression that arms the triggers, or disarms them. Those of an earlier release are always armed. */
    public String arm(boolean armed) {
        return "setval(to_regclass('" + schema() + ".armed'), 1, " + armed + ")";
    }

    /** An expression that says whether the hold is installed. */
    public String isInstalled() {
        return "EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace"
                + " WHERE proname = 'take' AND nspname = '" + schema() + "')";
    }

    /** Installs the hold, or extends it to the tables that lack it. Each table is locked alone, for an instant. */
    public void install(Session primary, Layout layout) throws SQLException, InterruptedException {
        primary.execute(PATIENCE + "; BEGIN; " + GATE.formatted(schema()));
        executeEach(primary, REVOCATIONS.formatted(schema()));
        List<Long> oids = layout.tables().stream().map(Layout.Table::oid).toList();
        executeEach(primary, DUMP_GRANTS.formatted(schema(), Session.oids(oids)));
        String roles = source.servers().stream()
                .map(server -> Session.identifier(server.user()))
                .distinct()
                .collect(Collectors.joining(", "));
        primary.execute(GRANTS.formatted(schema(), roles) + "; COMMIT");
        for (Trigger trigger : triggers(primary)) {
            // An earlier release gave them all one name.
            if (!trigger.function().startsWith(OWN_FUNCTION) || trigger.name().equals(schema())) {
                drop(primary, trigger);
            }
        }
        String guard = primary.one(GUARD.formatted(schema()), row -> row.getString(1));
        List<Trigger> triggers = triggers(primary);
        if (triggers.stream().anyMatch(trigger -> trigger.function().equals(SHARED_FUNCTION))) {
            primary.execute(pass(SHARED_FUNCTION, layout.tables().stream().anyMatch(Layout.Table::partitioned)));
        }
        for (Layout.Table table : layout.tables()) {
            if (triggers.stream().noneMatch(trigger -> trigger.table() == table.oid())) {
                String function = OWN_FUNCTION + table.oid();
                persist(
                        primary,
                        pass(function, table.partitioned()) + "; "
                                + TRIGGER.formatted(schema(), function, table.sqlName(), guard));
            }
        }
        String role = source.servers().getFirst().user();
        if (primary.one(OWNER_IS_NEEDED.formatted(schema(), Session.literal(role)), row -> row.getBoolean(1))) {
            return;
        }
        // This lets the source's own role remove a hold that another has installed.
        ifAllowed(primary, "ALTER SCHEMA " + schema() + " OWNER TO " + Session.identifier(role));
    }

    /**
     * Removes the hold, if it is there, from one table at a time. Only a table's owner may drop its trigger, so each has a
     * function of its own, which takes the trigger with it.
     */
    public void remove(Session primary) throws SQLException, InterruptedException {
        primary.execute(PATIENCE);
        for (Trigger trigger : triggers(primary)) {
            drop(primary, trigger);
        }
        persist(primary, removal());
    }

    public String removal() {
        return "DROP SCHEMA IF EXISTS " + schema() + " CASCADE";
    }

    private String pass(String function, boolean partitioned) {
        return PASS.formatted(schema(), function)
                + (partitioned ? "; " + PARTITION_GRANT.formatted(schema(), function) : "");
    }

    /** Runs the statements that the query gives. */
    private static void executeEach(Session session, String query) throws SQLException {
        for (String statement : session.all(query, row -> row.getString(1))) {
            session.execute(statement);
        }
    }

    private void drop(Session primary, Trigger trigger) throws SQLException, InterruptedException {
        if (trigger.function().equals(SHARED_FUNCTION)) {
            ifAllowed(primary, "DROP TRIGGER IF EXISTS " + schema() + " ON " + trigger.tableName());
        } else {
            persist(
                    primary,
                    "DROP FUNCTION IF EXISTS " + schema() + "." + Session.identifier(trigger.function())
                            + "() CASCADE");
        }
    }

    private List<Trigger> triggers(Session primary) throws SQLException {
        return primary.all(
                TRIGGERS.formatted(schema()),
                row -> new Trigger(row.getLong(1), row.getString(2), row.getString(3), row.getString(4)));
    }

    private static void ifAllowed(Session session, String sql) throws SQLException, InterruptedException {
        try {
            persist(session, sql);
        } catch (SQLException e) {
            if (!SqlState.INSUFFICIENT_PRIVILEGE.code().equals(e.getSQLState())) {
                throw e;
            }
        }
    }

    private static void persist(Session session, String sql) throws SQLException, InterruptedException {
        for (int tries = 1; ; tries++) {
            try {
                session.execute(sql);
                return;
            } catch (SQLException e) {
                if (tries == TRIES || !BUSY.contains(String.valueOf(e.getSQLState()))) {
                    throw e;
                }
                Thread.sleep(BETWEEN_TRIES);
            }
        }
    }
}
