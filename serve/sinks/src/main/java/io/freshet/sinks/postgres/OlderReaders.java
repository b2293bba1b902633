package io.freshet.sinks.postgres;

import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.TargetException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A table that has been rewritten looks empty to every snapshot from before. So its frontier is withdrawn first, and the snapshots that
 * may still have that are waited for, with no lock on the table. For later ones there are {@link FrozenRows}.
 */
final class OlderReaders {
    /** So that an ordinary statement has ended. */
    private static final int POLLS = 20;

    /** A standby's readers show in its sender or its slot, if it has {@code hot_standby_feedback}. Every role sees all of this. */
    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String READERS = """
            SELECT who FROM %s withdrawn, (
                SELECT concat_ws(' ', a.pid, virtualxid), backend_xmin FROM pg_stat_activity a
                LEFT JOIN pg_locks l ON l.pid = a.pid AND virtualxid = virtualtransaction AND a.datname IS NOT NULL
                WHERE coalesce(datname = current_database(), true) AND usesysid IS NOT NULL AND a.pid <> pg_backend_pid()
                UNION ALL SELECT slot_name, xmin FROM pg_replication_slots WHERE slot_type = 'physical' AND active) readers(who, oldest)
            WHERE table_name = ? AND age(oldest) >= age(withdrawn.xmin)""";

    private OlderReaders() {}

    /** Returns only if none is left. The open transaction must have locked the progress, and changed nothing. */
    static void outlast(TableSession session, ProgressRow.Contents found, Permit permit)
            throws SQLException, TargetException {
        if (found.shown() != null) {
            session.progress().forgetFrontier();
            session.connection().commit(permit);
            throw new TargetException(TargetException.Kind.MOVED, "a column is due to get another type");
        }
        // Under a long transaction every new snapshot looks old, so only those of the first look count.
        List<String> left = new ArrayList<>(find(session));
        for (int polls = 0; polls < POLLS && !left.isEmpty(); polls++) {
            session.connection().execute("SELECT pg_sleep(0.1), pg_stat_clear_snapshot()");
            left.retainAll(find(session));
        }
        if (!left.isEmpty()) {
            throw TargetException.refusal(
                    "a column gets its new type once the open transactions have ended, which would find the table empty");
        }
    }

    private static List<String> find(TableSession session) throws SQLException {
        return session.connection()
                .query(READERS.formatted(session.progress().table()), row -> row.getString(1), session.name());
    }
}
