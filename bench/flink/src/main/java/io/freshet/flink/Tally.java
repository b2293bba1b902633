package io.freshet.flink;

import io.freshet.bench.verify.Bag;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.streaming.api.functions.sink.legacy.SinkFunction;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.types.RowKind;

/** A sink that keeps only the signed sum of its rows' hashes. */
public final class Tally implements SinkFunction<RowData> {
    private static final long serialVersionUID = 1;
    private static final Map<String, Total> TOTALS = new ConcurrentHashMap<>();

    private record Total(List<LogicalType> types, long checksum) {}

    private final String view;
    private final List<LogicalType> types;
    private long checksum;

    Tally(String view, List<LogicalType> types) {
        this.view = view;
        this.types = List.copyOf(types);
    }

    /** Whether the finished job left the view with these rows. */
    static boolean matches(String view, Bag rows) {
        Total total = TOTALS.get(view);
        return Values.checksum(rows, total.types()) == total.checksum();
    }

    /** The checksum that a finished job left a view with. */
    public static long checksum(String view) {
        return TOTALS.get(view).checksum();
    }

    @Override
    public void invoke(RowData row, Context context) {
        boolean added = row.getRowKind() == RowKind.INSERT || row.getRowKind() == RowKind.UPDATE_AFTER;
        checksum += added ? Values.hash(row, types) : -Values.hash(row, types);
    }

    @Override
    public void finish() {
        TOTALS.merge(view, new Total(types, checksum), (a, b) -> new Total(types, a.checksum() + b.checksum()));
    }
}
