package io.freshet.postgres.probe;

import io.freshet.catalog.ServerUrl;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * One connection to a primary. Requests run in order, and their callbacks come on the loop, until it breaks. A primary
 * that crashes breaks it, so all of one line's readings are of one unbroken log.
 */
public interface Line {
    /** Opens lines. */
    interface Factory {
        /**
         * Starts to connect.
         *
         * @param onOpen gets the primary's timeline
         * @param onBroken gets the reason; nothing is called after it
         */
        Line open(ServerUrl server, Consumer<Timeline> onOpen, Consumer<String> onBroken);
    }

    /**
     * The reading of round one.
     *
     * @param inserted the end of the log, flushed or not
     * @param held whether commits now wait
     */
    record First(long inserted, boolean held) {}

    /** Its parts are read in this order. */
    record Second(Visibility visibility, long inserted, long flushed) {}

    /** Says whether the transactions that write from now on are to wait, at their commit, for any hold. */
    void arm(boolean armed);

    void readFirst(boolean hold, Consumer<First> callback);

    /** Reads, and then lets commits go on. */
    void readSecond(Consumer<Second> callback);

    /** Lets commits go on. */
    void release();

    /** Reads how far the log is flushed, after flushing all of it if {@code force} says so. */
    void readFlushed(boolean force, LongConsumer callback);

    /** Tells the jobs that keep pace, if the database has their function, how far its log has been taken. */
    default void showPace(long position) {}

    /** No callback runs after this. */
    void close();
}
