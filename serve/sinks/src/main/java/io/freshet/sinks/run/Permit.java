package io.freshet.sinks.run;

import java.time.Duration;

/** A holder's leave to write, which a target asks for just before each commit. Any thread may call it. */
@FunctionalInterface
public interface Permit {
    /** A commit that has not reached the target so long after its permit was last valid is given up. */
    Duration GRACE = Duration.ofSeconds(3);

    boolean isValid();

    /** A target calls it just before it sends a commit. */
    default void beginCommit() throws TargetException {
        require();
    }

    default void onCommitted() {}

    default void require() throws TargetException {
        if (!isValid()) {
            throw TargetException.unpermitted();
        }
    }
}
