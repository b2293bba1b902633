package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import io.freshet.plan.KeyEncoder;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Ranks;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Starts an index when statements keep scanning a table for one value of a column, or for a narrow range of them. */
public final class IndexAdvisor {
    private static final int SCANS_BEFORE_INDEX = 3;
    private static final int MIN_ROWS = 128;
    private static final int MAX_INDEXES = 8;
    private static final int MAX_RANGES = 3;
    private static final int SAMPLE_ROWS = 512;
    /** With fewer values than this, a lookup would read a good part of the table anyway. */
    private static final int MIN_SAMPLED_VALUES = 32;

    /** Those of dropped tables would otherwise stay for good. */
    private static final int MAX_DEMANDS = 10_000;

    private record Demand(long tableId, List<LogEntry.IndexedColumn> columns) {}

    private record RangeDemand(long tableId, int column) {}

    private final Set<RangeDemand> rangeScans = new HashSet<>();
    private final Runnable onRangeStarted;
    private final Map<Demand, Integer> scans = new HashMap<>();
    private final Consumer<LogEntry.Index> onStarted;

    /** An advisor that reports each index that it starts. */
    public IndexAdvisor(Consumer<LogEntry.Index> onStarted, Runnable onRangeStarted) {
        this.onStarted = onStarted;
        this.onRangeStarted = onRangeStarted;
    }

    /** Notes a scan that a range index on this column would have saved. The second starts one, since a purge may come only once an hour. */
    void noteRangeScan(Table table, Ranks ranks) {
        if (rangeScans.size() == MAX_DEMANDS) {
            rangeScans.clear();
        }
        if (table.ranges().size() < MAX_RANGES && !rangeScans.add(new RangeDemand(table.id(), ranks.column()))) {
            table.addRange(ranks);
            onRangeStarted.run();
        }
    }

    /** Notes a scan that an index on any one of these columns would have saved. */
    void noteScan(Table table, List<LogEntry.IndexedColumn> columns) {
        if (columns.isEmpty() || table.rowCount() < MIN_ROWS || table.indexes().size() >= MAX_INDEXES) {
            return;
        }
        if (scans.size() == MAX_DEMANDS) {
            scans.clear();
        }
        Demand demand = new Demand(table.id(), columns);
        if (scans.merge(demand, 1, Integer::sum) < SCANS_BEFORE_INDEX) {
            return;
        }
        scans.remove(demand);
        LogEntry.IndexedColumn best = null;
        long mostValues = MIN_SAMPLED_VALUES - 1;
        for (LogEntry.IndexedColumn column : columns) {
            long values = table.indexOn(column.column()) == null ? sampleValues(table, column) : 0;
            if (values > mostValues) {
                best = column;
                mostValues = values;
            }
        }
        if (best != null) {
            table.addIndex(best);
            onStarted.accept(new LogEntry.Index(table.id(), best));
        }
    }

    /** Rows lie in the order of their keys' hashes, so the first pages are a fair sample. */
    private static long sampleValues(Table table, LogEntry.IndexedColumn column) {
        KeyEncoder encoder = column.encoder();
        LongArrayList hashes = new LongArrayList();
        TableView rows = table.view();
        for (long place = 0; place < RowMapView.END && hashes.size() < SAMPLE_ROWS; ) {
            place = rows.scanPage(
                    place,
                    RowMapView.END,
                    (_, row) -> hashes.add(encoder.ofRow(row).hash()));
        }
        return new LongOpenHashSet(hashes).size();
    }
}
