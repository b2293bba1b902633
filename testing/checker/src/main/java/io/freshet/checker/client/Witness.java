package io.freshet.checker.client;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Sighting;
import io.freshet.checker.model.Frontier;

/** Takes what a subscriber is shown, and says which refusals the documents allow. */
interface Witness {
    void saw(Sighting sighting, Promise promise, Frontier least);

    /** Whether {@code 72000} may be the answer to {@code AFTER} this sighting's frontier, however recent that is. */
    default boolean excusesRefusal(Sighting last) {
        return false;
    }

    /** The next sighting does not continue the last. */
    default void startedOver() {}
}
