package io.freshet.source.state;

import io.freshet.consensus.Checkpoint;
import io.freshet.core.storage.DiskMap;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.storage.MapPiece;
import io.freshet.storage.MapPieces;
import io.freshet.storage.SpillingMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A {@link Database} at one point, read out in pieces: a checkpoint, or the start of a new replica. */
public final class DatabaseImage implements Checkpoint {
    private record Part(ImagePiece.MapName name, MapPieces pieces) {}

    private final LogPoint point;
    private final Purpose purpose;
    private final List<DiskMap> maps = new ArrayList<>();
    private final Deque<Part> parts = new ArrayDeque<>();
    private final Deque<ImagePiece> first = new ArrayDeque<>();

    /** Who will read an image. */
    public enum Purpose {
        /** A node that also gets the {@linkplain #maps maps on disk}. */
        CHECKPOINT,
        /** A node that gets only the pieces. */
        COPY
    }

    /** Captures the database, on its loop. This copies no rows. */
    public DatabaseImage(Database database, Purpose purpose) {
        this.point = database.point();
        this.purpose = purpose;
        List<ImagePiece.TableHeader> tables = new ArrayList<>();
        for (Table table : database.tables()) {
            List<LogEntry.IndexedColumn> indexes =
                    table.indexes().stream().map(ColumnIndex::column).toList();
            tables.add(new ImagePiece.TableHeader(
                    table.id(), table.definition(), table.isRetired(), indexes, table.rowCount(), table.isPurged()));
            addMapsOf(table);
        }
        List<ImagePiece.StagedHeader> staged = addStaged(database.staged, ImagePiece.Staged::new);
        List<ImagePiece.BegunHeader> begun = new ArrayList<>();
        database.begun.forEach((start, overlays) -> begun.add(
                new ImagePiece.BegunHeader(start, addStaged(overlays, table -> new ImagePiece.Begun(start, table)))));
        add(new ImagePiece.Archived(), database.archive.entries);
        List<Landings.Landing> landings = database.landings().all();
        first.add(new ImagePiece.Header(
                ImagePiece.VERSION,
                point,
                tables,
                database.firstPiece(),
                staged,
                database.receipts().all(),
                database.receipts().fates().image(),
                database.doubt(),
                database.hasUncheckedCommits(),
                landings.isEmpty() ? null : landings,
                begun.isEmpty() ? null : begun,
                database.lives().orNull()));
    }

    /** Adds the entries that led up to it, so that a voter which starts from it can still feed a replica that lacks them. */
    public DatabaseImage after(EntryWindow window) {
        first.add(new ImagePiece.Undelivered(window.overflow().bounds()));
        add(new ImagePiece.Overflowed(), window.overflow().entries());
        EntryWindow.Tail tail = window.tail();
        List<CommittedEntry> part = new ArrayList<>();
        long bytes = 0;
        for (CommittedEntry entry : tail.entries()) {
            part.add(entry);
            bytes += entry.byteSize();
            if (bytes >= MapPieces.PIECE_BYTES || entry.point().equals(point)) {
                first.add(new ImagePiece.Recent(new EntryWindow.Tail(tail.base(), List.copyOf(part))));
                part.clear();
                bytes = 0;
            }
        }
        return this;
    }

    public LogPoint point() {
        return point;
    }

    @Override
    public List<DiskMap> maps() {
        return maps;
    }

    @Override
    public byte @Nullable [] nextPiece() {
        ImagePiece next = first.poll();
        while (next == null && !parts.isEmpty()) {
            MapPiece piece = parts.getFirst().pieces().next();
            if (piece == null) {
                parts.removeFirst();
            } else {
                next = new ImagePiece.OfMap(parts.getFirst().name(), piece);
            }
        }
        return next == null ? null : ImagePiece.CODEC.encode(next);
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    private List<ImagePiece.StagedHeader> addStaged(
            Map<Long, Overlay> overlays, LongFunction<ImagePiece.MapName> name) {
        List<ImagePiece.StagedHeader> headers = new ArrayList<>();
        overlays.forEach((tableId, overlay) -> {
            headers.add(new ImagePiece.StagedHeader(tableId, overlay.hidesTable(), overlay.addedRows()));
            add(name.apply(tableId), overlay.entries);
        });
        return headers;
    }

    private void addMapsOf(Table table) {
        List<SpillingMap> layers = table.layers();
        for (int depth = 0; depth < layers.size(); depth++) {
            add(new ImagePiece.Layer(table.id(), depth), layers.get(depth));
        }
        for (ColumnIndex index : table.indexes()) {
            // One that fits in memory is as quickly built again as read.
            if (purpose == Purpose.CHECKPOINT
                    && index.isBuilt()
                    && index.nodes().hasSpilled()) {
                add(new ImagePiece.Index(table.id(), index.column().column()), index.nodes());
            }
        }
    }

    private void add(ImagePiece.MapName name, SpillingMap map) {
        parts.add(new Part(
                name,
                purpose == Purpose.COPY ? MapPieces.whole(map.image()) : MapPieces.referringTo(maps, map.image())));
    }
}
