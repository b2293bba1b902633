package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby can make a slot only at a record of the running transactions, which a busy primary writes every 15 s and an
 * idle one never. So the primary is asked for one while a slot is being made.
 */
record Hastener(Sessions sessions, Servers servers) {
    private static final Logger LOG = LoggerFactory.getLogger(Hastener.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
    private static final Duration PAUSE = Duration.ofMillis(300);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final String MAY_ASK = "SELECT has_function_privilege('pg_log_standby_snapshot()', 'EXECUTE')";

    Slot.Start create(Slot slot, Session session, boolean withSnapshot) throws SQLException, InterruptedException {
        Thread asking = Thread.ofVirtual().start(this::keepAsking);
        try {
            return slot.create(session, withSnapshot);
        } finally {
            asking.interrupt();
        }
    }

    private void keepAsking() {
        try {
            for (Thread.sleep(FIRST_PAUSE); ; Thread.sleep(PAUSE)) {
                Sighting primary = servers.within(TIMEOUT).primary();
                if (primary != null) {
                    ask(primary.server());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void ask(SourceDef.Server primary) {
        try (Session session = sessions.open(primary, TIMEOUT)) {
            // Without the grant, writing anything at all makes the primary log one within 15 s.
            boolean granted = session.one(MAY_ASK, row -> row.getBoolean(1));
            session.execute((granted ? "SELECT pg_log_standby_snapshot(); " : "") + Slot.FLUSH_LOG);
        } catch (SQLException e) {
            LOG.debug("Could not hasten a slot: {}", Sessions.describe(e));
        }
    }
}
