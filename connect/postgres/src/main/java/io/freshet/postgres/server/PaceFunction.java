package io.freshet.postgres.server;

import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;

/**
 * The function with which a long job waits until Freshet has taken what it has written. Each source's probe shows how far that is in its
 * session's name, which every role may read, and which costs the server no write. So the function has no state and no privilege of its
 * own, and serves all sources of its database. No answer depends on it.
 */
public final class PaceFunction {
    /** A schema that had the name of Freshet's role would come first in that role's search path. */
    private static final String SCHEMA = "freshet_pace";

    /** A query that says whether it is there. */
    public static final String IS_INSTALLED =
            "SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = '" + SCHEMA + "')";

    /**
     * The end of the log may be past a page's header, which a position leaves out. A source has two sessions for a while when its leader
     * changes, or none. Any role can give its session such a name, so only those count that may replicate, as Freshet's must.
     */
    private static final String DEFINITION = """
            CREATE OR REPLACE FUNCTION freshet_pace.keep_pace(timeout interval DEFAULT '1 minute') RETURNS boolean
            LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
            DECLARE
              written numeric := pg_current_wal_insert_lsn() - '0/0';
              began timestamptz := clock_timestamp();
              heard timestamptz := began;
              taken numeric;
            BEGIN
              LOOP
                PERFORM pg_stat_clear_snapshot();
                SELECT min(furthest) INTO taken FROM (
                  SELECT max(split_part(application_name, ' ', 4)::numeric) AS furthest FROM pg_stat_activity
                  WHERE datname = current_database() AND application_name ~ '^freshet [0-9a-f]+ paced [0-9]+$'
                    AND EXISTS (SELECT FROM pg_roles r WHERE pg_has_role(usesysid, r.oid, 'MEMBER')
                      AND (r.rolname = 'rds_replication' OR r.oid = usesysid AND (r.rolreplication OR r.rolsuper)))
                  GROUP BY split_part(application_name, ' ', 2)) sources;
                IF taken >= written - 40 THEN RETURN true; END IF;
                IF taken IS NOT NULL THEN heard := clock_timestamp(); END IF;
                IF clock_timestamp() - began >= timeout OR clock_timestamp() - heard >= '5 seconds' THEN RETURN false; END IF;
                PERFORM pg_sleep(0.02);
              END LOOP;
            END $$;
            GRANT USAGE ON SCHEMA freshet_pace TO PUBLIC;
            GRANT EXECUTE ON FUNCTION freshet_pace.keep_pace TO PUBLIC""";

    /** Whoever owns the schema could run code as every job that calls the function. */
    private static final String STRANGE_OWNER = "SELECT rolname FROM pg_namespace JOIN pg_roles r ON r.oid = nspowner"
            + " WHERE nspname = '" + SCHEMA + "' AND NOT rolsuper AND rolname <> current_user";

    private PaceFunction() {}

    public static void install(Session primary) throws SQLException {
        primary.execute("BEGIN; CREATE SCHEMA IF NOT EXISTS " + SCHEMA);
        List<String> owners = primary.all(STRANGE_OWNER, row -> row.getString(1));
        if (!owners.isEmpty()) {
            throw new SQLException(
                    "the schema " + SCHEMA + " belongs to the role " + owners.getFirst(),
                    SqlState.DUPLICATE_SCHEMA.code());
        }
        primary.execute(DEFINITION + "; COMMIT");
    }

    /** It fails rather than take anything else with it. */
    public static void remove(Session primary) throws SQLException {
        primary.execute("DROP FUNCTION IF EXISTS " + SCHEMA + ".keep_pace; DROP SCHEMA IF EXISTS " + SCHEMA);
    }

    /** A statement that tells jobs how far a source has taken the log. */
    public static String announcement(SourceDef source, ClusterConfig config, long position) {
        long owner = Slot.ownerOf(source, config);
        return "SET application_name = 'freshet " + HexFormat.of().toHexDigits(owner) + " paced " + position + "'";
    }
}
