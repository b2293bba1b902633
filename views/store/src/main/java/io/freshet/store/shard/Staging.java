package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.storage.MapOwner;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step that arrives in pieces. Each piece is applied as it comes, beside the views' contents, so the last one only has to swap
 * the results in. It belongs to one lease, so two holders' pieces can never mix.
 */
abstract sealed class Staging implements MapOwner permits StagedChanges, StagedFill {
    private final Mark mark;
    private int pieces;

    /** What identifies a step within its lease. */
    record Mark(long to, boolean replace) {
        static Mark of(Command.Apply piece) {
            return new Mark(piece.to().seq(), piece.replace());
        }
    }

    /**
     * What a step changed.
     *
     * @param unkept the views that a fill changed in a way that history doesn't keep
     */
    record Installed(AppliedStep step, List<StoredView> unkept) {}

    Staging(Mark mark, int pieces) {
        this.mark = mark;
        this.pieces = pieces;
    }

    static Staging of(Mark mark, int pieces, Shard shard) {
        return mark.replace
                ? new StagedFill(mark, pieces, shard.history().maxStepBytes())
                : new StagedChanges(mark, pieces, shard.chores());
    }

    Mark mark() {
        return mark;
    }

    int pieces() {
        return pieces;
    }

    void countPiece() {
        pieces++;
    }

    /** @throws ArithmeticException if a count overflows */
    abstract void add(StoredView view, RowBatch rows, boolean mayRepeat);

    abstract void forget(StoredView view);

    abstract @Nullable StoredView firstWithNegativeCount();

    /** Makes what is staged the views' contents. */
    abstract Installed install(FencingToken token, Moment to);

    /** Deltas that would stage the same again, to be read on any thread. */
    abstract Pieces<ViewDelta> snapshot();
}
