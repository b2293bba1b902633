package io.freshet.postgres.server;

import io.freshet.catalog.SourceDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;

/**
 * A source's logical replication slot, which has the same name on each server that has one. A standby's copy of a failover slot
 * counts only once that standby is promoted: until then nobody may use, move or drop it.
 */
public record Slot(String name) {
    /**
     * Flushes the primary's log, which a commit does only if its transaction has written. It writes a message and rolls that
     * back, so it touches no table, and no consumer of messages is sent one.
     */
    public static final String FLUSH_LOG = writingToLog(0);

    private static final int NAME_PART = 36;
    private static final Duration RELEASE_WAIT = Duration.ofSeconds(5);
    private static final Duration RELEASE_POLL = Duration.ofMillis(10);

    /** Version 16 has neither of the columns that this is asked for. */
    private static final String FLAG = "coalesce((to_jsonb(slots) -> '%s')::boolean, false)";

    /**
     * A slot as its server describes it.
     *
     * @param lost whether the server has given up the log or the catalog rows that it needs
     * @param confirmed decoding can't start before this
     * @param keptBytes how much log the server keeps for it
     * @param failover whether standbys that synchronize slots keep a copy of it
     */
    public record State(boolean lost, long confirmed, long keptBytes, boolean failover) {
        /** Whether decoding can go on from this position without a gap. */
        public boolean reaches(long position) {
            return !lost && confirmed > 0 && confirmed <= position;
        }
    }

    /** As {@link #FLUSH_LOG}, with a message of this size. */
    public static String writingToLog(long bytes) {
        return "BEGIN; SAVEPOINT unsent; SELECT pg_logical_emit_message(true, 'freshet', repeat(' ', " + bytes
                + ")); ROLLBACK TO unsent; COMMIT";
    }

    /** The source's slot in the cluster that has this configuration, which must be a node's own. */
    public static Slot of(SourceDef source, ClusterConfig config) {
        String name = source.name().substring(0, Math.min(source.name().length(), NAME_PART));
        return new Slot("freshet_" + name + "_" + HexFormat.of().toHexDigits(ownerOf(source, config)));
    }

    /** A cluster that was restored from a backup must share nothing on the servers with the one that was backed up. */
    static long ownerOf(SourceDef source, ClusterConfig config) {
        return source.id() ^ config.get(ClusterSetting.HISTORY_BASE);
    }

    public Optional<State> state(Session session) throws SQLException {
        return session
                .all(
                        """
                SELECT wal_status = 'lost' OR conflicting, confirmed_flush_lsn - '0/0',
                       CASE WHEN pg_is_in_recovery() THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
                            ELSE pg_current_wal_lsn() END - restart_lsn,
                """ + FLAG.formatted("failover") + " " + row(),
                        row -> new State(row.getBoolean(1), row.getLong(2), row.getLong(3), row.getBoolean(4)))
                .stream()
                .findFirst();
    }

    /**
     * Makes a primary's slot a failover slot, or an ordinary one, and says whether the server took that. Nobody may be using it.
     *
     * @param session opened for replication
     */
    public boolean setFailover(Session session, boolean failover) throws SQLException {
        String differs = " AND NOT pg_is_in_recovery() AND (to_jsonb(slots) -> 'failover')::boolean <> " + failover;
        return session.all("SELECT " + row() + differs, _ -> true).isEmpty()
                || session.accepts("ALTER_REPLICATION_SLOT " + name + " (FAILOVER " + failover + ")");
    }

    /** Whether the slot was made in another database than the session's, as one that had its name. */
    public boolean isOfAnotherDatabase(Session session) throws SQLException {
        return !session.all("SELECT 1 " + row() + " AND database <> current_database()", _ -> true)
                .isEmpty();
    }

    /** The server keeps its log from here on for the slot. That is nowhere if it has no such slot. */
    public long restartPoint(Session session) throws SQLException {
        return session
                .all("SELECT restart_lsn - '0/0' " + row() + " AND restart_lsn IS NOT NULL", row -> row.getLong(1))
                .stream()
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Makes the slot afresh, which waits for the transactions that are running. It has the commits after the position that this gives. */
    public long create(Session session) throws SQLException, InterruptedException {
        drop(session);
        return session.one(
                "CREATE_REPLICATION_SLOT " + name + " LOGICAL pgoutput (SNAPSHOT 'nothing')",
                row -> Session.parseLsn(row.getString(2)));
    }

    public void advance(Session session, long position) throws SQLException {
        session.execute("SELECT pg_replication_slot_advance(slot_name, '" + Session.lsn(position) + "') " + row());
    }

    /** Drops the slot, if the server has it. */
    public void drop(Session session) throws SQLException, InterruptedException {
        release(session);
        session.execute("SELECT pg_drop_replication_slot(slot_name) " + row());
    }

    /** Ends the session that is using the slot, which may be a paused or cut-off leader's. A role that may not can only wait for the server to. */
    public void release(Session session) throws SQLException, InterruptedException {
        String inUse = row() + " AND active_pid IS NOT NULL";
        long polls = RELEASE_WAIT.dividedBy(RELEASE_POLL);
        while (!session.all("SELECT " + inUse, _ -> true).isEmpty() && polls-- > 0) {
            if (session.one("SELECT " + LeaderMark.MAY_END_SESSIONS, row -> row.getBoolean(1))) {
                session.execute("SELECT pg_terminate_backend(active_pid) " + inUse);
            }
            Thread.sleep(RELEASE_POLL);
        }
    }

    private String row() {
        return "FROM pg_replication_slots slots WHERE slot_name = '" + name + "' AND NOT (pg_is_in_recovery() AND "
                + FLAG.formatted("synced") + ")";
    }
}
