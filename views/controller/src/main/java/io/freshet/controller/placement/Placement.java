package io.freshet.controller.placement;

import java.util.List;
import java.util.stream.Stream;

/**
 * Every run that should exist, oldest first.
 *
 * @param nextGroup higher than the id of every group there has been
 */
public record Placement(List<Run> runs, long nextGroup) {
    public static final Placement EMPTY = new Placement(List.of(), 1);

    /** Runs to start, and the ids of runs to stop. */
    public record Change(List<Run> started, List<Long> stopped) {
        public boolean isEmpty() {
            return started.isEmpty() && stopped.isEmpty();
        }
    }

    public Placement apply(Change change) {
        Stream<Run> kept = runs.stream().filter(run -> !change.stopped().contains(run.id()));
        long next = change.started().stream().mapToLong(run -> run.group() + 1).reduce(nextGroup, Math::max);
        return new Placement(Stream.concat(kept, change.started().stream()).toList(), next);
    }
}
