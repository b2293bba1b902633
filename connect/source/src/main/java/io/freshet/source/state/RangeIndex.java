package io.freshet.source.state;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a table's rows in the order of one column. It is built a page at a time, as a {@link ColumnIndex} is. Only a leader has any: they
 * are neither logged nor saved, and end with its leadership.
 */
public final class RangeIndex {
    private final Ranks ranks;
    private final RangeTree tree = new RangeTree();
    private long builtUpTo;

    RangeIndex(Ranks ranks) {
        this.ranks = ranks;
    }

    public Ranks ranks() {
        return ranks;
    }

    public RangeTree tree() {
        return tree;
    }

    /** Whether it has every row of the table's base. */
    public boolean isBuilt() {
        return builtUpTo == RowMapView.END;
    }

    void buildPage(RowMapView rows) {
        long end = rows.pageEnd(builtUpTo);
        rows.scan(builtUpTo, end, (key, row) -> ranks.ofRow(row).ifPresent(rank -> tree.add(rank, key)));
        builtUpTo = end;
    }

    void follow(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (!isBuilt() && key.place() >= builtUpTo) {
            return;
        }
        OptionalLong was = oldRow == null ? OptionalLong.empty() : ranks.ofRow(oldRow);
        OptionalLong is = newRow == null ? OptionalLong.empty() : ranks.ofRow(newRow);
        if (!was.equals(is)) {
            was.ifPresent(rank -> tree.remove(rank, key));
            is.ifPresent(rank -> tree.add(rank, key));
        }
    }
}
