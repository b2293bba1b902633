package io.freshet.store.shard;

import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.store.protocol.ViewDelta;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The drafts of one staged step or one fork. */
final class Drafts implements MapOwner {
    /**
     * What one view will hold.
     *
     * @param contents they share their pages with the view's until either changes
     * @param difference adds up to these contents less the view's
     */
    record Draft(RowBag contents, Difference difference) {}

    private final Chores chores;
    private final Map<StoredView, Draft> drafts = new LinkedHashMap<>();

    Drafts(Chores chores) {
        this.chores = chores;
    }

    Set<StoredView> views() {
        return drafts.keySet();
    }

    /** The view's draft, which is made now if there is none. */
    Draft of(StoredView view) {
        return drafts.computeIfAbsent(view, _ -> new Draft(view.contents().fork(), new Difference(view.id(), chores)));
    }

    @Nullable
    Difference differenceOf(StoredView view) {
        Draft draft = drafts.get(view);
        return draft == null ? null : draft.difference();
    }

    List<Difference> differences() {
        return drafts.values().stream().map(Draft::difference).toList();
    }

    @Nullable
    StoredView firstWithNegativeCount() {
        return views().stream()
                .filter(view -> of(view).contents().hasNegativeCount())
                .findFirst()
                .orElse(null);
    }

    /** Makes them the views' contents, and gives each changed view's difference by its id. No row is read. */
    Map<Long, Difference> install() {
        Map<Long, Difference> differences = new LinkedHashMap<>();
        drafts.forEach((view, draft) -> {
            view.setContents(draft.contents());
            draft.difference().close();
            if (draft.difference().size() > 0) {
                differences.put(view.id(), draft.difference());
            }
        });
        return differences;
    }

    /** Deltas that would make the same drafts of the views' present contents, to be read on any thread. */
    Pieces<ViewDelta> snapshot() {
        List<Pieces<ViewDelta>> parts = new ArrayList<>();
        drafts.forEach((view, draft) ->
                parts.add(draft.difference().snapshot().map(rows -> new ViewDelta(view.id(), rows))));
        return Pieces.concat(parts);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        drafts.values().forEach(draft -> draft.contents().forEachMap(visitor));
    }
}
