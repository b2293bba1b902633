package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.ViewContents;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recalled steps for which a view's history has no room. They are added up between the frontiers that are waited for, and can spill. */
final class RecalledSums {
    private final Frontier end;

    /** The latest is first. */
    private final List<Stretch> stretches = new ArrayList<>();

    private final Supplier<ViewContents> emptySum;
    private ViewContents open;
    private Frontier reached;

    private record Stretch(Frontier from, ViewContents changes) {}

    RecalledSums(Frontier end, Supplier<ViewContents> emptySum) {
        this.emptySum = emptySum;
        this.open = emptySum.get();
        this.end = end;
        this.reached = end;
    }

    Frontier end() {
        return end;
    }

    /** Adds a step, if it is the one before those that are here. */
    void prepend(ViewStep step, boolean isAwaited) {
        if (step.to().frontier().equals(reached)) {
            open.add(step.changes());
            reached = step.from();
            if (isAwaited) {
                stretches.add(new Stretch(reached, open));
                open = emptySum.get();
            }
        }
    }

    /** What changed from this frontier to the end, or null if no stretch starts there. */
    @Nullable
    Changes since(Frontier frontier) {
        for (int last = 0; last < stretches.size(); last++) {
            if (stretches.get(last).from.equals(frontier)) {
                return stretches.subList(0, last + 1).stream()
                        .map(stretch -> stretch.changes.all())
                        .reduce(Changes.NONE, Changes::plus);
            }
        }
        return null;
    }

    Stream<ViewContents> contents() {
        return Stream.concat(stretches.stream().map(Stretch::changes), Stream.of(open));
    }
}
