package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.ViewContents;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches a view's older steps from the store. One fetch, back to the oldest frontier wanted, serves all who wait. */
final class Recall {
    /** A step with more than this is sorted, and can spill. */
    private static final long MOST_LISTED_BYTES = 1 << 20;

    private final Supplier<ViewContents> emptySum;
    private final List<RowBatch> pieces = new ArrayList<>();

    /** Those of the wishes since the last fetch ended. Whoever is still waiting then wishes again. */
    private final Set<Frontier> awaited = new HashSet<>();

    private @Nullable Frontier wanted;
    private @Nullable Frontier asked;
    private @Nullable Frontier refused;
    private @Nullable ViewContents bigStep;
    private long stepBytes;
    private int wishes;

    Recall(Supplier<ViewContents> emptySum) {
        this.emptySum = emptySum;
    }

    /** Notes a wish for the steps since this frontier. Returns false if the store has just said that it lacks them. */
    boolean want(Frontier frontier) {
        if (frontier.equals(refused)) {
            return false;
        }
        wishes++;
        awaited.add(frontier);
        if (wanted == null || wanted.covers(frontier)) {
            wanted = frontier;
        }
        return true;
    }

    boolean isAwaited(Frontier frontier) {
        return awaited.contains(frontier);
    }

    /** Rises with each wish. */
    int wishes() {
        return wishes;
    }

    /** The frontier to ask the store for now, if any. */
    @Nullable
    Frontier start() {
        Frontier next = asked == null ? wanted : null;
        wanted = null;
        if (next != null) {
            asked = next;
        }
        return next;
    }

    void add(RowBatch piece) {
        pieces.add(piece);
        stepBytes += piece.byteSize();
        if (stepBytes > MOST_LISTED_BYTES) {
            bigStep = bigStep == null ? emptySum.get() : bigStep;
            pieces.forEach(bigStep::load);
            pieces.clear();
        }
    }

    Stream<ViewContents> contents() {
        return Stream.ofNullable(bigStep);
    }

    Changes takeStep() {
        Changes step = bigStep == null ? Changes.of(List.copyOf(pieces)) : bigStep.all();
        pieces.clear();
        bigStep = null;
        stepBytes = 0;
        return step;
    }

    void end(boolean kept) {
        refused = kept ? null : asked;
        awaited.clear();
        asked = null;
    }

    /** The session has ended. The next leader may keep more or less. */
    void abandon() {
        var _ = takeStep();
        awaited.clear();
        asked = null;
        refused = null;
    }
}
