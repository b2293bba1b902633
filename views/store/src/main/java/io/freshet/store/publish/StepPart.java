package io.freshet.store.publish;

import io.freshet.core.Moment;
import io.freshet.store.rows.RowDigest;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * What a run has computed of a step since its last part. A small step is one part, and so is the fill.
 *
 * @param from the version that the step starts at, or 0 for the fill
 * @param deltas in small batches
 * @param repeats whether a row of a view may appear more than once in the step
 * @param first whether it begins the step
 * @param last whether it ends the step, which every key range has then delivered
 * @param digests of each changed view's deltas in the whole step; only the last part has any
 */
record StepPart(
        long from,
        Moment to,
        List<KeptDelta> deltas,
        boolean repeats,
        boolean first,
        boolean last,
        Map<Long, RowDigest> digests) {
    boolean isFill() {
        return from == 0;
    }

    StepPart only(LongPredicate views) {
        return new StepPart(
                from,
                to,
                deltas.stream().filter(delta -> views.test(delta.view())).toList(),
                repeats,
                first,
                last,
                digests);
    }
}
