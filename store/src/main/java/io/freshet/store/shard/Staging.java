package io.freshet.store.shard;

import io.freshet.core.row.RowBatch;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A step that arrives in pieces. Each piece is applied as it comes, to a draft of the view's contents, so the last one
 * only has to swap the drafts in. It belongs to one lease, so two holders' pieces can never mix.
 */
final class Staging {
    private final Mark mark;
    private final Map<StoredView, Draft> drafts = new LinkedHashMap<>();
    private int pieces;

    /** What identifies a step within its lease. */
    record Mark(long to, boolean replace, int count) {
        static Mark of(Command.Apply piece) {
            return new Mark(piece.to().seq(), piece.replace(), piece.count());
        }
    }

    Staging(Mark mark, int pieces) {
        this.mark = mark;
        this.pieces = pieces;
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

    /** Includes the view in the step, even if no rows come for it: a replacement by nothing empties it. */
    void include(StoredView view) {
        draftOf(view);
    }

    void add(StoredView view, RowBatch rows) {
        draftOf(view).add(rows);
    }

    void forget(StoredView view) {
        drafts.remove(view);
    }

    @Nullable
    StoredView firstWithNegativeCount() {
        return drafts.entrySet().stream()
                .filter(entry -> entry.getValue().contents().hasNegativeCount())
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
    }

    /** Makes the drafts the views' contents, and returns what that changed. */
    List<ViewDelta> install() {
        List<ViewDelta> deltas = new ArrayList<>();
        drafts.forEach((view, draft) -> {
            draft.difference().forEach(rows -> deltas.add(new ViewDelta(view.id(), rows)));
            view.setContents(draft.contents());
        });
        return deltas;
    }

    /** Deltas that would stage the same again, to be read on any thread. */
    Pieces<ViewDelta> snapshot() {
        List<Pieces<ViewDelta>> parts = new ArrayList<>();
        drafts.forEach((view, draft) -> parts.add(draft.received().map(rows -> new ViewDelta(view.id(), rows))));
        return Pieces.concat(parts);
    }

    private Draft draftOf(StoredView view) {
        return drafts.computeIfAbsent(view, _ -> {
            if (!mark.replace()) {
                return new Amendment(view.contents().fork(), new ArrayList<>());
            }
            return new Replacement(
                    new RowBag(), view.moment() == null ? null : view.contents().fork());
        });
    }

    private sealed interface Draft {
        RowBag contents();

        void add(RowBatch rows);

        List<RowBatch> difference();

        Pieces<RowBatch> received();
    }

    private record Amendment(RowBag contents, List<RowBatch> difference) implements Draft {
        @Override
        public void add(RowBatch rows) {
            contents.add(rows);
            difference.add(rows);
        }

        @Override
        public Pieces<RowBatch> received() {
            return Pieces.of(List.copyOf(difference));
        }
    }

    /** @param surplus the old contents less the new so far; null for a first fill, which nobody needs as a delta */
    private record Replacement(RowBag contents, @Nullable RowBag surplus) implements Draft {
        @Override
        public void add(RowBatch rows) {
            contents.add(rows);
            if (surplus != null) {
                surplus.subtract(rows);
            }
        }

        @Override
        public List<RowBatch> difference() {
            return surplus == null
                    ? List.of()
                    : surplus.snapshot().map(Batches::negate).toList();
        }

        @Override
        public Pieces<RowBatch> received() {
            return contents.snapshot();
        }
    }
}
