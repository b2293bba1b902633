package io.freshet.postgres.decode;

import io.freshet.core.row.RowBuilder;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that an update brings into a publication's row filter. Each comes as an insert, but without the values that
 * are kept out of line and were left alone. The table still has them if no later transaction has written the row.
 */
public final class EnteringRows {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final int MOST_POLLS = 1000;
    private static final String LIMITS = "SET lock_timeout = '100ms'; SET statement_timeout = '2s'";

    /** The stream waits for each row. It spends at most half of its time so, and this much more at a stretch. */
    private static final Duration ALLOWANCE = Duration.ofSeconds(3);

    private final Sessions sessions;
    private final SourceDef.Server server;
    private @Nullable Session session;
    private long restedAtNanos = System.nanoTime();
    private long savepointsOf;
    private Set<Integer> savepoints = Set.of();

    /** The caller closes the sessions. */
    public EnteringRows(Sessions sessions, SourceDef.Server server) {
        this.sessions = sessions;
        this.server = server;
    }

    /**
     * Adds the insert of a row as a committed transaction left it, and returns false if that can't be had.
     *
     * @param key the text of each of its key's columns
     */
    boolean insert(Followed table, Map<String, String> key, int xid, long commitStart, RowBuilder out)
            throws InterruptedException {
        long begun = System.nanoTime();
        if (restedAtNanos - begun > ALLOWANCE.toNanos()) {
            return false;
        }
        List<byte[]> lines;
        try {
            lines = read(table, key, xid, commitStart);
        } catch (SQLException e) {
            if (session != null) {
                session.abort();
                session = null;
            }
            return false;
        } finally {
            restedAtNanos = (restedAtNanos - begun > 0 ? restedAtNanos : begun) + 2 * (System.nanoTime() - begun);
        }
        if (lines.size() != 1) {
            return false;
        }
        EditEncoder encoder = new EditEncoder(table.table(), table.columnNames());
        encoder.insertLine(lines.getFirst(), out);
        return !encoder.wasSurprised();
    }

    private List<byte[]> read(Followed table, Map<String, String> key, int xid, long commitStart)
            throws SQLException, InterruptedException {
        if (session == null) {
            session = sessions.open(server, TIMEOUT);
            session.execute(LIMITS);
        }
        // A primary sends a commit before it shows it.
        for (int polls = 0; polls < MOST_POLLS && !session.visibility().hadEnded(xid); polls++) {
            Thread.sleep(POLL);
        }
        session.execute("BEGIN; " + TableCopier.lockOf(table));
        List<byte[]> lines = new ArrayList<>();
        // The first comparison finds the row by its index, and the second tells it from those that only equal it.
        String hasKey = key.entrySet().stream()
                .map(part -> "%1$s = %2$s AND concat(%1$s) = %2$s COLLATE \"C\""
                        .formatted(Session.identifier(part.getKey()), Session.literal(part.getValue())))
                .collect(Collectors.joining(" AND "));
        List<Long> writers = hasItsColumnsNames(session, table.published())
                ? session.all(
                        "SELECT xmin FROM " + table.published().from() + " WHERE " + hasKey, row -> row.getLong(1))
                : List.of();
        if (writers.size() == 1 && isPartOf(writers.getFirst().intValue(), xid, commitStart)) {
            CopyFrames frames = TableCopier.select(session, table, hasKey + " AND xmin = '" + writers.getFirst() + "'");
            for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
                lines.add(line);
            }
        }
        session.execute("COMMIT");
        return lines;
    }

    /** A row that was written under a savepoint bears that one's id. */
    private boolean isPartOf(int writer, int xid, long commitStart) throws SQLException {
        if (writer != xid && savepointsOf != commitStart) {
            Session reading = sessions.openForReplication(server, TIMEOUT);
            try {
                savepoints = new WalFiles(reading, reading.timeline().number()).subtransactionsAt(commitStart);
                savepointsOf = commitStart;
            } finally {
                reading.abort();
            }
        }
        return writer == xid || savepoints.contains(writer);
    }

    private static boolean hasItsColumnsNames(Session session, Layout.Table table) throws SQLException {
        return Set.copyOf(session.all(
                        "SELECT attnum, attname FROM pg_attribute WHERE attrelid = " + table.oid(),
                        row -> Map.entry(row.getInt(1), row.getString(2))))
                .containsAll(table.columns().stream()
                        .map(column -> Map.entry(column.number(), column.name()))
                        .toList());
    }
}
