package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads out what a workspace changes, a page at a time, with the old rows. A row that ends as it began is left out. */
public final class NetChanges {
    /** Scanning so many rows on disk takes about as long as looking one up. */
    private static final int ROWS_PER_LOOKUP = 6;

    private final List<TableWork> tables;
    private int index;
    private boolean oldRowsDeleted;
    private long place;

    NetChanges(List<TableWork> tables) {
        this.tables = tables;
    }

    public boolean hasMore() {
        return index < tables.size();
    }

    /** Visits the next few hundred changes. The visitor must not change the tables. */
    public void nextPage(Changes.Visitor visitor) {
        TableWork work = tables.get(index);
        boolean deleting = work.overlay().hidesTable() && !oldRowsDeleted;
        place = work.table().isPurged()
                ? RowMapView.END
                : deleting ? deleteOldRows(work.table(), visitor) : writeOverlay(work, visitor);
        if (place == RowMapView.END) {
            place = 0;
            oldRowsDeleted = deleting;
            index += deleting ? 0 : 1;
        }
    }

    private long deleteOldRows(Table table, Changes.Visitor visitor) {
        return table.view().scanPage(place, RowMapView.END, (key, row) -> visitor.visit(table.id(), key, row, null));
    }

    private long writeOverlay(TableWork work, Changes.Visitor visitor) {
        Table table = work.table();
        Overlay overlay = work.overlay();
        // A deleted row takes no room in the overlay, however long it is.
        long end = TableView.pageEnd(overlay.entries(), place, work.loggedBytes() / Math.max(1, work.loggedRows()));
        Function<Slice, @Nullable Slice> oldRows = oldRowsUpTo(end, work);
        overlay.entries().scan(place, end, (key, value) -> {
            Slice oldRow = oldRows.apply(key);
            Slice newRow = Overlay.rowOf(value);
            if (!Objects.equals(oldRow, newRow)) {
                visitor.visit(table.id(), key, oldRow, newRow);
            }
        });
        return end;
    }

    private Function<Slice, @Nullable Slice> oldRowsUpTo(long end, TableWork work) {
        Table table = work.table();
        Overlay overlay = work.overlay();
        if (overlay.hidesTable() || overlay.onlyInserts()) {
            return _ -> null;
        }
        if (!table.hasSpilled()
                || table.rowCount() > ROWS_PER_LOOKUP * overlay.entries().size()
                || table.byteSize() > ROWS_PER_LOOKUP * work.loggedBytes()) {
            return table::get;
        }
        Map<Slice, Slice> page = new HashMap<>();
        TableView rows = table.view();
        for (long from = place; from < end; ) {
            from = rows.scanPage(from, end, (key, row) -> page.put(key.copy(), row.copy()));
        }
        return page::get;
    }
}
