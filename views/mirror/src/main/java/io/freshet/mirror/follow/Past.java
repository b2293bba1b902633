package io.freshet.mirror.follow;

import io.freshet.core.Moment;
import io.freshet.mirror.contents.Changes;

/** What is known of a view since some earlier frontier. */
public sealed interface Past {
    record Known(Changes changes) implements Past {}

    /** The store has been asked. */
    record Recalling() implements Past {}

    /** The view never stood there, or too long ago. */
    record Unknown() implements Past {}

    /** What one step changed. */
    record Step(Moment moment, Changes changes) {}
}
