package io.freshet.postgres.server;

import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells which leader of a source a session locks tables for. DDL waits for those locks, and the tables' writers wait behind
 * it, so they must not outlast a leader that is paused or cut off. The mark is a shared advisory lock with these two keys.
 */
public record CopyMark(int source, int leader) {
    private static final Logger LOG = LoggerFactory.getLogger(CopyMark.class);

    /** Has the server end a session whose node has neither read from it nor written to it for a minute. */
    public static final String LIMIT_SILENCE =
            "SET tcp_user_timeout = '60s'; SET idle_in_transaction_session_timeout = '60s'";

    public static CopyMark ofNewLeader(Slot slot) {
        return new CopyMark(
                slot.name().hashCode() & Integer.MAX_VALUE,
                ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
    }

    /** Call it outside any transaction. */
    public void putOn(Session session) throws SQLException {
        tryIn(session, "SELECT pg_try_advisory_lock_shared(" + source + ", " + leader + ")");
    }

    /** Ends the sessions of the source's other leaders on this server. */
    public void endOthers(Session session) throws SQLException {
        tryIn(session, """
                SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
                WHERE locktype = 'advisory' AND objsubid = 2 AND classid = %d AND objid <> %d AND datname = current_database()
                  AND usename = session_user AND application_name = current_setting('application_name')""".formatted(source, leader));
    }

    /** The role needn't be allowed these. Only {@link #LIMIT_SILENCE} then ends an earlier leader's sessions. */
    private static void tryIn(Session session, String sql) throws SQLException {
        try {
            session.execute(sql);
        } catch (SQLException e) {
            if (Sessions.isOutage(e)) {
                throw e;
            }
            LOG.warn("A paused leader's copies can't be ended at once: {}", Sessions.describe(e));
        }
    }
}
