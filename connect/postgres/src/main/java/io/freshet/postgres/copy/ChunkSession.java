package io.freshet.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Part;
import io.freshet.core.Check;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.postgres.decode.EditEncoder;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.RowQuery;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.VisibleEnd;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A session that reads chunks: each from a snapshot of its own, or all from one that it has pinned. */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
final class ChunkSession implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    /**
     * A chunk is read as fast as it comes. So if the server can't send for seconds, this node is paused or cut off, and must not
     * keep the table's lock.
     */
    private static final String SETTINGS = LeaderMark.LIMIT_SILENCE
            + "; SET tcp_user_timeout = '3s'; SET lock_timeout = '100ms'; SET enable_seqscan = off; SET max_parallel_workers_per_gather = 0";

    /** A pinned snapshot keeps no lock between its chunks. */
    private static final String BEFORE_PINNED = "SAVEPOINT chunk; SET LOCAL idle_in_transaction_session_timeout = '3s'";

    private static final String AFTER_PINNED = "ROLLBACK TO chunk; RELEASE chunk";
    private static final String LOCK_NOT_AVAILABLE = "55P03";
    private static final String CANCELED = "57014";

    /**
     * Chunks grow over pages that cost nothing, such as dead ones, and the next may be far dearer. So the server ends one that
     * takes this long, unless it is too small to be made quicker.
     */
    private static final Duration LONGEST_READ = Duration.ofSeconds(2);

    private static final int FEW_ADDRESSES = 16 << 10;

    /** A row's header and its line pointer take this much of a page. */
    private static final int LEAST_TUPLE_BYTES = 28;

    /** A partition that the role may read only through its table is picked out by its bounds. */
    private static final String LEAF = """
            SELECT c.oid::regclass::text, pg_relation_size(c.oid), current_setting('block_size')::int,
              CASE WHEN relispartition AND c.oid <> %3$d
                AND NOT (has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') AND NOT row_security_active(c.oid))
                THEN coalesce(pg_get_partition_constraintdef(c.oid), 'true') END,
              CASE WHEN %2$d = 0 THEN 'true' ELSE (SELECT pg_get_expr(prqual, prrelid) FROM pg_publication_rel WHERE oid = %2$d) END
            FROM pg_class c WHERE c.oid = %1$d""";

    /** @param bounds null if it can be read by its own name */
    private record Located(
            String name,
            long bytes,
            int pageBytes,
            @Nullable String bounds,
            @Nullable String filter) {
        long addressesPerPage() {
            return pageBytes / LEAST_TUPLE_BYTES + 1L;
        }

        String tupleId(long address) {
            return "'(" + address / addressesPerPage() + "," + address % addressesPerPage() + ")'";
        }
    }

    private final Session session;
    private final Writers writers;
    private final Executor parsers;
    private final VisibleEnd end;
    private boolean pinned;
    private boolean open = true;

    ChunkSession(Session session, Writers writers, Executor parsers) throws SQLException {
        this.parsers = parsers;
        this.session = session;
        this.writers = writers;
        session.execute(SETTINGS);
        this.end = VisibleEnd.of(session);
    }

    static Observation.Answer busy(long request) {
        return new Observation.Refused(request, Observation.Refused.Cause.BUSY, "a transaction is in the way");
    }

    boolean isOpen() {
        return open;
    }

    Observation.Answer pin(long request, Part part, long after) throws SQLException, InterruptedException {
        if (!writers.haveEnded(session, leavesOf(part), after)) {
            return busy(request);
        }
        long replayed = session.one(
                "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() - '0/0' END",
                row -> row.getLong(1));
        String snapshot = session.one(Publication.BEGIN + "; SELECT pg_current_snapshot()", row -> row.getString(1));
        pinned = true;
        return new Observation.Pinned(request, SnapshotCut.parse(replayed, snapshot, end.read(session)));
    }

    Observation.Answer read(Chunk chunk, Followed table) throws SQLException, InterruptedException {
        Check.that(pinned == (chunk.pin() != 0), "the snapshot of request %d has been lost", chunk.pin());
        if (!pinned && !writers.haveEnded(session, leavesOf(chunk.part()), chunk.after())) {
            return busy(chunk.request());
        }
        if (pinned) {
            session.execute(BEFORE_PINNED);
        }
        Observation.Answer answer;
        try {
            answer = copy(chunk, table);
        } catch (SQLException e) {
            if (LOCK_NOT_AVAILABLE.equals(e.getSQLState())) {
                answer = busy(chunk.request());
            } else if (CANCELED.equals(e.getSQLState()) && mayBeSmaller(chunk)) {
                answer = new Observation.Refused(
                        chunk.request(), Observation.Refused.Cause.TOO_BIG, "it takes too long");
            } else {
                throw e;
            }
        }
        if (pinned) {
            session.execute(AFTER_PINNED);
        }
        return answer;
    }

    @Override
    public void close() {
        session.close();
    }

    private Observation.Answer copy(Chunk chunk, Followed table) throws SQLException {
        ChunkParser rows = new ChunkParser(chunk, parsers);
        long addresses = 0;
        for (long oid : chunk.rows() instanceof Chunk.Range range ? List.of(range.segment()) : leavesOf(chunk.part())) {
            Layout.Leaf leaf = table.published().leaf(oid).orElseThrow(ChunkSession::gone);
            Located found = locate(table, leaf, mayBeSmaller(chunk) ? LONGEST_READ : Duration.ZERO);
            List<String> key = table.keyOf(oid);
            String condition = found.filter() + " AND "
                    + switch (chunk.rows()) {
                        case Chunk.KeyRange _ -> throw new IllegalArgumentException("no segment is read by key");
                        case Chunk.Range range ->
                            "ctid >= " + found.tupleId(range.from()) + " AND ctid < " + found.tupleId(range.to());
                        case Chunk.Named named ->
                            RowQuery.hasOneOf(
                                    session,
                                    table.published(),
                                    key,
                                    named.keys().stream()
                                            .map(each -> textsOf(each, key.size()))
                                            .toList());
                    };
            RowQuery query = found.bounds() == null
                    ? new RowQuery(session, "ONLY " + found.name(), oid)
                    : RowQuery.of(session, table.published());
            Supplier<EditEncoder> encoders = () -> table.encoderFor(oid, table.columnNames());
            query.read(
                    table.columnNames(),
                    found.bounds() == null
                            ? condition
                            : found.bounds() + " AND tableoid = " + oid + "::oid AND " + condition,
                    // A pinned snapshot must outlast a chunk that is too big.
                    line -> rows.add(line, encoders) || pinned);
            if (rows.isTooBig()) {
                open = pinned;
                return new Observation.Refused(
                        chunk.request(), Observation.Refused.Cause.TOO_BIG, "its rows are too long");
            }

            rows.flush(encoders);
            addresses = found.bytes() / found.pageBytes() * found.addressesPerPage();
        }
        // Only now, since a query finds its names in the catalog as that is once it has its locks.
        return new Observation.Read(chunk.request(), rows.blocks(), end.read(session), addresses);
    }

    private static boolean mayBeSmaller(Chunk chunk) {
        return chunk.rows() instanceof Chunk.Range range && range.to() - range.from() > FEW_ADDRESSES;
    }

    /** Also gives the session's later statements a limit, to spare a round trip. */
    private Located locate(Followed table, Layout.Leaf leaf, Duration limit) throws SQLException {
        return session
                .all(
                        "SET statement_timeout = " + limit.toMillis() + "; "
                                + LEAF.formatted(
                                        leaf.oid(),
                                        leaf.filter(),
                                        table.published().oid()),
                        row -> new Located(
                                row.getString(1), row.getLong(2), row.getInt(3), row.getString(4), row.getString(5)))
                .stream()
                .filter(found -> found.filter() != null)
                .findFirst()
                .orElseThrow(ChunkSession::gone);
    }

    /** A key ends with the server's texts for its columns. */
    private static List<String> textsOf(byte[] key, int columns) {
        RowReader values = new RowReader().wrap(key, 0, key.length);
        return IntStream.range(values.columns() - columns, values.columns())
                .mapToObj(column -> new String(
                        key,
                        RowFormat.payloadOffset(key, values.start(column)),
                        RowFormat.payloadLength(key, values.start(column)),
                        UTF_8))
                .toList();
    }

    private static List<Long> leavesOf(Part part) {
        return part.segments().stream().map(Part.Segment::id).toList();
    }

    private static SQLException gone() {
        return new SQLException("it has been dropped or altered");
    }
}
