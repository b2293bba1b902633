package io.freshet.postgres.server;

import io.freshet.core.SqlState;
import io.freshet.plan.SourceDef;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/**
 * What makes a primary's commits wait between the two readings. A deferred trigger takes a shared advisory lock as each
 * transaction commits, and the probe takes that lock exclusively. It lives in a schema of its own.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
public record Hold(SourceDef source) {
    /**
     * For the session that takes the hold. PostgreSQL itself ends the wait for the lock, and ends the session if it
     * sits on the lock, so no failure of Freshet's can make a commit wait longer than the two together.
     */
    public static final String LIMITS = "SET lock_timeout = '50ms'; SET idle_in_transaction_session_timeout = '100ms'";

    private static final String FUNCTIONS = """
            CREATE SCHEMA IF NOT EXISTS %1$s;
            GRANT USAGE ON SCHEMA %1$s TO PUBLIC;
            CREATE OR REPLACE FUNCTION %1$s.pass() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE taken pg_catalog.text := pg_catalog.pg_advisory_xact_lock_shared(%2$d);
            BEGIN RETURN NULL; END $$;
            CREATE OR REPLACE FUNCTION %1$s.take() RETURNS boolean LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_catalog.pg_advisory_xact_lock(%2$d); RETURN true;
            EXCEPTION WHEN lock_not_available THEN RETURN false; END $$;
            GRANT EXECUTE ON FUNCTION %1$s.take() TO PUBLIC""";

    /** The condition queues the trigger once for each transaction, however many rows it changes. */
    private static final String TRIGGER = """
            CREATE CONSTRAINT TRIGGER %1$s AFTER INSERT OR UPDATE OR DELETE ON %2$s
            DEFERRABLE INITIALLY DEFERRED FOR EACH ROW
            WHEN (CASE WHEN current_setting('%1$s.queued', true) = 'on' THEN false
                       ELSE set_config('%1$s.queued', 'on', true) IS NOT NULL END)
            EXECUTE FUNCTION %1$s.pass()""";

    /** Waiting for a table's lock makes its writers queue behind, so the wait is short, and is tried again. */
    private static final String PATIENCE = "SET lock_timeout = '200ms'";

    private static final int TRIES = 20;
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(300);
    private static final Set<String> BUSY = Set.of("55P03", "40P01");

    public String schema() {
        return "freshet_hold_" + HexFormat.of().toHexDigits(source.id());
    }

    /** An expression that takes the hold for the rest of its transaction, and says whether it could. */
    public String take() {
        return schema() + ".take()";
    }

    /** An expression that says whether the hold is installed. */
    public String isInstalled() {
        return "EXISTS (SELECT FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace"
                + " WHERE proname = 'take' AND nspname = '" + schema() + "')";
    }

    /** Installs the hold, or extends it to the tables that lack it. Each table is locked alone, for an instant. */
    public void install(Session primary, Layout layout) throws SQLException, InterruptedException {
        primary.execute(PATIENCE + "; " + FUNCTIONS.formatted(schema(), source.id()));
        handOver(primary);
        List<Long> covered =
                primary.all("SELECT tgrelid FROM pg_trigger WHERE tgname = '" + schema() + "'", row -> row.getLong(1));
        for (Layout.Table table : layout.tables()) {
            if (!covered.contains(table.oid())) {
                persist(primary, TRIGGER.formatted(schema(), table.sqlName()));
            }
        }
    }

    /** Removes the hold, if it is there. */
    public void remove(Session primary) throws SQLException, InterruptedException {
        primary.execute(PATIENCE);
        // Dropping the schema takes the triggers with it, which their maker could not drop unless it owned the tables.
        persist(primary, removal());
    }

    public String removal() {
        return "DROP SCHEMA IF EXISTS " + schema() + " CASCADE";
    }

    /** Lets the source's own role remove a hold that another has installed, if that one may give its schema away. */
    private void handOver(Session primary) throws SQLException {
        try {
            primary.execute("ALTER SCHEMA " + schema() + " OWNER TO "
                    + Session.identifier(source.servers().getFirst().user()));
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
