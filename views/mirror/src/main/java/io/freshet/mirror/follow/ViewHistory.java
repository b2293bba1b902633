package io.freshet.mirror.follow;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.runs.Run;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A view's last few seconds, step by step; older steps are recalled from the store. Steps after a pinned frontier are
 * not forgotten but added up, so that a long transaction costs at most the size of the view, however long it lasts.
 */
final class ViewHistory {
    private static final long KEPT_MICROS = TimeUnit.SECONDS.toMicros(4);

    private final Pins pins;
    private final Supplier<ViewContents> emptySum;
    private final Deque<ViewStep> steps = new ArrayDeque<>();
    private final List<Anchor> anchors = new ArrayList<>();
    private Frontier current;
    private long byteSize;
    /** Where the last anchor's changes end. */
    private Frontier anchoredTo;

    private @Nullable RecalledSums sums;

    /** The sum of the changes from a pinned frontier to the next anchor. */
    private record Anchor(Frontier from, ViewContents changes) {}

    ViewHistory(Pins pins, Frontier start, Supplier<ViewContents> emptySum) {
        this.emptySum = emptySum;
        this.pins = pins;
        this.current = start;
        this.anchoredTo = start;
    }

    /** The frontier back to which every step is here. */
    Frontier oldest() {
        return steps.isEmpty() ? current : steps.getFirst().from();
    }

    /** The size of its steps. */
    long byteSize() {
        return byteSize;
    }

    /** What it has added up. */
    Stream<ViewContents> sums() {
        return Stream.concat(anchors.stream().map(Anchor::changes), sums == null ? Stream.empty() : sums.contents());
    }

    boolean isPinned() {
        return !anchors.isEmpty();
    }

    void append(ViewStep step) {
        if (step.movesFrontier()) {
            steps.addLast(step);
            byteSize += step.byteSize();
            current = step.to().frontier();
        }
    }

    /**
     * Adds a recalled step, if it is the one before the oldest. Once there is no room, only awaited frontiers can be asked for, and
     * only until the next {@link #trim} or recall.
     */
    void prepend(ViewStep step, boolean isAwaited, long maxBytes) {
        if (sums == null && step.to().frontier().equals(oldest())) {
            if (byteSize <= maxBytes) {
                steps.addFirst(step);
                byteSize += step.byteSize();
                return;
            }
            sums = new RecalledSums(oldest(), emptySum);
        }
        if (sums != null) {
            sums.prepend(step, isAwaited);
        }
    }

    void onRecallStarted() {
        sums = null;
    }

    /** What has changed since the view stood at this frontier, or null if that isn't known here. */
    @Nullable
    Changes since(Frontier frontier) {
        if (frontier.equals(current)) {
            return Changes.NONE;
        }
        if (!frontier.covers(oldest())) {
            Changes summed = sinceSum(frontier);
            return summed != null ? summed : sinceAnchor(frontier);
        }
        List<RowBatch> batches = new ArrayList<>();
        List<Run> runs = new ArrayList<>(0);
        for (ViewStep step : steps.reversed()) {
            batches.addAll(step.changes().batches());
            runs.addAll(step.changes().runs());
            if (step.from().equals(frontier)) {
                return new Changes(batches, List.of(), runs);
            }
        }
        return null;
    }

    /** The steps that changed rows since the view stood at this frontier, or null if they aren't all here one by one. */
    @Nullable
    List<Past.Step> stepsSince(Frontier frontier) {
        List<Past.Step> later = new ArrayList<>();
        for (ViewStep step : frontier.equals(current) ? List.<ViewStep>of() : steps.reversed()) {
            if (!step.changes().isEmpty()) {
                later.add(new Past.Step(step.to(), step.changes()));
            }
            if (step.from().equals(frontier)) {
                return later.reversed();
            }
        }
        return frontier.equals(current) ? later : null;
    }

    /** Lets the oldest steps go while they are too many or, if the view is {@code live}, too old. */
    void trim(Moment now, boolean live, long maxBytes) {
        sums = null;
        while (!steps.isEmpty()
                && (byteSize > maxBytes
                        || (live && now.tickMicros() - steps.getFirst().to().tickMicros() > KEPT_MICROS))) {
            byteSize -= steps.getFirst().byteSize();
            retire(steps.removeFirst());
        }
        while (!anchors.isEmpty() && !pins.holds(anchors.getFirst().from, now)) {
            anchors.removeFirst();
        }
    }

    private @Nullable Changes sinceSum(Frontier frontier) {
        if (sums == null) {
            return null;
        }
        Changes earlier = sums.since(frontier);
        Changes later = earlier == null ? null : since(sums.end());
        return earlier == null || later == null ? null : later.plus(earlier);
    }

    private @Nullable Changes sinceAnchor(Frontier frontier) {
        Changes changes = anchors.isEmpty() || frontier.equals(anchoredTo) ? null : since(anchoredTo);
        for (int i = anchors.size() - 1; i >= 0 && changes != null; i--) {
            changes = changes.plus(anchors.get(i).changes.all());
            if (anchors.get(i).from.equals(frontier)) {
                return changes;
            }
        }
        return null;
    }

    private void retire(ViewStep step) {
        // A recalled step may be one that the anchors have already.
        if (!anchors.isEmpty() && !step.from().equals(anchoredTo)) {
            return;
        }
        if (pins.holds(step.from(), step.to())) {
            mergeUnpinned(step.to());
            anchors.add(new Anchor(step.from(), emptySum.get()));
        }
        if (!anchors.isEmpty()) {
            anchors.getLast().changes.add(step.changes());
            anchoredTo = step.to().frontier();
        }
    }

    private void mergeUnpinned(Moment later) {
        for (int i = anchors.size() - 1; i > 0; i--) {
            if (!pins.holds(anchors.get(i).from, later)) {
                anchors.get(i - 1).changes.add(anchors.remove(i).changes.all());
            }
        }
    }
}
