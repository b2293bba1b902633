package io.freshet.bench.measure;

import io.freshet.core.Frontier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** How long commits take to reach sinks' targets. Any thread may use it. */
public final class SinkFreshness {
    private record Step(Frontier from, Frontier to) {}

    private record Sighting(Frontier frontier, long time) {}

    /** Either may arrive first. */
    private record Unmatched(Deque<Step> steps, Deque<Sighting> sightings) {}

    private final Meters meters;
    private final Map<String, Unmatched> views = new HashMap<>();
    private final Histogram changes = new Histogram(Percentiles.DIGITS);
    private final Histogram progress = new Histogram(Percentiles.DIGITS);

    SinkFreshness(Meters meters) {
        this.meters = meters;
    }

    /** A subscriber of the whole view has seen rows change between two frontiers. */
    public synchronized void changed(String view, Frontier from, Frontier to) {
        unmatched(view).steps().add(new Step(from, to));
        match(unmatched(view));
    }

    /** A reader of the view's target has seen its stored frontier move. */
    public synchronized void stored(String view, Frontier from, Frontier to, long now) {
        meters.time(from, to, now, 1, progress);
        unmatched(view).sightings().add(new Sighting(to, now));
        match(unmatched(view));
    }

    /** Of the commits of every step that changed a row, until the target showed that step. */
    public synchronized Percentiles ofChanges() {
        return Percentiles.of(changes);
    }

    /** Of all commits, until the target's stored frontier held them. One that changes no row waits for the next that does. */
    public synchronized Percentiles ofProgress() {
        return Percentiles.of(progress);
    }

    private Unmatched unmatched(String view) {
        return views.computeIfAbsent(view, _ -> new Unmatched(new ArrayDeque<>(), new ArrayDeque<>()));
    }

    private void match(Unmatched view) {
        while (!view.steps().isEmpty() && !view.sightings().isEmpty()) {
            Step step = view.steps().getFirst();
            Sighting sighting = view.sightings().getFirst();
            if (sighting.frontier().covers(step.to())) {
                meters.time(step.from(), step.to(), sighting.time(), 1, changes);
                view.steps().removeFirst();
            } else {
                view.sightings().removeFirst();
            }
        }
    }
}
