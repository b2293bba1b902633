package io.freshet.store.shard;

import io.freshet.core.row.RowBatch;
import io.freshet.store.rows.Batches;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One batch of a {@link Difference}. Its rows are on the heap at first, and may move to a file. Any thread may read it. */
final class Part {
    private final int byteSize;
    private volatile Supplier<RowBatch> rows;

    /** The part that it negates, until it is in a file of its own. This and the file are for the loop. */
    private @Nullable Part negates;

    private @Nullable HistoryFile file;

    Part(RowBatch rows) {
        this(rows.byteSize(), () -> rows, null);
    }

    private Part(int byteSize, Supplier<RowBatch> rows, @Nullable Part negates) {
        this.byteSize = byteSize;
        this.rows = rows;
        this.negates = negates;
    }

    int byteSize() {
        return byteSize;
    }

    RowBatch rows() {
        return rows.get();
    }

    @Nullable
    HistoryFile file() {
        return file;
    }

    /** It, and any other that it needs. */
    Stream<Part> withSource() {
        return negates == null ? Stream.of(this) : Stream.of(this, negates);
    }

    /** Its rows are negated only when they are read. */
    Part negated() {
        return new Part(byteSize, () -> Batches.negate(rows()), this);
    }

    /** From now on it is the delta with this index of the file's one step. */
    void moveTo(HistoryFile place, int index) {
        IntFunction<RowBatch> deltas = place.rowsOf(0);
        rows = () -> deltas.apply(index);
        file = place;
        negates = null;
    }
}
