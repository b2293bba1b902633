package io.freshet.postgres.decode;

import io.freshet.core.row.RowBuilder;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    private final Sessions sessions;
    private final SourceDef.Server server;
    private @Nullable Session session;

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
    boolean insert(Followed table, Map<String, String> key, int xid, RowBuilder out) throws InterruptedException {
        List<byte[]> lines;
        try {
            lines = read(table, key, xid);
        } catch (SQLException e) {
            if (session != null) {
                session.abort();
                session = null;
            }
            return false;
        }
        if (lines.size() != 1) {
            return false;
        }
        EditEncoder encoder = new EditEncoder(table.table(), table.columnNames());
        encoder.insertLine(lines.getFirst(), out);
        return !encoder.wasSurprised();
    }

    private List<byte[]> read(Followed table, Map<String, String> key, int xid)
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
        if (hasItsColumnsNames(session, table.published())) {
            StringBuilder condition = new StringBuilder("xmin = '" + Integer.toUnsignedString(xid) + "'");
            // The first comparison finds the row by its index, and the second tells it from those that only equal it.
            key.forEach((name, text) -> condition.append(" AND %1$s = %2$s AND concat(%1$s) = %2$s COLLATE \"C\""
                    .formatted(Session.identifier(name), Session.literal(text))));
            CopyFrames frames = TableCopier.select(session, table, condition.toString());
            for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
                lines.add(line);
            }
        }
        session.execute("COMMIT");
        return lines;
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
