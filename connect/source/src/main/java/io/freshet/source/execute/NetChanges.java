package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.List;
import java.util.Objects;

/** Reads a workspace's changes out of the live tables. */
public final class NetChanges implements ChangePages {
    private final List<TableWork> tables;
    private int index;
    private boolean oldRowsDeleted;
    private long place;

    NetChanges(List<TableWork> tables) {
        this.tables = tables;
    }

    @Override
    public boolean hasMore() {
        return index < tables.size();
    }

    @Override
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

    /** The same changes, before any have been read, from helpers. That costs the tables an image each, so it is for long commits. */
    public ChangePages offLoop(Helpers helpers) {
        return new LongChanges(helpers, tables);
    }

    private long deleteOldRows(Table table, Changes.Visitor visitor) {
        return table.view().scanPage(place, RowMapView.END, (key, row) -> visitor.visit(table.id(), key, row, null));
    }

    private long writeOverlay(TableWork work, Changes.Visitor visitor) {
        Table table = work.table();
        Overlay overlay = work.overlay();
        // A deleted row takes no room in the overlay, however long it is.
        long end = TableView.pageEnd(overlay.entries(), place, work.loggedBytes() / Math.max(1, work.loggedRows()));
        boolean replacesRows = overlay.replacesRows();
        overlay.entries().scan(place, end, (key, value) -> {
            Slice oldRow = replacesRows ? table.get(key) : null;
            Slice newRow = Overlay.rowOf(value);
            if (!Objects.equals(oldRow, newRow)) {
                visitor.visit(table.id(), key, oldRow, newRow);
            }
        });
        return end;
    }
}
