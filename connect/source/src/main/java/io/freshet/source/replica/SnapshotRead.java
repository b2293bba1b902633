package io.freshet.source.replica;

import io.freshet.core.KeyRange;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.runtime.disk.Disk;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogWalk;
import io.freshet.source.log.Projector;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.TableView;
import io.freshet.source.wire.ReadProtocol;
import io.freshet.storage.Spilled;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The selected rows at a position. It takes images of the tables as they are, lays over them the old rows that the log
 * has for each key changed since the position, and reads the result in the order of the keys' places. That order is the
 * same on every replica, and a key range is one stretch of it.
 */
final class SnapshotRead implements ActiveRead {
    private static final int CHUNK_BYTES = 512 << 10;
    /** Bounds a step whose rows have few or no columns. */
    private static final int CHUNK_PAGES = 128;

    /** A table that is read whole is taken in such stretches, whatever its pages are. */
    private static final int STRETCH_BYTES = 256 << 10;

    /** Old rows are not worth the last of the disk. */
    static final long MIN_FREE_BYTES = 128 << 20;

    /** A stripe counts as so many pages. */
    private static final int STRIPE_PAGES = 4;

    /** Rows that grow by more when they are completed are not read a whole stripe at a time. */
    private static final int MOST_STRIPE_PADDING = 256;

    private record OldRow(
            long tableId,
            Slice key,
            boolean existsAfter,
            @Nullable Slice row) {}

    private final Storage storage;
    private final ColumnCopies copies;
    private final Disk disk;

    /** Found on any thread, and not yet in {@link #oldRows}, which belong to the loop since they may spill. */
    private final List<OldRow> found = new ArrayList<>();

    private final long position;
    private final Projector projector;

    /** Gathers the rows that have already passed {@link #narrowed}. */
    private final Projector passed;

    private final NarrowedRead narrowed;
    private final List<TableView> tables = new ArrayList<>();
    private final Long2ObjectMap<Overlay> oldRows = new Long2ObjectOpenHashMap<>();

    /** The tables that are read whole. To take their rows apart for a copy by columns would cost a scan and a table's room, and save nothing. */
    private final LongSet dumped = new LongOpenHashSet();

    private final LogWalk laterChanges;
    private final long firstPlace;
    private final long endPlace;
    private boolean anyPurged;

    /** The table that the next chunk is read from, as it was at the position. */
    private TableView scanned = TableView.empty();

    /** If not null, it has the table's spilled rows, which {@link #scanned} then lacks. */
    private @Nullable ColumnScan columns;

    private int table;
    private long place;

    SnapshotRead(
            ReadProtocol.ReadSnapshot read,
            Projector projector,
            NarrowedRead narrowed,
            Replica replica,
            Disk disk,
            EntryReader entries) {
        Database database = replica.database();
        KeyRange range = projector.selection().range();
        this.narrowed = narrowed;
        this.storage = replica.storage();
        this.copies = replica.columnCopies();
        this.passed = new Projector(projector.selection());
        this.disk = disk;
        this.position = read.upto();
        this.projector = projector;
        this.laterChanges = entries.walk(
                new ReadProtocol.LogRange(position, 0, database.point().head()));
        this.firstPlace = Math.ceilDiv(range.index() * RowMapView.END, range.count());
        this.endPlace = Math.ceilDiv((range.index() + 1) * RowMapView.END, range.count());
        this.table = read.table();
        this.place = Math.max(firstPlace, read.place());
        for (Selection.TableColumns selected : projector.selection().tables()) {
            TableDef definition = database.table(selected.tableId()).definition();
            // A captured table has no past from before it was last whole, since a copy takes no position.
            anyPurged |= database.table(selected.tableId()).isPurged()
                    || (definition != null && position < definition.copiedAt());
            if (narrowed.isDump()
                    && projector.paddingBytes() <= MOST_STRIPE_PADDING
                    && definition != null
                    && selected.columns().length == definition.columns().size()) {
                dumped.add(selected.tableId());
            }
            oldRows.computeIfAbsent(selected.tableId(), _ -> new Overlay(false));
            tables.add(narrowed.imageOf(database.table(selected.tableId())));
        }
    }

