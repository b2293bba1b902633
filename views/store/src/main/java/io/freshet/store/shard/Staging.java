package io.freshet.store.shard;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A step that arrives in pieces. Each piece is applied as it comes, to a draft of the view's contents, so the last one
 * only has to swap the drafts in. It belongs to one lease, so two holders' pieces can never mix.
 */
final class Staging implements MapOwner {
    private final Mark mark;
    private final Map<StoredView, Draft> drafts = new LinkedHashMap<>();
    private final long maxKeptBytes;
    private long addedBytes;
    private int pieces;
    private boolean repeats;

    /** What identifies a step within its lease. */
    record Mark(long to, boolean replace) {
        static Mark of(Command.Apply piece) {
            return new Mark(piece.to().seq(), piece.replace());
        }
    }

    /**
     * What a step changed.
     *
     * @param unkept the views whose changes were too many to keep in memory, and are not among the deltas
     */
    record Installed(List<ViewDelta> deltas, boolean repeats, List<StoredView> unkept) {}

    Staging(Mark mark, int pieces, long maxKeptBytes) {
        this.maxKeptBytes = maxKeptBytes;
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

    void add(StoredView view, RowBatch rows, boolean mayRepeat) {
        addedBytes += rows.byteSize();
        repeats |= mayRepeat && !mark.replace();
        draftOf(view).add(rows, addedBytes > maxKeptBytes);
    }

    /** The first of the batches that the view's changes will be kept as, if a mirror has to add those up. */
    List<RowBatch> partsOf(StoredView view) {
        return repeats && drafts.get(view) instanceof Draft.Amendment draft ? draft.listed() : List.of();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        drafts.values().forEach(draft -> draft.forEachMap(visitor));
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

    /** The views that stand at this frontier already, and whose drafts have other rows. */
    List<StoredView> correctedAt(Frontier frontier) {
        return drafts.entrySet().stream()
                .filter(entry -> entry.getKey().standsAt(frontier)
                        && !entry.getKey()
                                .digest()
                                .equals(entry.getValue().contents().digest()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Makes the drafts the views' contents. The smallest differences are kept first. */
    Installed install() {
        Installed installed = new Installed(new ArrayList<>(), repeats, new ArrayList<>());
        long room = maxKeptBytes;
        for (Map.Entry<StoredView, Draft> each : drafts.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getValue().differenceBytes()))
                .toList()) {
            StoredView view = each.getKey();
            Draft draft = each.getValue();
            room -= draft.differenceBytes();
            if (room < 0) {
                installed.unkept.add(view);
            } else {
                draft.difference().forEach(rows -> installed.deltas.add(new ViewDelta(view.id(), rows)));
            }
            view.setContents(draft.contents());
        }
        return installed;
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
                return new Draft.Amendment(view.contents().fork());
            }
            return new Draft.Replacement(
                    new RowBag(), view.moment() == null ? null : view.contents().fork());
        });
    }
}
