package io.freshet.capture.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Works out the changes that take a stretch of a table's keys to other contents. It changes nothing itself. */
record Sweeper(Database database, PartCopies copies) {
    private static final int MOST_HELPERS = 7;
    private static final int TURNS = 32;

    private interface Search {
        void run(long from, long to, RowBuilder changes);
    }

    byte[] sweep(Command.Sweep sweep) {
        RowBuilder changes = new RowBuilder();
        Overlay staged = database.staged(sweep.tableId());
        TableView stored = database.table(sweep.tableId()).view();
        scan(staged == null ? stored : stored.under(staged), sweep.from(), sweep.to(), (key, row) -> {
            if (!sweep.sparesLoaded() || staged == null || !staged.covers(key)) {
                Changes.append(changes, sweep.tableId(), key, row, null);
            }
        });
        return changes.toBytes();
    }

    byte[] purge(Command.Purge purge, Pool pool) {
        TableView rows = database.table(purge.tableId()).view();
        return inTurns(
                pool,
                purge.from(),
                purge.to(),
                (from, to, changes) -> scan(rows, from, to, (key, row) -> {
                    PartCopy copy = copies.of(purge.tableId(), key);
                    if (copy != null && copy.isPurging()) {
                        Changes.append(changes, purge.tableId(), key, row, null);
                    }
                }));
    }

    byte[] merge(Command.Merge merge, Pool pool) {
        Table table = database.table(merge.tableId());
        Collection<PartCopy> parts = copies.ofTable(table.id());
        boolean deletes = merge.wholly() || parts.stream().anyMatch(PartCopy::inTable);
        List<Table> copied = parts.stream()
                .flatMap(copy -> Stream.ofNullable(database.find(copy.target())))
                .toList();
        return inTurns(pool, merge.from(), merge.to(), (from, to, changes) -> {
            if (deletes) {
                scan(table.view(), from, to, (key, row) -> {
                    PartCopy copy = copies.of(table.id(), key);
                    if (copy == null ? merge.wholly() : !has(copy, key)) {
                        Changes.append(changes, table.id(), key, row, null);
                    }
                });
            }
            copied.forEach(part -> scan(part.view(), from, to, (key, row) -> {
                Slice stored = table.get(key);
                if (!row.equals(stored)) {
                    Changes.append(changes, table.id(), key, stored, row);
                }
            }));
        });
    }

    private boolean has(PartCopy copy, Slice key) {
        Table rows = copy.part().segments().isEmpty() ? null : database.find(copy.target());
        return rows != null && rows.get(key) != null;
    }

    /** A part's rows can be found only by going through all of its table's, which may be on disk. */
    private static byte[] inTurns(Pool pool, long from, long to, Search search) {
        List<RowBuilder> found = Stream.generate(RowBuilder::new).limit(TURNS).toList();
        SideBySide.run(
                pool,
                MOST_HELPERS,
                TURNS,
                turn -> search.run(
                        from + (to - from) * turn / TURNS, from + (to - from) * (turn + 1) / TURNS, found.get(turn)));
        RowBuilder changes = new RowBuilder();
        found.forEach(some -> changes.addEncoded(some.data(), 0, some.length()));
        return changes.toBytes();
    }

    private static void scan(TableView rows, long from, long to, RowMapView.Visitor visitor) {
        for (long place = from; place < to; ) {
            place = rows.scanPage(place, to, visitor);
        }
    }
}
