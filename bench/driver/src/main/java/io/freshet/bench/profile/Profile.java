package io.freshet.bench.profile;

import io.freshet.bench.measure.Durations;

/** Takes the parts of a run as they begin. No call waits. */
public interface Profile extends AutoCloseable {
    /** Measures nothing. */
    Profile OFF = new Profile() {};

    /** Ends the present period and begins another, with its first span. */
    default void begin(String period, String span) {}

    /** Begins the period's next span. */
    default void goOn(String span) {}

    /** Says when the nodes, groups or views finished something, counted from the period's start. */
    default void finished(String phase, Durations.Summary finishes) {}

    /** Ends the present period. */
    default void pause() {}

    /** All the periods in Markdown. Call it after {@link #close}. */
    default String text() {
        return "";
    }

    @Override
    default void close() {}
}
