package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Fetches a view's older steps from the store. One fetch, back to the oldest frontier wanted, serves all who wait. */
final class Recall {
    private final List<RowBatch> pieces = new ArrayList<>();

    /** Those of the wishes since the last fetch ended. Whoever is still waiting then wishes again. */
    private final Set<Frontier> awaited = new HashSet<>();

    private @Nullable Frontier wanted;
    private @Nullable Frontier asked;
    private @Nullable Frontier refused;
    private int wishes;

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
    }

    List<RowBatch> takeStep() {
        List<RowBatch> step = List.copyOf(pieces);
        pieces.clear();
        return step;
    }

    void end(boolean kept) {
        refused = kept ? null : asked;
        awaited.clear();
        asked = null;
    }

    /** The session has ended. The next leader may keep more or less. */
    void abandon() {
        pieces.clear();
        awaited.clear();
        asked = null;
        refused = null;
    }
}
