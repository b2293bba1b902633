package io.freshet.store.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.RowMultiset;
import io.freshet.core.storage.Slice;
import io.freshet.storage.MapOwner;
import io.freshet.storage.MapPiece;
import io.freshet.storage.MapPieces;
import io.freshet.storage.SpillingMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A running sum of batches, which knows whether any row's count is negative. */
public final class RowBag implements MapOwner {
    /** A change costs mostly cache misses, and this many rows have theirs together. */
    private static final int PREFETCHED_ROWS = 32;

    private final SpillingMap map;
    private final RowMultiset rows;
    private long negatives;
    private long changes;
    private RowDigest digest;

    public RowBag() {
        this(new SpillingMap(), 0, RowDigest.EMPTY);
    }

    private RowBag(SpillingMap map, long negatives, RowDigest digest) {
        this.digest = digest;
        this.map = map;
        this.rows = new RowMultiset(map);
        this.negatives = negatives;
    }

    /** How many different rows there are. */
    public long size() {
        return map.size();
    }

    /** About the length of all the different rows together. */
    public long byteSize() {
        return rows.byteSize();
    }

    public RowDigest digest() {
        return digest;
    }

    /** Takes the digest of the rows that {@link #load} is given, which it would otherwise have to read from disk. */
    public void loadDigest(RowDigest saved) {
        digest = saved;
    }

    public boolean hasNegativeCount() {
        return negatives > 0;
    }

    public void add(RowBatch batch) {
        add(batch, 1);
    }

    /** Adds a batch in which no row repeats, unless a count would overflow. Then it changes nothing, and returns false. */
    public boolean tryAdd(RowBatch batch) {
        long before = changes;
        try {
            add(batch);
            return true;
        } catch (ArithmeticException _) {
            RowBatch.Cursor row = batch.cursor();
            for (long left = changes - before; left > 0 && row.next(); left--) {
                add(Slice.of(row), -row.diff());
            }
            return false;
        }
    }

    /** For batches whose sum is known to fit, though they come in an order in which a count may pass its limits on the way. */
    public void addWrapping(RowBatch batch) {
        digest = digest.plus(RowDigest.of(batch));
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            try {
                add(Slice.of(row), row.diff());
            } catch (ArithmeticException _) {
                long count = rows.add(Slice.of(row), 0);
                add(Slice.of(row), -(count / 2));
                add(Slice.of(row), -(count - count / 2));
                add(Slice.of(row), count + row.diff());
            }
        }
    }

    public void subtract(RowBatch batch) {
        add(batch, -1);
    }

    /** A copy that shares its pages until either side changes them. */
    public RowBag fork() {
        return new RowBag(map.fork(), negatives, digest);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(map);
    }

    /** The rows as they are now, for a checkpoint that has these maps on disk. No count may be negative. */
    public Pieces<MapPiece> save(List<DiskMap> onDisk) {
        return MapPieces.referringTo(onDisk, map.image())::next;
    }

    /** Takes the next piece that {@link #save} gave. */
    public void load(MapPiece piece, List<DiskMap> onDisk) {
        map.load(piece, onDisk);
    }

    /** The rows as they are now. Taking it copies none, and it can be read at leisure on any one thread. */
    public Pieces<RowBatch> snapshot() {
        return piecesOf(rows.image());
    }

    public RowCounts image() {
        return rows.image();
    }

    public static Pieces<RowBatch> piecesOf(RowCounts image) {
        return new Pieces<>() {
            private long place;

            @Override
            public @Nullable RowBatch next() {
                if (place == RowMapView.END) {
                    return null;
                }
                RowBatch.Builder piece = RowBatch.builder();
                place = image.copyTo(piece, place, Batches.PIECE_BYTES);
                return piece.isEmpty() ? null : piece.build();
            }
        };
    }

    private void add(RowBatch batch, int sign) {
        long[] places = new long[Math.min(batch.size(), PREFETCHED_ROWS)];
        RowBatch.Cursor ahead = batch.cursor();
        RowBatch.Cursor row = batch.cursor();
        RowDigest.Sum added = new RowDigest.Sum();
        for (int left = batch.size(); left > 0; left -= places.length) {
            int rowCount = Math.min(left, places.length);
            for (int i = 0; i < rowCount && ahead.next(); i++) {
                long hash = Slice.of(ahead).hash();
                added.add(ahead, hash);
                places[i] = Slice.placeOf(hash);
            }
            rows.prefetch(places, rowCount);
            for (int i = 0; i < rowCount && row.next(); i++) {
                add(places[i], Slice.of(row), sign * row.diff());
            }
        }
        digest = sign > 0 ? digest.plus(added.total()) : digest.minus(added.total());
    }

    private void add(Slice row, long diff) {
        add(row.place(), row, diff);
    }

    private void add(long place, Slice row, long diff) {
        long count = rows.add(place, row, diff);
        changes++;
        negatives += (count < 0 ? 1 : 0) - (count - diff < 0 ? 1 : 0);
    }
}
