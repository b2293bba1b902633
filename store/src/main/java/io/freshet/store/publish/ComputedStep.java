package io.freshet.store.publish;

import io.freshet.core.Moment;
import io.freshet.store.rows.RowDigest;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * A step that every key range has delivered.
 *
 * @param from the version that it starts at, or 0 for the fill
 * @param deltas sorted by view, in small batches.
 * @param repeats whether a row of a view may appear more than once
 * @param digests of each changed view's deltas
 */
record ComputedStep(long from, Moment to, List<KeptDelta> deltas, boolean repeats, Map<Long, RowDigest> digests) {
    boolean isFill() {
        return from == 0;
    }

    ComputedStep only(LongPredicate views) {
        return new ComputedStep(
                from,
                to,
                deltas.stream().filter(delta -> views.test(delta.view())).toList(),
                repeats,
                digests);
    }
}
