package io.freshet.connect.api;

import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * A probe's two readings of an upstream, which their connector finds in the log. Capture asks again after every command, on its loop. It
 * then takes no position for a moment at which the tables were not the upstream's, as in a copy or a {@link Change.Gap}.
 */
public interface ProbeReadings {
    /** Whether they are of a server that is known to have been deposed. */
    default boolean isOutdated(RecentLog log) {
        return false;
    }

    /** For a {@link OneReading}: calls back on the loop once the link has read the upstream, with whether that has moved. */
    default void whenTaken(Consumer<Boolean> hasMoved) {}

    /** It is asked only once the log has a batch with their ticket. */
    Finding findIn(RecentLog log);

    sealed interface Finding {
        /** The log has yet to come that far. */
        record Pending() implements Finding {}

        /** They are not of the log's history, or too old to be found. */
        record Nowhere() implements Finding {}

        /**
         * Neither position is beyond the head.
         *
         * @param stoodAt present if the upstream had just the commits up to here, at the instant between the two rounds
         * @param second has all that was acknowledged before the second reading
         */
        record Found(OptionalLong stoodAt, long second) implements Finding {}
    }
}
