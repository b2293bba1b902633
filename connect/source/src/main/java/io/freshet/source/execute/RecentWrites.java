package io.freshet.source.execute;

import io.freshet.core.Hashing;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.ColumnIndex;
import io.freshet.source.state.Landings;
import io.freshet.source.state.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last position that changed each key, indexed value and table, folded into small arrays. It may overstate a
 * position but never understates one, so a statement can tell that it saw nothing which is still unacknowledged.
 */
public final class RecentWrites {
    private static final int SIZE = 1 << 15;
    private static final int TABLE_SLOTS = 1 << 14;
    private static final int PRIMARY_KEY = -1;

    private final Landings landings = new Landings();
    private final long[] positions = new long[SIZE];

    /** Whole tables have slots of their own, or every busy table's keys would soon make a quiet one look changed. */
    private final long[] ofTables = new long[TABLE_SLOTS];

    /** Keys and values may all have changed up to here. */
    private long floor;

    /** @param inherited the position up to which anything may have changed */
    public RecentWrites(long inherited) {
        floor = inherited;
        Arrays.fill(ofTables, inherited);
    }

    /** Notes one change. */
    public void record(Table table, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow, long position) {
        ofTables[slotOfWhole(table.id())] = position;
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

    /** Notes that any key or value may have changed up to this position. */
    public void recordAllValues(long position) {
        floor = position;
    }

    /** Notes changes of a table that are too many to list. */
    public void recordMany(long tableId, long position) {
        recordAllValues(position);
        ofTables[slotOfWhole(tableId)] = position;
    }

    /** With those that are only proposed. */
    public Landings landings() {
        return landings;
    }

    long ofKey(Table table, Slice key) {
        return ofValue(table, PRIMARY_KEY, key);
    }

    public long ofTable(Table table) {
        return ofTables[slotOfWhole(table.id())];
    }

    long ofValue(Table table, int column, Slice value) {
        return Math.max(floor, positions[slot(table, column, value)]);
    }

    private static int slotOfWhole(long tableId) {
        return (int) tableId & (TABLE_SLOTS - 1);
    }

    private static int slot(Table table, int column, Slice value) {
        return (int) Hashing.combine(table.id() + column, value.hash()) & (SIZE - 1);
    }
}
