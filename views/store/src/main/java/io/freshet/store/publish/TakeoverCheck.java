package io.freshet.store.publish;

import io.freshet.store.protocol.Result;
import io.freshet.store.rows.RowDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Compares what a run has computed with what the store holds, before the run's first delta goes on top of that. Deltas
 * fit only the contents that they were computed from, and a holder of another build may have made other contents.
 */
final class TakeoverCheck {
    private record Held(long version, RowDigest digest) {}

    private final Backlog backlog;

    /** What the run has computed, as of the backlog's head. */
    private final Map<Long, RowDigest> computed;

    private final Map<Long, Held> unchecked = new LinkedHashMap<>();

    TakeoverCheck(Backlog backlog, Map<Long, RowDigest> computed) {
        this.backlog = backlog;
        this.computed = computed;
    }

    /** A failing view counts too. Nobody is shown its rows, but they and its errors must be taken back when it recovers. */
    void expect(Result.Granted grant, LongPredicate isComputed) {
        unchecked.clear();
        for (int i = 0; i < grant.views().length; i++) {
            if (isComputed.test(grant.views()[i])) {
                unchecked.put(
                        grant.views()[i],
                        new Held(grant.versions()[i], grant.digests().get(i)));
            }
        }
    }

    void forget(long view) {
        unchecked.remove(view);
    }

    /**
     * Checks the views whose versions the run has begun to pass. A rebuild any sooner might fill at the same moment, and replace nothing.
     * A view that is older than the run's fill will be replaced whole.
     */
    boolean findsDifference() {
        if (unchecked.isEmpty()) {
            return false;
        }
        List<StepPart> steps = backlog.all();
        long newest = steps.isEmpty() ? backlog.head() : steps.getLast().to().seq();
        boolean differs = unchecked.entrySet().stream().anyMatch(entry -> {
            Held held = entry.getValue();
            boolean comparable =
                    isPassed(held, newest) && !backlog.needsFill(held.version()) && !backlog.leapsOver(held.version());
            return comparable
                    && !computedAt(entry.getKey(), held.version(), steps).equals(held.digest());
        });
        unchecked.values().removeIf(held -> isPassed(held, newest));
        return differs;
    }

    private boolean isPassed(Held held, long newest) {
        return held.version() <= backlog.head() && held.version() < newest;
    }

    private RowDigest computedAt(long view, long version, List<StepPart> steps) {
        RowDigest digest = computed.getOrDefault(view, RowDigest.EMPTY);
        for (StepPart step : steps) {
            if (step.to().seq() > version) {
                digest = digest.minus(step.digests().getOrDefault(view, RowDigest.EMPTY));
            }
        }
        return digest;
    }
}
