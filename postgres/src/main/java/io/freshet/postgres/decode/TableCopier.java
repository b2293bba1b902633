package io.freshet.postgres.decode;

import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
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

    /** Takes rows of one table as inserts, from any thread. It may block. */
    public interface Sink {
        void accept(byte[] edits) throws SQLException, InterruptedException;
    }

    /** @param weight the pages that it has in all of the table's partitions, about */
    private record Range(Followed table, String condition, long weight) {}

    private final Queue<Range> ranges = new ConcurrentLinkedQueue<>();
    private final long totalWeight;
    private final AtomicLong copiedWeight = new AtomicLong();
    private final AtomicLong rows = new AtomicLong();

    /** @param pages each leaf's size, which only guides the split: the last range of a table has no end */
    public TableCopier(List<Followed> tables, Map<Long, Long> pages) {
        for (Followed table : tables) {
            List<Long> sizes = table.published().leaves().stream()
                    .map(leaf -> pages.getOrDefault(leaf.oid(), 0L))
                    .toList();
            long total = sizes.stream().mapToLong(Long::longValue).sum();
            long longest = sizes.stream().max(Long::compare).orElse(0L);
            long count = Math.max(1, Math.min(longest, Math.ceilDiv(total, RANGE_PAGES)));
            for (long i = 0; i < count; i++) {
                String end = i == count - 1 ? "" : " AND ctid < '(" + longest * (i + 1) / count + ",0)'";
                ranges.add(new Range(table, "ctid >= '(" + longest * i / count + ",0)'" + end, 1 + total / count));
            }
        }
        totalWeight = ranges.stream().mapToLong(Range::weight).sum();
    }

    /** How many sessions could be kept busy. */
    public int rangeCount() {
        return ranges.size();
    }

    public long rows() {
        return rows.get();
    }

    public int percent() {
        return (int) (100 * copiedWeight.get() / Math.max(1, totalWeight));
    }

    /** Copies ranges until none is left. Each thread that calls it needs a session of its own, in the snapshot. */
    public void work(Session session, Sink sink) throws SQLException, InterruptedException {
        for (Range range = ranges.poll(); range != null; range = ranges.poll()) {
            copy(session, range, sink);
            copiedWeight.addAndGet(range.weight());
        }
    }

    private void copy(Session session, Range range, Sink sink) throws SQLException, InterruptedException {
        List<String> names = range.table().columnNames();
        Layout.Table published = range.table().published();
        CopyOut lines = session.copies()
                .copyOut("COPY (SELECT %s FROM %s WHERE %s AND %s) TO STDOUT"
                        .formatted(
                                names.stream().map(Session::identifier).collect(Collectors.joining(", ")),
                                published.from(),
                                range.condition(),
                                published.filter()));
        EditEncoder encoder = new EditEncoder(range.table().table(), names);
        RowBuilder edits = new RowBuilder();
        long gathered = 0;
        for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
            encoder.insertLine(line, edits);
            gathered++;
            if (edits.length() >= PIECE_BYTES) {
                sink.accept(edits.toBytes());
                rows.addAndGet(gathered);
                edits.clear();
                gathered = 0;
            }
        }
        sink.accept(edits.toBytes());
        rows.addAndGet(gathered);
    }
}
