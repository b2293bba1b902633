package io.freshet.source.execute;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A long commit's changes, which helpers read out of images. Those stay true, since no other commit may touch a row that it writes. */
final class LongChanges implements ChangePages {
    private static final long PAGE_BYTES = 128 << 10;
    private static final long PAGE_ROWS = 2048;

    private record Page(Table table, byte[] changes) {}

    private final PartsAhead<Page> pages;

    LongChanges(Helpers helpers, List<TableWork> tables) {
        List<Supplier<Page>> work = new ArrayList<>();
        tables.stream().filter(each -> each.loggedRows() > 0).forEach(each -> plan(each, work));
        this.pages = new PartsAhead<>(helpers, work.iterator());
    }

    @Override
    public boolean hasMore() {
        return pages.hasMore();
    }

    @Override
    public boolean isWaiting() {
        return pages.isWaiting();
    }

    @Override
    public void nextPage(Changes.Visitor visitor) {
        Page page = pages.take();
        if (!page.table.isPurged()) {
            Changes.of(page.changes).forEach(visitor);
        }
    }

    private static void plan(TableWork work, List<Supplier<Page>> pages) {
        Table table = work.table();
        Overlay overlay = work.overlay();
        if (overlay.hidesTable()) {
            TableView hidden = table.image();
            Stretch.cut(0, pagesFor(hidden.entryCount(), table.byteSize()))
                    .forEach(stretch -> pages.add(() -> deletes(table, hidden, stretch)));
        }
        RowMapView entries = overlay.entries().image();
        TableView replaced = overlay.replacesRows() ? table.image() : TableView.empty();
        // A deleted row takes no room in the overlay, however long it is.
        long bytes = Math.max(entries.byteSize(), entries.size() * (work.loggedBytes() / work.loggedRows()));
        Stretch.cut(0, pagesFor(entries.size(), bytes))
                .forEach(stretch -> pages.add(() -> writes(
                        table,
                        entries,
                        replaced.finder(stretch.from(), stretch.to(), entries.size(), bytes),
                        stretch)));
    }

    private static long pagesFor(long rows, long bytes) {
        return Math.max(rows / PAGE_ROWS, Math.min(2 * rows, bytes / PAGE_BYTES));
    }

    private static Page deletes(Table table, TableView rows, Stretch stretch) {
        RowBuilder out = new RowBuilder();
        for (long place = stretch.from(); place < stretch.to(); ) {
            place = rows.scanPage(place, stretch.to(), (key, row) -> Changes.append(out, table.id(), key, row, null));
        }
        return new Page(table, out.toBytes());
    }

    private static Page writes(
            Table table, RowMapView entries, Function<Slice, @Nullable Slice> oldRows, Stretch stretch) {
        RowBuilder out = new RowBuilder();
        entries.scan(stretch.from(), stretch.to(), (key, value) -> {
            Slice oldRow = oldRows.apply(key);
            Slice newRow = Overlay.rowOf(value);
            if (!Objects.equals(oldRow, newRow)) {
                Changes.append(out, table.id(), key, oldRow, newRow);
            }
        });
        return new Page(table, out.toBytes());
    }
}
