package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.WalFiles;
import io.freshet.postgres.server.WalPages;
import io.freshet.source.log.Changes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the decoded server about the rows of {@link Entrants}. An error is no answer. */
public final class EnteringRows {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL = Duration.ofMillis(2);
    private static final int MOST_POLLS = 1000;
    private static final String LIMITS = "SET lock_timeout = '100ms'; SET statement_timeout = '2s'";

    /** The stream waits for each answer. It spends at most half of its time so, and this much more at a stretch. */
    private static final Duration ALLOWANCE = Duration.ofSeconds(3);

    /**
     * A row as its table has it now.
     *
     * @param row null if none has that key
     * @param writer the transaction or savepoint that wrote it last
     * @param position how far the server had come by then
     */
    record Found(@Nullable Slice row, int writer, long position) {
        int bytes() {
            return row == null ? 0 : row.length();
        }
    }

    private interface Question<T> {
        Optional<T> ask() throws SQLException, InterruptedException;
    }

    private final Sessions sessions;
    private final SourceDef.Server server;
    private @Nullable Session session;
    private WalPages pages = new WalPages(1, 1);
    private long restedAtNanos = System.nanoTime();

    /** The caller closes the sessions. */
    public EnteringRows(Sessions sessions, SourceDef.Server server) {
        this.sessions = sessions;
        this.server = server;
    }

    /** The row whose key's columns have these texts, once this committed transaction shows. */
    Optional<Found> find(Followed table, Map<String, String> key, int xid) throws InterruptedException {
        return ask(() -> {
            if (session == null) {
                session = sessions.open(server, TIMEOUT);
                session.execute(LIMITS);
                pages = WalPages.of(session);
            }
            // A primary sends a commit before it shows it.
            for (int polls = 0; !session.visibility().hadEnded(xid); polls++) {
                if (polls == MOST_POLLS) {
                    return Optional.empty();
                }
                Thread.sleep(POLL);
            }
            session.execute(Publication.BEGIN + "; " + TableCopier.lockOf(table));
            Optional<Found> found =
                    hasItsColumnsNames(session, table.published()) ? read(session, table, key) : Optional.empty();
            session.execute("COMMIT");
            return found;
        });
    }

    /** The ids of the savepoints of the transaction whose commit starts here. */
    Set<Integer> savepointsAt(long commitStart) throws InterruptedException {
        return this.<Set<Integer>>ask(() -> {
                    Session reading = sessions.openForReplication(server, TIMEOUT);
                    try {
                        return Optional.of(
                                new WalFiles(reading, reading.timeline().number()).subtransactionsAt(commitStart));
                    } finally {
                        reading.abort();
                    }
                })
                .orElse(Set.of());
    }

    private <T> Optional<T> ask(Question<T> question) throws InterruptedException {
        long begun = System.nanoTime();
        if (restedAtNanos - begun > ALLOWANCE.toNanos()) {
            return Optional.empty();
        }
        try {
            return question.ask();
        } catch (SQLException e) {
            if (session != null) {
                session.abort();
                session = null;
            }
            return Optional.empty();
        } finally {
            restedAtNanos = (restedAtNanos - begun > 0 ? restedAtNanos : begun) + 2 * (System.nanoTime() - begun);
        }
    }

    private Optional<Found> read(Session session, Followed table, Map<String, String> key) throws SQLException {
        // The first comparison finds the row by its index, and the second tells it from those that only equal it.
        String hasKey = key.entrySet().stream()
                .map(part -> "%1$s = %2$s AND concat(%1$s) = %2$s COLLATE \"C\""
                        .formatted(Session.identifier(part.getKey()), Session.literal(part.getValue())))
                .collect(Collectors.joining(" AND "));
        List<Long> writers =
                session.all("SELECT xmin FROM " + table.published().from() + " WHERE " + hasKey, row -> row.getLong(1));
        if (writers.size() != 1) {
            return Optional.of(new Found(null, 0, position(session)));
        }
        EditEncoder encoder = new EditEncoder(table.table(), table.columnNames());
        RowBuilder inserts = new RowBuilder();
        CopyFrames frames = TableCopier.select(session, table, hasKey + " AND xmin = '" + writers.getFirst() + "'");
        for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
            encoder.insertLine(line, inserts);
        }
        Changes insert = Changes.of(inserts.toBytes());
        return !insert.next() || encoder.wasSurprised()
                ? Optional.empty()
                : Optional.of(new Found(
                        Check.notNull(insert.newRow(), "the row"),
                        writers.getFirst().intValue(),
                        position(session)));
    }

    /** A primary shows an asynchronous commit before it has flushed it. */
    private long position(Session session) throws SQLException {
        return pages.endOfRecords(session.one(
                "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0'",
                row -> row.getLong(1)));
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
