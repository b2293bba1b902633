package io.freshet.connect.capture.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.TableView;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Works out the changes that take a stretch of a table's keys to other contents. It changes nothing itself. */
record Sweeper(Database database, PartCopies copies) {
    byte[] sweep(Command.Sweep sweep) {
        RowBuilder changes = new RowBuilder();
        Overlay staged = database.staged(sweep.tableId());
        TableView stored = viewOf(sweep.tableId());
        scan(staged == null ? stored : stored.under(staged), sweep.from(), sweep.to(), (key, row) -> {
            if (!sweep.sparesLoaded() || staged == null || !staged.covers(key)) {
                Changes.append(changes, sweep.tableId(), key, row, null);
            }
        });
        return changes.toBytes();
    }

    byte[] purge(Command.Purge purge) {
        RowBuilder changes = new RowBuilder();
        scan(viewOf(purge.tableId()), purge.from(), purge.to(), (key, row) -> {
            PartCopy copy = copies.of(purge.tableId(), key);
            if (copy != null && copy.isPurging()) {
                Changes.append(changes, purge.tableId(), key, row, null);
            }
        });
        return changes.toBytes();
    }

    byte[] merge(Command.Merge merge) {
        RowBuilder changes = new RowBuilder();
        long id = merge.tableId();
        Collection<PartCopy> parts = copies.ofTable(id);
        if (merge.wholly() || parts.stream().anyMatch(PartCopy::inTable)) {
            scan(viewOf(id), merge.from(), merge.to(), (key, row) -> {
                PartCopy copy = copies.of(id, key);
                if (copy == null ? merge.wholly() : get(copy.target(), key) == null) {
                    Changes.append(changes, id, key, row, null);
                }
            });
        }
        for (PartCopy copy : parts) {
            if (database.find(copy.target()) != null) {
                scan(viewOf(copy.target()), merge.from(), merge.to(), (key, row) -> {
                    Slice stored = get(id, key);
                    if (!row.equals(stored)) {
                        Changes.append(changes, id, key, stored, row);
                    }
                });
            }
        }
        return changes.toBytes();
    }

    private @Nullable Slice get(long tableId, Slice key) {
        return database.table(tableId).get(key);
    }

    private TableView viewOf(long tableId) {
        return database.table(tableId).view();
    }

    private static void scan(TableView rows, long from, long to, RowMapView.Visitor visitor) {
        for (long place = from; place < to; ) {
            place = rows.scanPage(place, to, visitor);
        }
    }
}
