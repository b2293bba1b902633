package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.List;
import java.util.Objects;

/** Reads out what a workspace changes, a page at a time, with the old rows. A row that ends as it began is left out. */
public final class NetChanges {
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
        overlay.entries().scan(place, end, (key, value) -> {
            Slice oldRow = overlay.hidesTable() || overlay.onlyInserts() ? null : table.get(key);
            Slice newRow = Overlay.rowOf(value);
            if (!Objects.equals(oldRow, newRow)) {
                visitor.visit(table.id(), key, oldRow, newRow);
            }
        });
        return end;
    }
}
