package io.freshet.postgres.server;

import io.freshet.core.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;

/** Runs DDL on a busy PostgreSQL server, without making its users queue behind it. */
final class ShortLocks {
    /** Waiting for a table's lock makes its readers and writers queue behind, so the wait is short, and is tried again. */
    static final String PATIENCE = "SET lock_timeout = '50ms'";

    private static final int TRIES = 40;

    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

    private static final Set<String> BUSY = Set.of("55P03", "40P01");

    private ShortLocks() {}

    static void ifAllowed(Session session, String sql) throws SQLException, InterruptedException {
        try {
            persist(session, sql);
        } catch (SQLException e) {
            if (!SqlState.INSUFFICIENT_PRIVILEGE.code().equals(e.getSQLState())) {
                throw e;
            }
        }
    }

    static void persist(Session session, String sql) throws SQLException, InterruptedException {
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
