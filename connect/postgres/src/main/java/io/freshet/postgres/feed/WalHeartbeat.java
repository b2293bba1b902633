package io.freshet.postgres.feed;

import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an idle primary write to its log, when something waits for that. A standby can make a slot only at a record of the
 * running transactions, which a busy primary writes every 15 s and an idle one never.
 */
final class WalHeartbeat {
    private static final Logger LOG = LoggerFactory.getLogger(WalHeartbeat.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(300);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MESSAGE_BYTES = 1 << 20;

    /** More than this may not fit on the server's disk, so it is left to an operator. */
    private static final long MOST_FILLING_BYTES = 1L << 30;

    private static final String MAY_ASK = "SELECT has_function_privilege('pg_log_standby_snapshot()', 'EXECUTE')";

    interface Creation {
        long run() throws SQLException, InterruptedException;
    }

    private final Sessions sessions;
    private final Servers servers;
    private final Semaphore nudging = new Semaphore(1);

    WalHeartbeat(Sessions sessions, Servers servers) {
        this.sessions = sessions;
        this.servers = servers;
    }

    /** Asks the primary for such records for as long as a slot is being made. */
    long create(Creation creation) throws SQLException, InterruptedException {
        Thread asking = Thread.ofVirtual().start(() -> {
            for (Duration pause = FIRST_PAUSE;
                    rest(pause);
                    pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE))) {
                ask(true);
            }
        });
        try {
            return creation.run();
        } finally {
            asking.interrupt();
        }
    }

    /** Has the primary's log move on, unless that was asked for a moment ago. It does not wait. */
    void nudge() {
        if (nudging.tryAcquire()) {
            Thread.ofVirtual().start(() -> {
                ask(false);
                rest(FIRST_PAUSE.multipliedBy(10));
                nudging.release();
            });
        }
    }

    /** Fills the primary's log until it has passed a position, unless that is far off. */
    void pass(long position) throws SQLException {
        Sighting primary = servers.within(TIMEOUT).primary();
        if (primary == null || primary.position() > position || position - primary.position() > MOST_FILLING_BYTES) {
            return;
        }
        try (Session session = sessions.open(primary.server(), TIMEOUT)) {
            for (long left; (left = position - session.position()) >= 0; ) {
                session.execute(Slot.writingToLog(Math.min(left, MESSAGE_BYTES)));
            }
        }
    }

    /** Does nothing without the grant. */
    static void logRunningTransactions(Session primary) throws SQLException {
        if (primary.one(MAY_ASK, row -> row.getBoolean(1))) {
            primary.execute("SELECT pg_log_standby_snapshot()");
        }
    }

    private void ask(boolean forSlot) {
        Sighting primary = servers.within(TIMEOUT).primary();
        if (primary == null) {
            return;
        }
        try (Session session = sessions.open(primary.server(), TIMEOUT)) {
            // Without the grant, writing anything at all makes the primary log one within 15 s.
            if (forSlot) {
                logRunningTransactions(session);
            }
            session.execute(Slot.FLUSH_LOG);
        } catch (SQLException e) {
            LOG.debug("Could not make the primary write: {}", Sessions.describe(e));
        }
    }

    private static boolean rest(Duration pause) {
        try {
            Thread.sleep(pause);
            return true;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
