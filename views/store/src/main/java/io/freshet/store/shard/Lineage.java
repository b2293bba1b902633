package io.freshet.store.shard;

import io.freshet.core.Moment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A view's past: the stretches of leases' timelines that it rode, each starting where the one before ended. */
public final class Lineage {
    private static final long OPEN = Long.MAX_VALUE;

    private final List<Stretch> stretches = new ArrayList<>();

    /** The steps of a timeline that end after {@code start}, and at or before version {@code end}. */
    record Stretch(Timeline timeline, Moment start, long end) {}

    /** A step, with the moment at which this view stood before it. */
    public record Transition(Moment from, AppliedStep step) {}

    /**
     * Walks back through the view's steps, to the first one that started at a wanted moment.
     *
     * @param tooOld says when to give up, because nothing earlier can be wanted
     * @return those steps, newest first, or null if no kept step started at such a moment
     */
    public @Nullable List<Transition> backTo(Predicate<Moment> wanted, Predicate<Moment> tooOld) {
        List<Transition> path = new ArrayList<>();
        for (Stretch stretch : stretches.reversed()) {
            Moment evicted = stretch.timeline.evicted();
            boolean cut = evicted != null && evicted.seq() > stretch.start.seq();
            Moment first = evicted != null && cut ? evicted : stretch.start;
            Iterator<AppliedStep> steps = stretch.timeline.newestFirst();
            for (AppliedStep step = nextWithin(stretch, steps); step != null; ) {
                AppliedStep earlier = nextWithin(stretch, steps);
                Moment from = earlier == null ? first : earlier.moment();
                path.add(new Transition(from, step));
                if (wanted.test(from)) {
                    return path;
                }
                if (tooOld.test(from)) {
                    return null;
                }
                step = earlier;
            }
            if (cut) {
                return null;
            }
        }
        return null;
    }

    private static @Nullable AppliedStep nextWithin(Stretch stretch, Iterator<AppliedStep> steps) {
        while (steps.hasNext()) {
            AppliedStep step = steps.next();
            if (step.moment().seq() <= stretch.end) {
                return step.moment().seq() > stretch.start.seq() ? step : null;
            }
        }
        return null;
    }

    void open(Timeline timeline, Moment start) {
        stretches.add(new Stretch(timeline, start, OPEN));
    }

    void close(long version) {
        Stretch last = stretches.removeLast();
        if (version > last.start.seq()) {
            stretches.add(new Stretch(last.timeline, last.start, version));
        }
        forgetEvicted();
    }

    /** Drops the stretches that lie before a gap, which no walk can reach. */
    private void forgetEvicted() {
        for (int i = stretches.size() - 1; i > 0; i--) {
            Moment evicted = stretches.get(i).timeline.evicted();
            if (evicted != null && evicted.seq() > stretches.get(i).start.seq()) {
                stretches.subList(0, i).clear();
                return;
            }
        }
    }

    List<Stretch> stretches() {
        return stretches;
    }
}
