package io.freshet.source.state;

import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One transaction's changes to one table, laid over the table without changing it. */
public final class Overlay {
    /** Stands for a deleted row. No real row is empty, since it has a key. */
    static final Slice TOMBSTONE = Slice.EMPTY;

    private static final int LEAST_SAMPLE = 100;
    private static final int BYTES_PER_ENTRY = 2;

    final SpillingMap entries;

    /** Of a staged transaction's rows that come to a value, by an insert or a change. */
    final List<ColumnIndex> indexes = new ArrayList<>(0);

    /** Null unless it is kept from the first change on. */
    @Nullable
    ReplacedLengths replaced;

    private final boolean hidesTable;
    private long addedRows;

    /** An overlay with no changes yet. If it hides the table, the table is emptied first. */
    public Overlay(boolean hidesTable) {
        this(SpillingMap.passing(RowMap.inMemory()), hidesTable, 0);
    }

    Overlay(SpillingMap entries, boolean hidesTable, long addedRows) {
        this.entries = entries;
        this.hidesTable = hidesTable;
        this.addedRows = addedRows;
    }

    /**
     * An empty overlay for the changes of a big transaction to one table, sized from their first piece. They come in the
     * order of their places, so how far that piece gets shows how many follow.
     */
    static Overlay expecting(long tableId, Changes first, boolean hidesTable) {
        long entries = 0;
        long bytes = 0;
        long furthest = 0;
        while (first.next()) {
            Slice row = first.newRow();
            if (first.tableId() == tableId && row != null) {
                entries++;
                bytes += first.key().length() + row.length() + BYTES_PER_ENTRY;
                furthest = Math.max(furthest, first.key().place());
            }
        }
        long pieces = RowMapView.END / (furthest + 1);
        return new Overlay(
                SpillingMap.passing(
                        entries < LEAST_SAMPLE ? RowMap.inMemory() : RowMap.inMemory(entries * pieces, bytes * pieces)),
                hidesTable,
                0);
    }

    public boolean hidesTable() {
        return hidesTable;
    }

    /** The rows added less the rows deleted. */
    public long addedRows() {
        return addedRows;
    }

    /** Whether none of its keys has a row in the table, so that there is no need to look. */
    public boolean onlyInserts() {
        return addedRows == entries.size();
    }

    /** Whether any of its entries may take the place of a row of the table's. */
    public boolean replacesRows() {
        return !hidesTable && !onlyInserts();
    }

    /** The changed keys. Read a value through {@link #rowOf}. */
    public SpillingMap entries() {
        return entries;
    }

    /** The row that an entry's value stands for, or null if it was deleted. */
    public static @Nullable Slice rowOf(Slice value) {
        return value.isEmpty() ? null : value;
    }

    /** Brings in the memory that lookups of these places will need. */
    public void prefetch(long[] places, int count) {
        entries.prefetch(places, count);
    }

    /** Whether the overlay decides what this key holds. */
    public boolean covers(Slice key) {
        return hidesTable || entries.get(key) != null;
    }

    /** The row under this key when the overlay lies on {@code table}. */
    public @Nullable Slice get(Slice key, Table table) {
        Slice value = entries.get(key);
        if (value != null) {
            return rowOf(value);
        }
        return hidesTable ? null : table.get(key);
    }

    /** Puts a key's entry back as it once was. Once all are back, {@link #restoreCount} must follow. */
    public void restore(Slice key, @Nullable Slice entry) {
        if (entry == null) {
            entries.remove(key);
        } else {
            entries.put(key, entry);
        }
    }

    public void restoreCount(long earlierAddedRows) {
        addedRows = earlierAddedRows;
    }

    /** Like {@link #write}, for a key that has no entry. That saves looking for one on disk. */
    public void writeFirst(Slice key, boolean existed, @Nullable Slice row) {
        if (row != null || !hidesTable) {
            entries.replace(key, null, row == null ? TOMBSTONE : row);
            addedRows += (row == null ? 0 : 1) - (existed && !hidesTable ? 1 : 0);
        }
    }

    /** Stages a key's only change. */
    void stage(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        writeFirst(key, oldRow != null, newRow);
        if (replaced != null && oldRow != null) {
            replaced.add(key, oldRow);
        }
        for (int i = 0; newRow != null && i < indexes.size(); i++) {
            indexes.get(i).addIfMoved(key, oldRow, newRow);
        }
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(entries);
        indexes.forEach(index -> visitor.accept(index.nodes()));
        if (replaced != null) {
            visitor.accept(replaced.map());
        }
    }

    /** Sets or deletes the row under a key, which did or did not have one until now. */
    public void write(Slice key, boolean existed, @Nullable Slice row) {
        if (!hidesTable) {
            entries.put(key, row == null ? TOMBSTONE : row);
            addedRows += (row == null ? 0 : 1) - (existed ? 1 : 0);
            return;
        }
        if (row == null) {
            entries.remove(key);
        } else {
            entries.put(key, row);
        }
        addedRows = entries.size();
    }
}
