package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.List;

/**
 * Signed rows that have not been filtered or added up yet. They can be read once, on any thread.
 *
 * @param byteSize about how much there is to read
 */
public record Changes(Pieces<RowBatch> pieces, long byteSize) {
    public static final Changes NONE = new Changes(() -> null, 0);

    public static Changes of(List<RowBatch> batches) {
        return new Changes(Pieces.of(batches), Batches.byteSize(batches));
    }

    public static Changes of(RowBag bag) {
        return bag.byteSize() == 0 ? NONE : new Changes(bag.snapshot(), bag.byteSize());
    }

    public Changes plus(Changes other) {
        return new Changes(Pieces.concat(List.of(pieces, other.pieces)), byteSize + other.byteSize);
    }
}
