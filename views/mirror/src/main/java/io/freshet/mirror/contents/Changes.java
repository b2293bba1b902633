package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowCounts;
import io.freshet.mirror.runs.Run;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.List;

/**
 * Signed rows that have not been filtered or added up yet, to be read on any thread.
 *
 * @param batches on the heap
 * @param bags which may be on disk
 * @param runs which have no errors
 */
public record Changes(List<RowBatch> batches, List<RowCounts> bags, List<Run> runs) {
    public static final Changes NONE = of(List.of());

    public static Changes of(List<RowBatch> batches) {
        return new Changes(batches, List.of(), List.of());
    }

    public static Changes of(RowBag bag) {
        return bag.byteSize() == 0 ? NONE : new Changes(List.of(), List.of(bag.image()), List.of());
    }

    public boolean isEmpty() {
        return batches.isEmpty() && bags.isEmpty() && runs.isEmpty();
    }

    public Changes plus(Changes other) {
        return new Changes(join(batches, other.batches), join(bags, other.bags), join(runs, other.runs));
    }

    /** The sum of its runs, in batches that are each added up when they are asked for. */
    public List<RowBatch> sumOfRuns() {
        return Portions.ofScan(runs, Filter.none(List.of()));
    }

    /** About how much there is outside the runs. */
    long looseBytes() {
        long bytes = Batches.byteSize(batches);
        for (RowCounts bag : bags) {
            bytes += bag.byteSize();
        }
        return bytes;
    }

    /** All that is outside the runs. */
    Pieces<RowBatch> loose() {
        return bags.isEmpty()
                ? Pieces.of(batches)
                : Pieces.concat(
                        List.of(Pieces.of(batches), Pieces.<RowCounts>of(bags).flatMap(RowBag::piecesOf)));
    }

    private static <T> List<T> join(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<T> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }
}
