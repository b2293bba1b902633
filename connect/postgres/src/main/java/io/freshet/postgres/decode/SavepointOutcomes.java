package io.freshet.postgres.decode;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads what became of savepoints from the decoded server's own record of commits, which decides what its readers see. */
final class SavepointOutcomes implements Reassembly.Outcomes {
    /** Fails for a role that may not ask. */
    static final String TRIAL = "SELECT pg_xact_status('2')";

    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL = Duration.ofMillis(2);

    /** The stream's ids have 32 bits. Each stands for the nearest full one, since a slot keeps the server from wrapping past it. */
    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String NOT_COMMITTED = """
            WITH newest(id) AS MATERIALIZED (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8),
              outcomes AS MATERIALIZED (
                SELECT short, pg_xact_status((id + ((short - id) << 32 >> 32))::text::xid8) AS outcome
                FROM newest, unnest('{%s}'::int[]) short)
            SELECT short, outcome FROM outcomes WHERE outcome IS DISTINCT FROM 'committed'""";

    private record Outcome(int xid, @Nullable String status) {}

    private final Sessions sessions;
    private final ServerUrl server;
    private final EnteringRows.Pulse pulse;
    private @Nullable Session session;

    /** The caller closes the sessions. */
    SavepointOutcomes(Sessions sessions, ServerUrl server, EnteringRows.Pulse pulse) {
        this.sessions = sessions;
        this.server = server;
        this.pulse = pulse;
    }

    /** A primary sends a commit before it records it, and shows it as in progress while a synchronous standby keeps it waiting. */
    @Override
    public IntSet rolledBack(IntSet savepoints) throws SQLException, InterruptedException {
        if (session == null) {
            session = sessions.open(server, TIMEOUT);
        }
        String query = NOT_COMMITTED.formatted(
                savepoints.intStream().mapToObj(Integer::toString).collect(Collectors.joining(",")));
        for (; ; Thread.sleep(POLL)) {
            pulse.send();
            List<Outcome> others = session.all(query, row -> new Outcome(row.getInt(1), row.getString(2)));
            if (others.stream().anyMatch(each -> each.status() == null)) {
                throw new Streaming.Impossible("the server no longer knows what became of a savepoint");
            }
            if (others.stream().allMatch(each -> "aborted".equals(each.status()))) {
                return IntOpenHashSet.toSet(others.stream().mapToInt(Outcome::xid));
            }
        }
    }
}