    @Override
    public Step nextStep() {
        if (anyPurged || !keepFound()) {
            return new NotKept();
        }
        if (laterChanges.isFinished()) {
            layOldRowsOver();
            return new Work(() -> Optional.of(nextChunk()), true);
        }
        if (!storage.hasRoom()) {
            return new AwaitRoom();
        }
        return ActiveRead.walk(
                laterChanges,
                spans -> Work.over(spans, () -> {
                    spans.forEach(span -> find(span.changes()));
                    return Optional.empty();
                }));
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        oldRows.values().forEach(undo -> visitor.accept(undo.entries()));
    }

    private void find(Changes changes) {
        while (changes.next()) {
            if (projector.selects(changes) && narrowed.mayWant(changes.key())) {
                found.add(new OldRow(changes.tableId(), changes.key(), changes.newRow() != null, changes.oldRow()));
            }
        }
    }

    /** A key's first change after the position starts from the row that it had then. Returns false if there is no room. */
    private boolean keepFound() {
        long bytes = 0;
        boolean spilled = false;
        for (OldRow old : found) {
            Overlay undo = oldRows.get(old.tableId);
            if (!undo.covers(old.key)) {
                undo.write(old.key, old.existsAfter, old.row);
                bytes += old.key.length() + (old.row == null ? 0L : old.row.length());
                spilled |= undo.entries().hasSpilled();
            }
        }
        found.clear();
        storage.noteWritten(bytes);
        return !spilled || disk.freeBytes() >= MIN_FREE_BYTES;
    }

    /** Images are taken for each chunk, so that the rows can go on to disk while a reader takes its time. */
    private void layOldRowsOver() {
        if (table < tables.size()) {
            long id = projector.selection().tables().get(table).tableId();
            scanned = tables.get(table).underImageOf(oldRows.get(id));
            Spilled spilled = scanned.ownFiles();
            ColumnCopy copy = spilled == null || projector.paddingBytes() > MOST_STRIPE_PADDING || dumped.contains(id)
                    ? null
                    : copies.of(id, spilled);
            if (copy != null) {
                scanned = scanned.overFiles();
                columns = new ColumnScan(copy, scanned, narrowed, passed, table);
            }
        }
    }

    private ReadProtocol.Chunk nextChunk() {
        for (int pages = 0;
                table < tables.size() && pages < CHUNK_PAGES && projector.byteSize() + passed.byteSize() < CHUNK_BYTES;
                pages++) {
            if (dumped.contains(projector.selection().tables().get(table).tableId())) {
                long end = Math.min(endPlace, place + scanned.placesOf(STRETCH_BYTES));
                scanned.scanStretch(place, end, (key, row) -> projector.addRow(table, key, row));
                place = end;
            } else if (columns == null) {
                scanPage(endPlace);
            } else {
                long end = columns.scanStripe(place, Math.min(endPlace, place + scanned.placesOf(CHUNK_BYTES)));
                while (place < end) {
                    scanPage(end);
                }
                pages += STRIPE_PAGES - 1;
            }
            if (place == endPlace) {
                table++;
                place = firstPlace;
                break;
            }
        }
        scanned = TableView.empty();
        columns = null;
        ReadProtocol.Read rest = table < tables.size() ? new ReadProtocol.ReadSnapshot(position, table, place) : null;
        List<SourceReader.TableRows> rows = new ArrayList<>(passed.take());
        rows.addAll(narrowed.passing(projector.take()));
        return new ReadProtocol.RowChunk(rows, rest);
    }

    private void scanPage(long end) {
        place = scanned.scanPage(place, end, projector.paddingBytes(), (key, row) -> projector.addRow(table, key, row));
    }
}
