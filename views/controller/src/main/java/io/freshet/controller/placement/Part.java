package io.freshet.controller.placement;

import io.freshet.core.codec.Tag;

/** What a run is to do toward a big transaction. */
public sealed interface Part {
    /** Take a checkpoint for a shadow to start from, once for each request. */
    @Tag(1)
    record Save(long request) implements Part {}

    /** Leave the step with the seal to the group's shadow, for so long at most. */
    @Tag(2)
    record Yield(Upcoming upcoming, long patienceMillis) implements Part {}

    /** For a shadow: the transaction has ended, so readers may be waiting. */
    @Tag(3)
    record Hurry() implements Part {}
}
