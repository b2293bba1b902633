package io.freshet.postgres.decode;

import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.postgresql.copy.CopyOut;

/** Copies tables as one exported snapshot has them, in ranges of pages, over several sessions at once. */
public final class TableCopier {
    private static final int PIECE_BYTES = 256 << 10;
    private static final long RANGE_PAGES = 2048;
    private static final long SESSION_PAGES = 128;

    /**
     * A query can name a table only by its name, and no lock keeps a schema from being renamed. So the query itself checks
     * which table it has found, by the type of its rows. The outer join gives it a row to check if that table has none.
     */
    @SuppressWarnings("InlineFormatString") // Long queries read better with names.
    private static final String COPY = """
            COPY (SELECT %1$s FROM (SELECT) one LEFT JOIN %2$s t ON %3$s WHERE CASE
                WHEN pg_typeof(CASE WHEN false THEN t.* END) = (SELECT reltype FROM pg_class WHERE oid = %4$d) THEN t.tableoid IS NOT NULL
                ELSE ('another table has taken the name ' || pg_typeof(CASE WHEN false THEN t.* END))::boolean END) TO STDOUT%5$s""";

    /** Takes rows of one table as inserts, from any thread. It may block. */
    public interface Sink {
        void accept(long tableId, byte[] edits) throws SQLException, InterruptedException;
    }

    /** @param weight the pages that it has in all of the table's partitions, about */
    private record Range(Followed table, String condition, long weight) {}

    private final Queue<Range> ranges = new ConcurrentLinkedQueue<>();
    private final long totalWeight;
    private final AtomicLong copiedWeight = new AtomicLong();
    private final AtomicLong rows = new AtomicLong();

    /** The leaves' sizes only guide the split: the last range of a table has no end. */
    public TableCopier(List<Followed> tables, Session session) throws SQLException {
        Map<Long, Long> pages = pagesOf(tables, session);
        for (Followed table : tables) {
            String filter = onlyDescribed(table.published()) + filterOf(table.published(), session);
            List<Long> sizes = table.published().leaves().stream()
                    .map(leaf -> pages.getOrDefault(leaf.oid(), 0L))
                    .toList();
            long total = sizes.stream().mapToLong(Long::longValue).sum();
            long longest = sizes.stream().max(Long::compare).orElse(0L);
            long count = Math.max(1, Math.min(longest, Math.ceilDiv(total, RANGE_PAGES)));
            for (long i = 0; i < count; i++) {
                String end = i == count - 1 ? "" : " AND ctid < '(" + longest * (i + 1) / count + ",0)'";
                ranges.add(new Range(
                        table, filter + " AND ctid >= '(" + longest * i / count + ",0)'" + end, 1 + total / count));
            }
        }
        totalWeight = ranges.stream().mapToLong(Range::weight).sum();
    }

    /** The size of each of the tables' leaves. It waits for any that is being altered. */
    public static Map<Long, Long> pagesOf(List<Followed> tables, Session session) throws SQLException {
        List<Long> leaves = tables.stream()
                .flatMap(table -> table.published().leaves().stream())
                .map(Layout.Leaf::oid)
                .toList();
        Map<Long, Long> pages = new HashMap<>();
        session.all(
                        "SELECT leaf, pg_relation_size(leaf) / current_setting('block_size')::int FROM unnest("
                                + Session.oids(leaves) + ") leaf",
                        row -> Map.entry(row.getLong(1), row.getLong(2)))
                .forEach(size -> pages.put(size.getKey(), size.getValue()));
        return pages;
    }

    /** How many sessions could be kept busy for longer than it takes to open one. */
    public long worthSessions() {
        return Math.min(ranges.size(), Math.ceilDiv(totalWeight, SESSION_PAGES));
    }

    public long rows() {
        return rows.get();
    }

    public int percent() {
        return (int) (100 * copiedWeight.get() / Math.max(1, totalWeight));
    }

    /** Copies ranges until none is left, in the session that has locked the tables. */
    public void work(Session session, Sink sink) throws SQLException, InterruptedException {
        for (Range range = ranges.poll(); range != null; range = ranges.poll()) {
            copy(session, range, sink);
        }
    }

    /**
     * Takes ranges off that session, in another of the same snapshot. It stops rather than wait for a lock, since it would
     * wait behind DDL that waits for the first session. It holds its own lock before it takes a range, so that one may end.
     */
    public void help(Session session, Sink sink) throws SQLException, InterruptedException {
        for (Range range = ranges.peek(); range != null; range = ranges.peek()) {
            try {
                session.execute(lockOf(range.table()) + " NOWAIT");
            } catch (SQLException e) {
                return;
            }
            if (ranges.remove(range)) {
                copy(session, range, sink);
            }
        }
    }

    /** The statement that keeps a table from being truncated or altered. */
    public static String lockOf(Followed table) {
        return "LOCK TABLE " + table.published().from() + " IN ACCESS SHARE MODE";
    }

    /** A query reads the partitions that there are now, whatever its snapshot, and no lock of ours keeps one from being attached. */
    private static String onlyDescribed(Layout.Table table) {
        List<Long> leaves = table.leaves().stream().map(Layout.Leaf::oid).toList();
        return table.partitioned() ? "tableoid = ANY (" + Session.oids(leaves) + ") AND " : "";
    }

    /** The publication's condition on the table's rows, which may differ from one partition to the next. */
    private static String filterOf(Layout.Table table, Session session) throws SQLException {
        Map<Long, List<Long>> leaves = table.leaves().stream()
                .filter(leaf -> leaf.filter() != 0)
                .collect(Collectors.groupingBy(
                        Layout.Leaf::filter, Collectors.mapping(Layout.Leaf::oid, Collectors.toList())));
        return leaves.isEmpty()
                ? "true"
                : String.join(
                        " AND ",
                        session.all(
                                "SELECT oid, pg_get_expr(prqual, prrelid) FROM pg_publication_rel WHERE oid = ANY ("
                                        + Session.oids(leaves.keySet()) + ")",
                                row -> "(tableoid <> ALL ("
                                        + Session.oids(leaves.getOrDefault(row.getLong(1), List.of())) + ") OR "
                                        + row.getString(2) + ")"));
    }

    /** Starts to read these columns of the rows that meet a condition, in which the table is called {@code t}. */
    static CopyFrames select(Session session, Followed table, List<String> columns, String condition)
            throws SQLException {
        CopyOut lines = session.copies()
                .copyOut(COPY.formatted(
                        columns.stream()
                                .map(name -> "t." + Session.identifier(name))
                                .collect(Collectors.joining(", ")),
                        table.published().from(),
                        condition,
                        table.published().oid(),
                        CodePage.of(session.encoding()) == null ? "" : " (ENCODING 'SQL_ASCII')"));
        return new CopyFrames(session, lines);
    }

    private void copy(Session session, Range range, Sink sink) throws SQLException, InterruptedException {
        EditEncoder encoder =
                new EditEncoder(range.table().table(), range.table().columnNames());
        RowBuilder edits = new RowBuilder();
        long gathered = 0;
        CopyFrames frames = select(session, range.table(), range.table().columnNames(), range.condition());
        for (byte[] line = frames.nextLine(); line != null; line = frames.nextLine()) {
            encoder.insertLine(line, edits);
            gathered++;
            if (edits.length() >= PIECE_BYTES) {
                sink.accept(range.table().id(), edits.toBytes());
                rows.addAndGet(gathered);
                edits.clear();
                gathered = 0;
            }
        }
        sink.accept(range.table().id(), edits.toBytes());
        rows.addAndGet(gathered);
        copiedWeight.addAndGet(range.weight());
    }
}
