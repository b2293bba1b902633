package io.freshet.postgres.copy;

import io.freshet.postgres.server.Session;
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

    /** The transactions that were writing once the stream had reached a position, and that still are. */
    private record Awaited(long position, Set<String> running) {}

    private final Map<List<Long>, Awaited> awaited = new ConcurrentHashMap<>();

    /** Whether every commit to these leaves that the stream has sent, up to a position, is visible. It waits only a moment. */
    boolean haveEnded(Session session, List<Long> leaves, long position) throws SQLException, InterruptedException {
        Awaited last = awaited.get(leaves);
        last = last == null || last.position() < position ? null : last;
        for (int polls = 0;
                polls < MOST_POLLS && (last == null || !last.running().isEmpty());
                polls++) {
            Thread.sleep(POLL.multipliedBy(polls));
            Set<String> running =
                    new HashSet<>(session.all(WRITING.formatted(Session.oids(leaves)), row -> row.getString(1)));
            if (last != null) {
                running.retainAll(last.running());
            }
            last = new Awaited(last == null ? position : last.position(), running);
            awaited.put(leaves, last);
        }
        return last != null && last.running().isEmpty();
    }
}
