package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.mirror.contents.Changes;
import io.freshet.storage.SpillingMap;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Recalled steps for which a view's history has no room. They are added up between the frontiers that are waited for, and can spill. */
final class RecalledSums {
    private final Frontier end;

    /** The latest is first. */
    private final List<Stretch> stretches = new ArrayList<>();

    private RowBag open = new RowBag();
    private Frontier reached;

    private record Stretch(Frontier from, RowBag changes) {}

    RecalledSums(Frontier end) {
        this.end = end;
        this.reached = end;
    }

    Frontier end() {
        return end;
    }

    /** Adds a step, if it is the one before those that are here. */
    void prepend(ViewStep step, boolean isAwaited) {
        if (step.to().frontier().equals(reached)) {
            step.changes().forEach(open::add);
            reached = step.from();
            if (isAwaited) {
                stretches.add(new Stretch(reached, open));
                open = new RowBag();
            }
        }
    }

    /** What changed from this frontier to the end, or null if no stretch starts there. */
    @Nullable
    Changes since(Frontier frontier) {
        for (int last = 0; last < stretches.size(); last++) {
            if (stretches.get(last).from.equals(frontier)) {
                return stretches.subList(0, last + 1).stream()
                        .map(stretch -> Changes.of(stretch.changes))
                        .reduce(Changes.NONE, Changes::plus);
            }
        }
        return null;
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        stretches.forEach(stretch -> stretch.changes.forEachMap(visitor));
        open.forEachMap(visitor);
    }
}
