package io.freshet.source.state;

import io.freshet.consensus.Checkpoint;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Database} at one point, read out in pieces: a checkpoint, or the start of a new replica. */
public final class DatabaseImage implements Checkpoint {
    private static final int PIECE_BYTES = 256 << 10;

    /** Visits a page of entries, and returns where the next one starts. */
    private interface Pages {
        long scan(long from, RowMapView.Visitor visitor);
    }

    private record Part(long tableId, boolean staged, Pages pages) {}

    private final LogPoint point;
    private final Deque<Part> parts = new ArrayDeque<>();
    private final Deque<ImagePiece> ready = new ArrayDeque<>();
    private final RowBuilder entries = new RowBuilder();
    private long place;

    /** Captures the database, on its loop. This copies no rows. */
    public DatabaseImage(Database database) {
        point = database.point();
        List<ImagePiece.TableHeader> tables = new ArrayList<>();
        for (Table table : database.tables()) {
            List<LogEntry.IndexedColumn> indexes =
                    table.indexes().stream().map(ColumnIndex::column).toList();
            tables.add(new ImagePiece.TableHeader(table.id(), table.definition(), table.isRetired(), indexes));
            TableView rows = table.image();
            parts.add(new Part(table.id(), false, (from, visitor) -> rows.scanPage(from, RowMapView.END, visitor)));
        }
        List<ImagePiece.StagedHeader> staged = new ArrayList<>();
        database.staged.forEach((Long tableId, Overlay overlay) -> {
            staged.add(new ImagePiece.StagedHeader(tableId, overlay.hidesTable(), overlay.addedRows()));
            parts.add(new Part(tableId, true, withTombstones(overlay.entries.image())));
        });
        ready.add(new ImagePiece.Header(
                ImagePiece.VERSION,
                point,
                tables,
                database.firstPiece(),
                staged,
                database.receipts().all(),
                database.receipts().fates().image()));
    }

    public LogPoint point() {
        return point;
    }

    @Override
    public byte @Nullable [] nextPiece() {
        while (ready.isEmpty() && !parts.isEmpty()) {
            Part part = parts.getFirst();
            place = part.pages().scan(place, (key, value) -> add(part, key, value));
            if (place == RowMapView.END) {
                finishPiece(parts.removeFirst());
                place = 0;
            }
        }
        return ready.isEmpty() ? null : ImagePiece.CODEC.encode(ready.removeFirst());
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    private void add(Part part, Slice key, Slice value) {
        entries.addBytes(key.data(), key.offset(), key.length());
        entries.addBytes(value.data(), value.offset(), value.length());
        if (entries.length() >= PIECE_BYTES) {
            finishPiece(part);
        }
    }

    private void finishPiece(Part part) {
        if (entries.length() > 0) {
            ready.add(new ImagePiece.Rows(part.tableId(), part.staged(), entries.toBytes()));
            entries.clear();
        }
    }

    private static Pages withTombstones(RowMapView overlay) {
        return (from, visitor) -> {
            long end = overlay.pageEnd(from);
            overlay.scan(from, end, visitor);
            return end;
        };
    }
}
