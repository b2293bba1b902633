package io.freshet.mirror;

import io.freshet.core.Moment;
import org.jspecify.annotations.Nullable;

/** A stream of updates, pulled by one thread at a time. A reader that stops pulling gets merged frontiers later. */
public interface Subscription extends AutoCloseable {
    /**
     * The next update, or null if there is none yet. Pull only while the client's socket takes more.
     *
     * @throws io.freshet.core.SqlException once the stream has ended and every earlier update has been pulled: with the
     *     view's or the filter's error, 42P01 if the view was dropped, or 72000 if it can't be resumed
     */
    @Nullable
    Update poll();

    /** The newest moment that this gateway has of the view, or null if none yet. Lag is measured from it. */
    @Nullable
    Moment latest();

    /** A moment up to which no step has changed its rows since the last update that was pulled, or null if none is known, as none is of merged steps. */
    default @Nullable Moment reached() {
        return null;
    }

    /** Whether it gets its updates late, because no index serves its filter and such filters have used up their budget. */
    default boolean isSlowed() {
        return false;
    }

    @Override
    void close();
}
