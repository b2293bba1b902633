package io.freshet.store.shard;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A staged step that replaces its views' contents. What it changes is found by taking the new rows from the old. */
final class StagedFill extends Staging {
    private final Map<StoredView, Replacement> replacements = new LinkedHashMap<>();
    private final long maxKeptBytes;

    /** {@code surplus} is the old contents less the new so far; null for a first fill, which nobody needs as a delta. */
    private record Replacement(RowBag contents, @Nullable RowBag surplus) {
        long changedBytes() {
            return surplus == null ? 0 : surplus.byteSize();
        }
    }

    StagedFill(Mark mark, int pieces, long maxKeptBytes) {
        super(mark, pieces);
        this.maxKeptBytes = maxKeptBytes;
    }

    /** Includes the view in the step, even if no rows come for it: a replacement by nothing empties it. */
    void include(StoredView view) {
        var _ = replacementOf(view);
    }

    @Override
    void add(StoredView view, RowBatch rows, boolean mayRepeat) {
        Replacement replacement = replacementOf(view);
        replacement.contents.add(rows);
        if (replacement.surplus != null) {
            replacement.surplus.subtract(rows);
        }
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        for (Replacement replacement : replacements.values()) {
            replacement.contents.forEachMap(visitor);
            if (replacement.surplus != null) {
                replacement.surplus.forEachMap(visitor);
            }
        }
    }

    @Override
    void forget(StoredView view) {
        replacements.remove(view);
    }

    Set<StoredView> views() {
        return replacements.keySet();
    }

    @Override
    @Nullable
    StoredView firstWithNegativeCount() {
        return views().stream()
                .filter(view -> replacementOf(view).contents.hasNegativeCount())
                .findFirst()
                .orElse(null);
    }

    /** The views that stand at this frontier already, and get other rows. */
    List<StoredView> correctedAt(Frontier frontier) {
        return views().stream()
                .filter(view -> view.standsAt(frontier)
                        && !view.digest().equals(replacementOf(view).contents.digest()))
                .toList();
    }

    /** The smallest changes are kept first. For the rest, a snapshot is about as good. */
    @Override
    Installed install(FencingToken token, Moment to) {
        List<ViewDelta> deltas = new ArrayList<>();
        List<StoredView> unkept = new ArrayList<>();
        long room = maxKeptBytes;
        for (StoredView view : views().stream()
                .sorted(Comparator.comparingLong(each -> replacementOf(each).changedBytes()))
                .toList()) {
            Replacement replacement = replacementOf(view);
            room -= replacement.changedBytes();
            if (room < 0) {
                unkept.add(view);
            } else if (replacement.surplus != null) {
                deltas.addAll(replacement
                        .surplus
                        .snapshot()
                        .map(rows -> new ViewDelta(view.id(), Batches.negate(rows)))
                        .toList());
            }
            view.setContents(replacement.contents);
        }
        return new Installed(AppliedStep.of(token, to, deltas, false), unkept);
    }

    @Override
    Pieces<ViewDelta> snapshot() {
        List<Pieces<ViewDelta>> parts = new ArrayList<>();
        replacements.forEach((view, replacement) ->
                parts.add(replacement.contents.snapshot().map(rows -> new ViewDelta(view.id(), rows))));
        return Pieces.concat(parts);
    }

    private Replacement replacementOf(StoredView view) {
        return replacements.computeIfAbsent(
                view,
                _ -> new Replacement(
                        new RowBag(),
                        view.moment() == null ? null : view.contents().fork()));
    }
}
