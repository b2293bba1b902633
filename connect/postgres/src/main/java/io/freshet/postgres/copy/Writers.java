package io.freshet.postgres.copy;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A primary sends a commit before it shows it, for as long as a synchronous standby keeps it waiting. Its locks outlast that, so
 * every commit so far is visible once those who were writing a leaf have ended. A standby has none. Any thread may ask.
 */
final class Writers {
    private static final Duration POLL = Duration.ofMillis(2);
    private static final int MOST_POLLS = 5;

    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String WRITING = """
            SELECT virtualtransaction FROM pg_locks
            WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
              AND relation = ANY (%s) AND mode = 'RowExclusiveLock' AND granted""";

    private static final String IDS = """
            SELECT virtualtransaction, transactionid::text, convert_to(gid, getdatabaseencoding())
            FROM pg_locks LEFT JOIN pg_prepared_xacts ON transaction = transactionid
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND granted""";

    /** Reading more of the log would take longer than most writers. */
    private static final long MOST_LOG_BYTES = 256 << 20;

    /** The transactions that were writing once the stream had reached a position, and that still are. */
    private record Awaited(long position, Set<String> running) {}

    private record Writer(String name, WalFiles.Transaction transaction) {}

    private final Sessions sessions;
    private final ServerUrl server;
    private final Map<List<Long>, Awaited> awaited = new ConcurrentHashMap<>();
    private final Map<Long, Long> joinedAfter = new ConcurrentHashMap<>();

    Writers(Sessions sessions, ServerUrl server) {
        this.sessions = sessions;
        this.server = server;
    }

    /** A table is locked against all writers as it becomes a partition, so each of its present ones commits after that. */
    void noteJoined(long leaf, long after) {
        joinedAfter.put(leaf, after);
    }

    /** Whether every commit to these leaves that the stream has sent, up to a position, is visible. It waits only a moment. */
    boolean haveEnded(Session session, List<Long> leaves, long position) throws SQLException, InterruptedException {
        Awaited last = awaited.get(leaves);
        last = last == null || last.position() < position ? null : last;
        boolean isNew = last == null;
        for (int polls = 0;
                polls < MOST_POLLS && (last == null || !last.running().isEmpty());
                polls++) {
            Thread.sleep(POLL.multipliedBy(polls));
            Set<String> running =
                    new HashSet<>(session.all(WRITING.formatted(Session.oids(leaves)), row -> row.getString(1)));
            if (last != null) {
                running.retainAll(last.running());
            }
            if (isNew && polls == MOST_POLLS - 1 && !running.isEmpty()) {
                keepCommitted(running, session, leaves, position);
            }
            last = new Awaited(last == null ? position : last.position(), running);
            awaited.put(leaves, last);
        }
        return last != null && last.running().isEmpty();
    }

    /** A job may load a new partition for hours, and its table's views would wait. The log shows that it has not committed. */
    private void keepCommitted(Set<String> running, Session session, List<Long> leaves, long upto) {
        long after = leaves.stream()
                .mapToLong(leaf -> joinedAfter.getOrDefault(leaf, 0L))
                .min()
                .orElse(0);
        if (after == 0 || upto - after > MOST_LOG_BYTES) {
            return;
        }
        try {
            List<Writer> writers = session.all(
                    IDS,
                    row -> new Writer(
                            row.getString(1), new WalFiles.Transaction((int) row.getLong(2), row.getBytes(3))));
            Session reading = sessions.openForReplication(server, ChunkSession.TIMEOUT);
            try {
                Set<Integer> committed = new WalFiles(
                                reading, reading.timeline().number())
                        .committed(writers.stream().map(Writer::transaction).toList(), after, upto);
                running.retainAll(writers.stream()
                        .filter(writer ->
                                committed.contains(writer.transaction().xid()))
                        .map(Writer::name)
                        .toList());
            } finally {
                reading.abort();
            }
        } catch (SQLException e) {
            // Without the log there is no telling, so they are all waited for.
        }
    }
}
