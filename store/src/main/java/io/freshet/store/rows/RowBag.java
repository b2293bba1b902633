package io.freshet.store.rows;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowCounts;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.RowMultiset;
import io.freshet.core.storage.Slice;
import org.jspecify.annotations.Nullable;

/** A running sum of batches, which knows whether any row's count is negative. */
public final class RowBag {
    private final RowMultiset rows;
    private long negatives;

    public RowBag() {
        this(new RowMultiset(), 0);
    }

    private RowBag(RowMultiset rows, long negatives) {
        this.rows = rows;
        this.negatives = negatives;
    }

    /** About the length of all the different rows together. */
    public long byteSize() {
        return rows.byteSize();
    }

    public boolean hasNegativeCount() {
        return negatives > 0;
    }

    public void add(RowBatch batch) {
        add(batch, 1);
    }

    public void subtract(RowBatch batch) {
        add(batch, -1);
    }

    /** A copy that shares its pages until either side changes them. */
    public RowBag fork() {
        return new RowBag(rows.fork(), negatives);
    }

    /** The rows as they are now. Taking it copies none, and it can be read at leisure on any one thread. */
    public Pieces<RowBatch> snapshot() {
        RowCounts image = rows.image();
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
        for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
            long diff = sign * row.diff();
            long count = rows.add(Slice.of(row), diff);
            negatives += (count < 0 ? 1 : 0) - (count - diff < 0 ? 1 : 0);
        }
    }
}
