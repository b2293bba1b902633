package io.freshet.worker;

import io.freshet.store.publish.Publisher;
import io.freshet.store.publish.RangeOutput;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Which of its views a run still publishes. */
final class Roster {
    private static final Logger LOG = LoggerFactory.getLogger(Roster.class);

    private final Publisher publisher;
    private final OutputBudget budget;
    private final int views;
    private final Set<Long> dropped = new TreeSet<>();

    Roster(Publisher publisher, OutputBudget budget, int views) {
        this.publisher = publisher;
        this.budget = budget;
        this.views = views;
    }

    int count() {
        return views - dropped.size();
    }

    /** The views that it no longer publishes. */
    List<Long> dropped() {
        dropped.addAll(publisher.evicted());
        return List.copyOf(dropped);
    }

    void drop(Collection<Long> gone) {
        gone.stream().filter(dropped::add).forEach(publisher::drop);
    }

    /** Whether this piece tells of a view that the run has given up by itself. */
    boolean isNewlyEvicted(RangeOutput piece) {
        return !dropped.containsAll(piece.evicted());
    }

    /** Books a step's output, and gives the views that are too deep in debt, if any {@code mayLeave}. One always stays. */
    List<Long> excessiveIn(RangeOutput piece, boolean mayLeave) {
        List<Long> excessive = new ArrayList<>();
        for (RangeOutput.ViewChanges changes : piece.changes()) {
            if (!dropped.contains(changes.view())
                    && budget.isExceededBy(changes)
                    && mayLeave
                    && excessive.size() + 1 < count()) {
                excessive.add(changes.view());
            }
        }
        return excessive;
    }

    void evict(List<Long> evicted) {
        for (long view : evicted) {
            if (dropped.add(view)) {
                LOG.warn(
                        "View {} leaves its group. Unless it was dropped, it took too long in one step, or gave too many rows",
                        view);
                publisher.drop(view);
            }
        }
    }

    RangeOutput withoutDropped(RangeOutput piece) {
        return dropped.isEmpty()
                ? piece
                : new RangeOutput(
                        piece.moment(),
                        piece.changes().stream()
                                .filter(changes -> !dropped.contains(changes.view()))
                                .toList(),
                        piece.last(),
                        piece.evicted());
    }
}
