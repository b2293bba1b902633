package io.freshet.source.replica;

import io.freshet.core.KeyRange;
import io.freshet.core.storage.RowMapView;
import io.freshet.source.Selection;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.TableView;
import io.freshet.source.wire.ReadProtocol;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The selected rows at a position. It takes images of the tables as they are, lays over them the old rows that the log
 * has for each key changed since the position, and reads the result in the order of the keys' places. That order is the
 * same on every replica, and a key range is one stretch of it.
 */
final class SnapshotRead implements ActiveRead {
    private static final int CHUNK_BYTES = 512 << 10;
    /** Bounds a step whose rows have few or no columns. */
    private static final int CHUNK_PAGES = 128;

    private final long position;
    private final Projector projector;
    private final List<TableView> tables = new ArrayList<>();
    private final Long2ObjectMap<Overlay> oldRows = new Long2ObjectOpenHashMap<>();
    private final LogWalk laterChanges;
    private final long firstPlace;
    private final long endPlace;
    private boolean anyPurged;
    private int table;
    private long place;

    SnapshotRead(
            ReadProtocol.ReadSnapshot read,
            Projector projector,
            Database database,
            ReplicaLog log,
            EntryReader entries) {
        KeyRange range = projector.selection().range();
        this.position = read.upto();
        this.projector = projector;
        this.laterChanges = new LogWalk(
                log,
                entries,
                new ReadProtocol.LogRange(position, 0, database.point().head()));
        this.firstPlace = Math.ceilDiv(range.index() * RowMapView.END, range.count());
        this.endPlace = Math.ceilDiv((range.index() + 1) * RowMapView.END, range.count());
        this.table = read.table();
        this.place = Math.max(firstPlace, read.place());
        for (Selection.TableColumns selected : projector.selection().tables()) {
            anyPurged |= database.table(selected.tableId()).isPurged();
            Overlay undo = oldRows.computeIfAbsent(selected.tableId(), _ -> new Overlay(false));
            tables.add(database.table(selected.tableId()).image().under(undo));
        }
    }

    @Override
    public Step nextStep() {
        if (anyPurged) {
            return new NotKept();
        }
        if (laterChanges.isFinished()) {
            return new Work(() -> Optional.of(nextChunk()), true);
        }
        return ActiveRead.walk(
                laterChanges,
                spans -> Work.over(spans, () -> {
                    spans.forEach(span -> undo(span.changes()));
                    return Optional.empty();
                }));
    }

    /** A key's first change after the position starts from the row that it had then. */
    private void undo(Changes changes) {
        while (changes.next()) {
            if (projector.selects(changes)) {
                Overlay undo = oldRows.get(changes.tableId());
                if (!undo.covers(changes.key())) {
                    undo.write(changes.key(), changes.newRow() != null, changes.oldRow());
                }
            }
        }
    }

    private ReadProtocol.Chunk nextChunk() {
        for (int pages = 0; table < tables.size() && pages < CHUNK_PAGES; pages++) {
            int scanned = table;
            place = tables.get(scanned).scanPage(place, endPlace, (_, row) -> projector.addRow(scanned, row));
            if (place == endPlace) {
                table++;
                place = firstPlace;
            }
            if (projector.byteSize(scanned) >= CHUNK_BYTES) {
                break;
            }
        }
        ReadProtocol.Read rest = table < tables.size() ? new ReadProtocol.ReadSnapshot(position, table, place) : null;
        return new ReadProtocol.RowChunk(projector.take(), rest);
    }
}
