package io.freshet.postgres.server;

import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What makes a primary's commits wait between the two readings. A deferred trigger takes a weak lock on a view of nothing as
 * each transaction commits, and the probe takes a strong one. Unlike an advisory lock, that needs a privilege, and the weak
 * locks touch no memory that sessions share. Setting a trigger off costs more than the lock, so only writes that come while a sequence is
 * armed do.
 *
 * <p>It all belongs to the role that installed it, so that {@code REASSIGN OWNED} moves it together. The source's role owns
 * nothing, since whoever owns a trigger's function can run code as any writer. It takes and removes the hold through functions.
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
            CREATE OR REPLACE FUNCTION %1$s.remove(part text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
            BEGIN IF part IS NULL THEN %2$s; ELSE EXECUTE format('DROP FUNCTION IF EXISTS %1$s.%%I() CASCADE', part); END IF; END $$;
            REVOKE ALL ON FUNCTION %1$s.remove(text) FROM PUBLIC;
            CREATE OR REPLACE FUNCTION %1$s.is_first() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
              RETURN CASE WHEN current_setting('%1$s.queued', true) = 'on' THEN false
                          ELSE set_config('%1$s.queued', 'on', true) IS NOT NULL END; END $$""";

    /** This comes last, since the hold counts as installed once it is there. */
    private static final String TAKE = """
            CREATE OR REPLACE FUNCTION %1$s.take() RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
            BEGIN LOCK TABLE %1$s.gate IN EXCLUSIVE MODE; RETURN true;
            EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN RETURN false; END $$;
            REVOKE ALL ON FUNCTION %1$s.take() FROM PUBLIC""";

    /** Before version 18 a dump reads the sequence by name. So there it has a second schema, which anyone may use. */
    private static final String OPEN_SCHEMA = """
            CREATE SCHEMA IF NOT EXISTS %2$s; GRANT USAGE ON SCHEMA %2$s TO PUBLIC;
            ALTER SEQUENCE IF EXISTS %1$s.armed SET SCHEMA %2$s""";

    /** A trigger's condition has the writer's privileges. */
    private static final String GRANTS = """
            SELECT unnest(ARRAY['GRANT USAGE ON SCHEMA %1$s TO ' || roles, 'GRANT UPDATE ON ' || armed || ' TO ' || roles,
                'GRANT EXECUTE ON FUNCTION ' || concat_ws(', ', to_regproc('%1$s.take'), '%1$s.remove') || ' TO ' || roles,
                'GRANT SELECT ON ' || armed || ' TO PUBLIC', 'GRANT EXECUTE ON FUNCTION %1$s.is_first() TO PUBLIC'])
            FROM (VALUES (%2$s::text, %3$s)) names(armed, roles)""";

    /**
     * What {@code pg_dump} needs. Whoever can name the gate can keep the hold from being taken, since merely preparing a
     * statement locks it. So these go only to owners, who can do that through their tables anyway. A grant by name keeps
     * its role from being dropped, so it is given only where a dump names something in the schema: a gate that is a table.
     */
    private static final String DUMP_GRANTS = """
            SELECT format('GRANT USAGE ON SCHEMA %1$s TO %%1$s; GRANT SELECT ON %1$s.gate TO %%1$s', role)
            FROM (SELECT 'pg_database_owner' UNION SELECT relowner::regrole::text FROM pg_class
                  WHERE oid = ANY (%2$s) AND NOT pg_has_role(relowner, 'pg_database_owner', 'USAGE')
                    AND (SELECT relkind <> 'v' FROM pg_class WHERE oid = '%1$s.gate'::regclass)) owners(role)""";

    /** Default privileges may have given these away, and an earlier release did. */
    private static final String REVOCATIONS = """
            SELECT DISTINCT format('REVOKE ALL ON %%s FROM %%s', what, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END)
            FROM (SELECT 'SCHEMA %1$s', nspowner, nspacl FROM pg_namespace WHERE nspname = '%1$s'
                  UNION ALL SELECT 'TABLE %1$s.gate', relowner, relacl FROM pg_class WHERE oid = '%1$s.gate'::regclass
                  UNION ALL SELECT 'SEQUENCE ' || oid::regclass, relowner, relacl FROM pg_class WHERE oid = %2$s
                  UNION ALL SELECT 'FUNCTION ' || oid::regprocedure, proowner, proacl FROM pg_proc
                            WHERE oid IN (to_regproc('%1$s.take'), to_regproc('%1$s.remove'))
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
            WHEN (%4$s pg_sequence_last_value('%5$s') IS NOT NULL AND %1$s.is_first())
            EXECUTE FUNCTION %1$s.%2$s()""";

    /** Before version 18 it is an error to read a sequence without the privilege, which a dump may be restored without. */
    private static final String GUARD = """
            SELECT CASE WHEN current_setting('server_version_num')::int >= 180000 THEN ''
                        ELSE 'has_sequence_privilege(''%s''::regclass, ''SELECT'') AND' END""";

    /** An earlier release's sequence is unlogged. On some servers a promotion spoils such a one, and each trigger would then fail. */
    private static final String LOGGING = """
            SELECT format('ALTER SEQUENCE %%s SET LOGGED', oid::regclass) FROM pg_class WHERE oid = %s AND relpersistence = 'u'""";

    /** Its owner can stop every writer, or drop every trigger. */
    private static final String SEQUENCE_HANDOVER = """
            SELECT format('ALTER SEQUENCE %%s OWNER TO %%s', armed.oid::regclass, gate.relowner::regrole) FROM pg_class armed, pg_class gate
            WHERE armed.oid = %s AND gate.oid = to_regclass('%s.gate') AND armed.relowner <> gate.relowner""";

    private static final String TRIGGERS = """
            SELECT tgrelid, tgrelid::regclass, proname, tgname FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
            WHERE starts_with(tgname, '%s') AND tgparentid = 0""";

    /**
     * Gives the gate's owner what a superuser has added since, and the schema that an earlier release gave to the source's role. It
     * gets a trigger's function only if it could have made that trigger itself, and never a third role's, whose code would gain its rights.
     */
    private static final String HANDOVERS = """
            SELECT format('ALTER %%s OWNER TO %%s', what, relowner::regrole) FROM pg_class, LATERAL (
              SELECT 'SCHEMA ' || nspname, nspowner FROM pg_namespace WHERE nspname IN ('%1$s', '%2$s')
              UNION ALL SELECT 'FUNCTION ' || p.oid::regprocedure, proowner FROM pg_proc p
              WHERE pronamespace = '%1$s'::regnamespace
                AND proowner IN (SELECT oid FROM pg_roles WHERE rolsuper OR rolname = current_user)
                AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgfoid = p.oid AND NOT has_table_privilege(relowner, tgrelid, 'TRIGGER'))
            ) objects(what, owner) WHERE oid = '%1$s.gate'::regclass AND owner <> relowner""";

    /**
     * Whether the hold has, or would get, parts that can't belong to one role, and this role can take it over. The gate's owner
     * would run code as the writers of a table that it has no right to, and another owner's function may not reach the gate.
     */
    private static final String IS_SPLIT = """
            SELECT FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
              SELECT bool_and(has_table_privilege(relowner, id, 'TRIGGER')) AS its, bool_and(has_table_privilege(id, 'TRIGGER')) AS own
              FROM unnest(%2$s) id) rights
            WHERE relname = 'gate' AND nspname = '%1$s'
              AND own AND pg_has_role(nspowner, 'USAGE') AND has_database_privilege(current_database(), 'CREATE')
              AND (NOT its OR EXISTS (SELECT FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
                                      WHERE pronamespace = n.oid AND pg_has_role(proowner, 'USAGE') AND NOT pg_has_role(proowner, relowner, 'USAGE')))""";

    /** The gate is made anew, since its owner could have made it a view of anything. */
    private static final String TAKEOVERS = """
            SELECT format('ALTER SCHEMA %%s OWNER TO CURRENT_USER', nspname) FROM pg_namespace WHERE nspname IN ('%1$s', '%2$s')
            UNION ALL SELECT format('DROP %%s %1$s.gate CASCADE', CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END)
            FROM pg_class WHERE oid = '%1$s.gate'::regclass""";

    private static final String TRIGGER_FUNCTIONS = """
            SELECT proname, has_function_privilege('public', oid, 'EXECUTE') FROM pg_proc
            WHERE pronamespace = '%s'::regnamespace AND pronargs = 0 AND proname ~ '^(%s|%s[0-9]+)$'""";

    private static final String FORBIDDEN = """
            SELECT oid::regclass FROM pg_class c WHERE oid = ANY (%s) AND NOT has_table_privilege(oid, 'TRIGGER')
              AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND starts_with(tgname, '%s_'))""";

    /** A hold of an earlier release has no such function, and its schema's owner needs none. */
    private static final String REMOVES_BY_FUNCTION = """
            SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
            WHERE proname = 'remove' AND nspname = '%s' AND NOT pg_has_role(nspowner, 'USAGE')""";

    /** The one function that an earlier release made for all the triggers. */
    private static final String SHARED_FUNCTION = "pass";

    private static final String OWN_FUNCTION = "wait_";

    private static final int DUMPS_BY_OID = 180000;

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
        return "setval(" + sequence() + ", 1, " + armed + ")";
    }

    /** An expression that says whether the hold is installed. */
    public String isInstalled() {
        return "EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace"
                + " WHERE proname = 'take' AND nspname = '" + schema() + "')";
    }

    /** An expression that says whether any of it is there. */
    public String hasTraces() {
        return "to_regnamespace('" + schema() + "') IS NOT NULL";
    }

    /**
     * Installs the hold, or extends it to the tables that lack it. Each table is locked alone, for an instant. If a first installation
     * fails, what it has made is removed. It gives notices.
     */
    public List<String> install(Session primary, Layout layout) throws SQLException, InterruptedException {
        String tables =
                Session.oids(layout.tables().stream().map(Layout.Table::oid).toList());
        List<String> forbidden = primary.all(FORBIDDEN.formatted(tables, schema()), row -> row.getString(1));
        if (!forbidden.isEmpty()) {
            throw new SQLException(
                    "permission denied for table " + String.join(", ", forbidden),
                    SqlState.INSUFFICIENT_PRIVILEGE.code());
        }
        primary.execute(ShortLocks.PATIENCE);
        if (!primary.all(IS_SPLIT.formatted(schema(), tables), _ -> true).isEmpty()) {
            takeOver(primary);
        }
        List<String> notices = alterSequence(
                primary,
                SEQUENCE_HANDOVER.formatted(sequence(), schema()),
                "still has another owner (%s), who can make writes wait: run INSTALL HOLD again as a superuser");
        boolean isNew = !primary.one("SELECT " + isInstalled(), row -> row.getBoolean(1));
        primary.execute("BEGIN; " + GATE.formatted(schema(), removal()));
        if (primary.one("SELECT " + sequence() + " IS NULL", row -> row.getBoolean(1))) {
            primary.execute("CREATE SEQUENCE " + schema() + ".armed");
        }
        if (primary.one("SHOW server_version_num", row -> row.getInt(1)) < DUMPS_BY_OID) {
            primary.execute(OPEN_SCHEMA.formatted(schema(), openSchema()));
        }
        grantAndCommit(primary, tables);
        try {
            addTriggers(primary, layout);
        } catch (SQLException e) {
            try {
                if (isNew) {
                    remove(primary);
                }
            } catch (SQLException again) {
                // What is left is never armed, and goes with the source.
                e.addSuppressed(again);
            }
            throw e;
        }
        primary.execute("BEGIN; " + TAKE.formatted(schema()));
        grantAndCommit(primary, tables);
        notices.addAll(
                alterSequence(
                        primary,
                        LOGGING.formatted(sequence()),
                        "is still unlogged (%s), which can make writes fail after a promotion: run INSTALL HOLD again as its owner"));
        return notices;
    }

    /** Makes the hold this role's, in one transaction that locks no table. Every function gets its body anew, so no other role's code gains rights. */
    private void takeOver(Session primary) throws SQLException, InterruptedException {
        List<String> statements =
                new ArrayList<>(primary.all(TAKEOVERS.formatted(schema(), openSchema()), row -> row.getString(1)));
        List<String> functions = new ArrayList<>(List.of("remove(text)", "is_first()"));
        statements.add(GATE.formatted(schema(), removal()));
        if (primary.one("SELECT " + isInstalled(), row -> row.getBoolean(1))) {
            statements.add(TAKE.formatted(schema()));
            functions.add("take()");
        }
        for (Map.Entry<String, Boolean> function : primary.all(
                TRIGGER_FUNCTIONS.formatted(schema(), SHARED_FUNCTION, OWN_FUNCTION),
                row -> Map.entry(row.getString(1), row.getBoolean(2)))) {
            statements.add(pass(function.getKey(), function.getValue()));
            functions.add(function.getKey() + "()");
        }
        functions.forEach(
                function -> statements.add("ALTER FUNCTION " + schema() + "." + function + " OWNER TO CURRENT_USER"));
        ShortLocks.persist(primary, String.join("; ", statements));
    }

    /** Each writer locks the sequence until it commits, so one long transaction on any table prevents this. That gives a notice. */
    private static List<String> alterSequence(Session primary, String query, String ifNot)
            throws SQLException, InterruptedException {
        List<String> notices = new ArrayList<>();
        for (String statement : primary.all(query, row -> row.getString(1))) {
            try {
                ShortLocks.persist(primary, statement);
            } catch (SQLException e) {
                notices.add("the hold is installed, but its sequence " + ifNot.formatted(Sessions.describe(e))
                        + ", when no long transaction is open");
            }
        }
        return notices;
    }

    private void grantAndCommit(Session primary, String tables) throws SQLException {
        for (String handover : primary.all(HANDOVERS.formatted(schema(), openSchema()), row -> row.getString(1))) {
            primary.execute(
                    "DO " + Session.literal("BEGIN " + handover + "; EXCEPTION WHEN insufficient_privilege THEN END"));
        }
        String roles = source.servers().stream()
                .map(server -> Session.identifier(server.user()))
                .distinct()
                .collect(Collectors.joining(", "));
        executeEach(primary, REVOCATIONS.formatted(schema(), sequence()));
        executeEach(primary, DUMP_GRANTS.formatted(schema(), tables));
        executeEach(primary, GRANTS.formatted(schema(), sequence(), Session.literal(roles)));
        primary.execute("COMMIT");
    }

    private void addTriggers(Session primary, Layout layout) throws SQLException, InterruptedException {
        for (Trigger trigger : triggers(primary)) {
            // An earlier release gave them all one name.
            if (!trigger.function().startsWith(OWN_FUNCTION) || trigger.name().equals(schema())) {
                drop(primary, trigger);
            }
        }
        String sequence = primary.one("SELECT " + sequence(), row -> row.getString(1));
        String guard = primary.one(GUARD.formatted(sequence), row -> row.getString(1));
        List<Trigger> triggers = triggers(primary);
        if (triggers.stream().anyMatch(trigger -> trigger.function().equals(SHARED_FUNCTION))) {
            primary.execute(pass(SHARED_FUNCTION, layout.tables().stream().anyMatch(Layout.Table::partitioned)));
        }
        for (Layout.Table table : layout.tables()) {
            if (triggers.stream().noneMatch(trigger -> trigger.table() == table.oid())) {
                String function = OWN_FUNCTION + table.oid();
                ShortLocks.persist(
                        primary,
                        pass(function, table.partitioned()) + "; "
                                + TRIGGER.formatted(schema(), function, table.sqlName(), guard, sequence));
            }
        }
    }

    /**
     * Removes the hold, if it is there, from one table at a time. Only a table's owner may drop its trigger, so each has a
     * function of its own, which takes the trigger with it.
     */
    public void remove(Session primary) throws SQLException, InterruptedException {
        primary.execute(ShortLocks.PATIENCE);
        for (Trigger trigger : triggers(primary)) {
            drop(primary, trigger);
        }
        dropPart(primary, "NULL", removal());
    }

    public String removal() {
        return "DROP SCHEMA IF EXISTS " + schema() + ", " + openSchema() + " CASCADE";
    }

    private String openSchema() {
        return "freshet_flag_" + HexFormat.of().toHexDigits(owner);
    }

    /** An expression for the sequence, wherever it is. */
    private String sequence() {
        return "coalesce(to_regclass('" + openSchema() + ".armed'), to_regclass('" + schema() + ".armed'))";
    }

    private void dropPart(Session primary, String part, String statement) throws SQLException, InterruptedException {
        boolean directly =
                primary.all(REMOVES_BY_FUNCTION.formatted(schema()), _ -> true).isEmpty();
        ShortLocks.persist(primary, directly ? statement : "SELECT " + schema() + ".remove(" + part + ")");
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
            ShortLocks.ifAllowed(primary, "DROP TRIGGER IF EXISTS " + schema() + " ON " + trigger.tableName());
        } else {
            dropPart(
                    primary,
                    Session.literal(trigger.function()),
                    "DROP FUNCTION IF EXISTS " + schema() + "." + Session.identifier(trigger.function())
                            + "() CASCADE");
        }
    }

    private List<Trigger> triggers(Session primary) throws SQLException {
        return primary.all(
                TRIGGERS.formatted(schema()),
                row -> new Trigger(row.getLong(1), row.getString(2), row.getString(3), row.getString(4)));
    }
}
