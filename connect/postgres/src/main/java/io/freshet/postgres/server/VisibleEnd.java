package io.freshet.postgres.server;

import java.sql.SQLException;

/**
 * Finds the position by which every commit ends that a server has shown so far. A primary shows an asynchronous commit before
 * it has flushed it. A standby shows one just before it counts it as replayed, so the stream must pass the next record too,
 * unless none has come or its replay is paused.
 *
 * @param showsReceiver whether {@code pg_stat_wal_receiver} can be read, which on Aurora it can't
 */
public record VisibleEnd(WalPages pages, boolean showsReceiver) {
    private static final String POSITION = """
            SELECT pg_is_in_recovery(),
                   CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0',
                   CASE WHEN pg_is_in_recovery() THEN CASE WHEN pg_get_wal_replay_pause_state() = 'paused' THEN pg_last_wal_replay_lsn() - '0/0' END END,
            """;

    /** Without a receiver, the next record may come from an archive. */
    private static final String RECEIVED = "(SELECT pg_last_wal_receive_lsn() - '0/0' FROM pg_stat_wal_receiver)";

    /** Asks a session that is in no transaction. */
    public static VisibleEnd of(Session session) throws SQLException {
        return new VisibleEnd(WalPages.of(session), session.accepts("SELECT " + RECEIVED));
    }

    public long read(Session session) throws SQLException {
        return session.one(
                POSITION + (showsReceiver ? RECEIVED : "NULL"),
                row -> row.getBoolean(1)
                        ? row.getLong(2)
                                + (row.getLong(2) == row.getLong(3) || row.getLong(2) == row.getLong(4) ? 0 : 1)
                        : pages.endOfRecords(row.getLong(2)));
    }
}
