package io.freshet.checker.measure;

import java.util.List;

/** A kind of waiting that clients do, and the sources that it is for. */
public record Wait(Kind kind, List<String> sources) {
    /** Who waits for what. */
    public enum Kind {
        /** From a commit's acknowledgement until a subscriber has a frontier that holds it. */
        FRESHNESS,
        /** The same, for a subscriber whose own gateway has failed. */
        RESUMED,
        /** The same, until a sink's target has it. */
        SINK,
        /** From one of a writer's acknowledgements to the next. */
        WRITE,
        /** For {@code freshet status}, while a node is dead or paused. */
        STATUS
    }
}
