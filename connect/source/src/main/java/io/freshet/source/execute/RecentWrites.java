package io.freshet.source.execute;

import io.freshet.core.Hashing;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.ColumnIndex;
import io.freshet.source.state.Table;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last position that changed each key, indexed value and table, folded into one small array. It may overstate a
 * position but never understates one, so a statement can tell that it saw nothing which is still unacknowledged.
 */
public final class RecentWrites {
    private static final int SIZE = 1 << 15;
    private static final int PRIMARY_KEY = -1;
    private static final int MOST_LANDINGS = 1024;

    private final Long2LongLinkedOpenHashMap landings = new Long2LongLinkedOpenHashMap();
    private final long[] positions = new long[SIZE];
    private long floor;

    /** Notes one change. */
    public void record(Table table, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow, long position) {
        positions[slotOfWhole(table)] = position;
        positions[slot(table, PRIMARY_KEY, key)] = position;
        for (ColumnIndex index : table.indexes()) {
            if (oldRow != null) {
                positions[slot(table, index.column().column(), index.valueOf(oldRow))] = position;
            }
            if (newRow != null) {
                positions[slot(table, index.column().column(), index.valueOf(newRow))] = position;
            }
        }
    }

    /** Notes that anything may have changed up to this position. */
    public void recordEverything(long position) {
        floor = position;
    }

    /** Notes where a joint transaction's held rows have landed. */
    public void recordLanding(long joint, long position) {
        landings.put(joint, position);
        if (landings.size() > MOST_LANDINGS) {
            landings.removeFirstLong();
        }
    }

    /** Exactly that position, or 0 if it is not known. */
    long ofLanding(long joint) {
        return landings.get(joint);
    }

    long ofKey(Table table, Slice key) {
        return ofValue(table, PRIMARY_KEY, key);
    }

    public long ofTable(Table table) {
        return Math.max(floor, positions[slotOfWhole(table)]);
    }

    long ofValue(Table table, int column, Slice value) {
        return Math.max(floor, positions[slot(table, column, value)]);
    }

    private static int slotOfWhole(Table table) {
        return (int) table.id() & (SIZE - 1);
    }

    private static int slot(Table table, int column, Slice value) {
        return (int) Hashing.combine(table.id() + column, value.hash()) & (SIZE - 1);
    }
}
