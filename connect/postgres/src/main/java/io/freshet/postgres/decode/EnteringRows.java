package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Keys;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.VisibleEnd;
import io.freshet.source.log.Changes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the decoded server for the rows of {@link Entrants}, many at a time. The stream waits meanwhile. */
final class EnteringRows {
    private static final Logger LOG = LoggerFactory.getLogger(EnteringRows.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final int MOST_POLLS = 1000;
    private static final String WRITER = "xmin";

    interface Sink {
        /**
         * Takes a row, encoded for its table.
         *
         * @param writer the transaction or savepoint that wrote it last
         * @param position as {@link #find} will give it
         * @return false if it has no room for more, or has had a row with that key
         */
        boolean accept(RowKey key, byte[] row, int writer, long position);
    }

    /** Keeps the stream's own session alive. */
    interface Pulse {
        void send() throws SQLException;
    }

    private final Sessions sessions;
    private final ServerUrl server;
    private final Pulse pulse;
    private @Nullable Session session;
    private @Nullable VisibleEnd end;
    private long restedAtNanos = System.nanoTime();

    /** The caller closes the sessions. */
    EnteringRows(Sessions sessions, ServerUrl server, Pulse pulse) {
        this.sessions = sessions;
        this.server = server;
        this.pulse = pulse;
    }

    /**
     * Gives the sink the rows that have these keys, in a snapshot that sees these committed transactions. After a failure it
     * refuses for as long as that took, so that a server which is slow to fail leaves the stream half of its time.
     *
     * @return the position by which every commit ends that the snapshot sees, or null if it failed
     */
    @Nullable
    Long find(Followed table, List<RowKey> keys, Set<Integer> xids, Sink sink) throws InterruptedException {
        long begun = System.nanoTime();
        if (begun - restedAtNanos < 0) {
            return null;
        }
        try {
            if (session == null) {
                session = sessions.open(server, TIMEOUT);
                session.execute("SET lock_timeout = '100ms'; " + LeaderMark.LIMIT_SILENCE);
                end = VisibleEnd.of(session);
            }
            awaitVisible(session, new HashSet<>(xids));
            session.execute(
                    Publication.BEGIN + "; LOCK TABLE " + table.published().from() + " IN ACCESS SHARE MODE");
            String condition = RowQuery.hasOneOf(
                    session,
                    table.published(),
                    table.published().key(),
                    keys.stream().map(RowKey::texts).toList());
            long position = Check.notNull(end, "the session's end of log").read(session);
            read(
                    RowQuery.of(session, table.published()).select(fieldsOf(table), condition),
                    table,
                    Set.copyOf(keys),
                    position,
                    sink);
            session.execute("COMMIT");
            return position;
        } catch (SQLException e) {
            LOG.warn(
                    "Could not read the rows that entered the filter of {}: {}",
                    table.published(),
                    Sessions.describe(e));
            if (session != null) {
                session.cancel();
                session.abort();
                session = null;
            }
            restedAtNanos = 2 * System.nanoTime() - begun;
            return null;
        }
    }

    /** A primary sends a commit before it shows it. */
    private void awaitVisible(Session session, Set<Integer> xids) throws SQLException, InterruptedException {
        for (int polls = 0; polls < MOST_POLLS; polls++) {
            pulse.send();
            xids.removeIf(session.visibility()::hadEnded);
            if (xids.isEmpty()) {
                return;
            }
            Thread.sleep(POLL);
        }
        throw new SQLException("a commit is still not visible");
    }

    private void read(CopyFrames frames, Followed table, Set<RowKey> keys, long position, Sink sink)
            throws SQLException {
        EditEncoder encoder = new EditEncoder(
                table.table(), fieldsOf(table), Keys.WHOLE, table.published().key());
        Fields fields = new Fields();
        for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
            pulse.send();
            RowKey key = encoder.rowKey(fields.readLine(line));
            // The server also gives rows whose keys are only equal to one of these.
            if (key == null || !keys.contains(key)) {
                continue;
            }
            RowBuilder inserts = new RowBuilder();
            encoder.insert(fields, inserts);
            Changes insert = Changes.of(inserts.toBytes());
            if (encoder.wasSurprised() || !insert.next()) {
                throw new SQLException("a row does not suit its description");
            }
            int writer =
                    Integer.parseUnsignedInt(new String(fields.data(), fields.offset(0), fields.length(0), US_ASCII));
            if (!sink.accept(key, Check.notNull(insert.newRow(), "the row").toBytes(), writer, position)) {
                throw new SQLException("the disk has no room for them, or two have one key");
            }
        }
    }

    private static List<String> fieldsOf(Followed table) {
        return Stream.concat(Stream.of(WRITER), table.columnNames().stream()).toList();
    }
}
