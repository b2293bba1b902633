package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowCounts;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.List;
import java.util.stream.Stream;

/**
 * Signed rows that have not been filtered or added up yet, to be read on any thread.
 *
 * @param batches on the heap
 * @param bags which may be on disk
 */
public record Changes(List<RowBatch> batches, List<RowCounts> bags) {
    public static final Changes NONE = new Changes(List.of(), List.of());

    public static Changes of(List<RowBatch> batches) {
        return new Changes(batches, List.of());
    }

    public static Changes of(RowBag bag) {
        return bag.byteSize() == 0 ? NONE : new Changes(List.of(), List.of(bag.image()));
    }

    public Changes plus(Changes other) {
        return new Changes(join(batches, other.batches), join(bags, other.bags));
    }

    /** About how much there is to read. */
    public long byteSize() {
        return Batches.byteSize(batches) + bagBytes();
    }

    public Pieces<RowBatch> pieces() {
        return bags.isEmpty()
                ? Pieces.of(batches)
                : Pieces.concat(
                        List.of(Pieces.of(batches), Pieces.<RowCounts>of(bags).flatMap(RowBag::piecesOf)));
    }

    long bagBytes() {
        long bytes = 0;
        for (RowCounts bag : bags) {
            bytes += bag.byteSize();
        }
        return bytes;
    }

    private static <T> List<T> join(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
