package io.freshet.postgres.feed;

import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a takeover short. A new stream reads the log again from its slot's restart point, which moves only at a record of
 * the running transactions. Left to itself a primary writes one every 15 s, however much else it has written.
 */
record RestartPoint(Sessions sessions, Servers servers) {
    private static final Logger LOG = LoggerFactory.getLogger(RestartPoint.class);
    private static final Duration PERIOD = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    /** A server reads this much again in about a tenth of a second. */
    private static final long BYTES_BETWEEN_RECORDS = 8 << 20;

    /** Returns only when the thread is interrupted. */
    void keepNear(BooleanSupplier streaming) throws InterruptedException {
        for (long askedAt = 0; ; Thread.sleep(PERIOD)) {
            Sighting primary = servers.within(TIMEOUT).primary();
            if (primary == null
                    || !streaming.getAsBoolean()
                    || Math.abs(primary.position() - askedAt) < BYTES_BETWEEN_RECORDS) {
                continue;
            }
            askedAt = primary.position();
            try (Session session = sessions.open(primary.server(), TIMEOUT)) {
                WalHeartbeat.logRunningTransactions(session);
            } catch (SQLException e) {
                LOG.debug("Could not have the primary log its transactions: {}", Sessions.describe(e));
            }
        }
    }
}
