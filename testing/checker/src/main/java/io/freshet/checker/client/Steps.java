package io.freshet.checker.client;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.model.Frontier;
import io.freshet.checker.model.View;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;

/** Whatever rows one subscriber is shown, another that asks for every step must have had too, though it keeps leaving. */
final class Steps implements Witness {
    private static final View VIEW = View.STANDING.getFirst();
    private static final int KEPT = 10_000;

    private final Context context;
    private final NavigableMap<Long, Sighting> steps = new TreeMap<>();
    private final Queue<Sighting> others = new ArrayDeque<>();

    Steps(Context context) {
        this.context = context;
    }

    List<Subscriber> subscribers() {
        return List.of(
                new Subscriber(context, VIEW, Subscriber.Route.COPY, Subscriber.Style.STEPPER, 0, this),
                new Subscriber(context, VIEW, Subscriber.Route.COPY, Subscriber.Style.RESIDENT, 1, this::compare));
    }

    @Override
    public synchronized void saw(Sighting sighting, Promise promise, Frontier least) {
        context.judge().saw(sighting, promise, least);
        steps.put(positionOf(sighting), sighting);
        while (!others.isEmpty() && positionOf(others.element()) <= steps.lastKey()) {
            Sighting other = others.remove();
            Map.Entry<Long, Sighting> step = steps.floorEntry(positionOf(other));
            if (step != null) {
                context.verdict()
                        .check(
                                Promise.EVERY_STEP,
                                Objects.equals(step.getValue().rows(), other.rows()),
                                () -> other + ", which is a step that was skipped after " + step.getValue());
            }
        }
        if (steps.size() > KEPT) {
            steps.pollFirstEntry();
        }
    }

    @Override
    public synchronized void startedOver() {
        steps.clear();
    }

    private synchronized void compare(Sighting sighting, Promise promise, Frontier least) {
        context.judge().saw(sighting, promise, least);
        others.add(sighting);
    }

    private static long positionOf(Sighting sighting) {
        return sighting.frontier().at(VIEW.sources().getFirst());
    }
}
