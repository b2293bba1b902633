package io.freshet.storage;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.PackedPages;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an image out in {@link MapPiece}s, on any one thread. */
public final class MapPieces {
    public static final int PIECE_BYTES = 256 << 10;

    /** What a page spends on the lengths of a short key and value. */
    static final int LENGTH_BYTES = 2;

    private final MapImage image;
    private final boolean onlyChanges;
    private final boolean packsPages;
    private final Deque<MapPiece> ready = new ArrayDeque<>(1);
    private @Nullable RowBuilder packed;
    private long place;

    private MapPieces(MapImage image, boolean onlyChanges) {
        this.image = image;
        this.onlyChanges = onlyChanges;
        this.packsPages = image.size() > 0 && image.isOneLayer() && PackedPages.suit(image.newest());
        RowMapView rows = onlyChanges ? image.newest() : image;
        if (rows.byteSize() > PIECE_BYTES && !packsPages) {
            ready.add(new MapPiece.Expected(rows.size(), rows.byteSize() + rows.size() * LENGTH_BYTES));
        }
    }

    /** Pieces that hold every entry, for a node that has none of this one's files. */
    public static MapPieces whole(MapImage image) {
        return new MapPieces(image, false);
    }

    /** Pieces that hold only what is in memory. The image's map on disk, if it has one, is added to {@code onDisk}. */
    public static MapPieces referringTo(List<DiskMap> onDisk, MapImage image) {
        DiskMap spilled = image.onDisk();
        MapPieces pieces = new MapPieces(image, spilled != null);
        if (spilled != null) {
            // Forks that share files of their own each get a copy, which they may write.
            int known = image.slot() == null ? -1 : onDisk.indexOf(spilled);
            pieces.ready.add(image.describeOnDisk(known < 0 ? onDisk.size() : known));
            if (known < 0) {
                onDisk.add(spilled);
            }
        }
        return pieces;
    }

    /** The next piece, or null from the end onward. */
    public @Nullable MapPiece next() {
        while (ready.isEmpty() && place < RowMapView.END) {
            if (packsPages) {
                PackedPages.Stretch pages = PackedPages.pack(image.newest(), place, PIECE_BYTES);
                ready.add(new MapPiece.Pages(pages.packed()));
                place = pages.end();
            } else if (onlyChanges) {
                place = image.scanChanges(place, this::add);
            } else {
                long from = place;
                place = image.pageEnd(from);
                image.scan(from, place, this::add);
            }
        }
        if (ready.isEmpty()) {
            finishPiece();
        }
        return ready.poll();
    }

    static void unpack(byte[] packed, MapImage.ChangeVisitor visitor) {
        RowReader entries = new RowReader().wrap(packed);
        for (int at = 0; at < entries.columns(); at += 2) {
            visitor.visit(Slice.of(entries, at), entries.isNull(at + 1) ? null : Slice.of(entries, at + 1));
        }
    }

    private void add(Slice key, @Nullable Slice value) {
        if (packed == null) {
            packed = new RowBuilder();
        }
        packed.addBytes(key.data(), key.offset(), key.length());
        if (value == null) {
            packed.addNull();
        } else {
            packed.addBytes(value.data(), value.offset(), value.length());
        }
        if (packed.length() >= PIECE_BYTES) {
            finishPiece();
        }
    }

    private void finishPiece() {
        if (packed != null) {
            ready.add(onlyChanges ? new MapPiece.Changes(packed.toBytes()) : new MapPiece.Entries(packed.toBytes()));
            packed = null;
        }
    }
}
