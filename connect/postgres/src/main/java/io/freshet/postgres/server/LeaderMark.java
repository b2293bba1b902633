package io.freshet.postgres.server;

import io.freshet.catalog.SourceDef;
import io.freshet.core.SqlState;
import io.freshet.runtime.config.ClusterConfig;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which leader of a source a session belongs to. Sessions hold locks, snapshots and WAL senders, which must not outlast
 * a leader that is paused or cut off. The mark is two shared advisory locks: one with the source's key, one with the leader's.
 */
public final class LeaderMark {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderMark.class);

    /** Has the server end a session whose node has neither read from it nor written to it for a minute. */
    public static final String LIMIT_SILENCE =
            "SET tcp_user_timeout = '60s'; SET idle_in_transaction_session_timeout = '60s'";

    static final String MAY_END_SESSIONS = "has_function_privilege('pg_terminate_backend(int, bigint)', 'EXECUTE')";

    private static final Duration END_WAIT = Duration.ofSeconds(1);
    private static final Duration END_POLL = Duration.ofMillis(5);
    /** A later session may get the same pid. */
    private static final String IDENTITY = "pid || ' ' || backend_start";

    /** The right to end the source's other sessions. */
    public interface Authority {
        /** True only if it still held at some instant after this call began. */
        boolean isConfirmed() throws InterruptedException;
    }

    private final long source;
    private final long leader = ThreadLocalRandom.current().nextLong();
    private final Authority authority;
    private volatile boolean denied;

    LeaderMark(long source, Authority authority) {
        this.source = source;
        this.authority = authority;
    }

    /** Makes a mark that no session has yet. */
    public static LeaderMark of(SourceDef source, ClusterConfig config, Authority authority) {
        return new LeaderMark(Slot.ownerOf(source, config), authority);
    }

    /**
     * Ends the sessions of the source's other leaders on this server. It lists them first and has its authority confirmed
     * afterwards, so none on the list can be a later leader's, however long this one is paused in between.
     *
     * @return false if there are some, and the authority was not confirmed
     */
    public boolean endOthers(Session session) throws SQLException, InterruptedException {
        List<String> others = tryIn(session, """
                SELECT quote_literal(%s) FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND objsubid = 2 AND datname = current_database()
                  AND usename = session_user AND application_name = current_setting('application_name')
                GROUP BY pid, backend_start HAVING bool_or(%s) AND NOT bool_or(%s)""".formatted(IDENTITY, hasKey(source), hasKey(leader)));
        if (others.isEmpty()) {
            return true;
        }
        if (!authority.isConfirmed()) {
            return false;
        }
        String terminate = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE " + IDENTITY + " IN ("
                + String.join(", ", others) + ")";
        long deadline = System.nanoTime() + END_WAIT.toNanos();
        while (!tryIn(session, terminate).isEmpty() && System.nanoTime() - deadline < 0) {
            Thread.sleep(END_POLL);
        }
        return true;
    }

    /**
     * The leader's lock comes first, or the session would look like another's for an instant. It may then idle for ever, if the next
     * leader will be able to end it.
     */
    void putOn(Session session) throws SQLException {
        tryIn(session, """
                SELECT CASE WHEN NOT %s THEN NULL WHEN NOT %s THEN NULL
                  WHEN %s
                    AND has_table_privilege('pg_locks', 'SELECT') AND has_table_privilege('pg_stat_activity', 'SELECT')
                  THEN set_config('idle_session_timeout', '0', false) END""".formatted(lock(leader), lock(source), MAY_END_SESSIONS));
    }

    private static String lock(long key) {
        return "pg_try_advisory_lock_shared(" + (int) (key >> Integer.SIZE) + ", " + (int) key + ")";
    }

    private static String hasKey(long key) {
        return "(classid::int8 << 32 | objid::int8) = " + key;
    }

    /** The role needn't be allowed these. Only {@link #LIMIT_SILENCE} then ends an earlier leader's sessions. */
    private List<String> tryIn(Session session, String sql) throws SQLException {
        try {
            return denied ? List.of() : session.all(sql, row -> String.valueOf(row.getString(1)));
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            denied = SqlState.INSUFFICIENT_PRIVILEGE.code().equals(e.getSQLState());
            LOG.warn("A paused leader's sessions can't be ended at once: {}", Sessions.describe(e));
            return List.of();
        }
    }
}
