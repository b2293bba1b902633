package io.freshet.mirror.follow;

import io.freshet.catalog.Catalog;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;

/** A read or the start of a subscription, waiting at its view. */
public interface Request {
    /**
     * Tries to answer from the view, which is live, at this moment, and at least as new as anything shown to anybody
     * before the request was made.
     *
     * @return false to be tried again when the view has moved on, recalled some history, or built an index
     */
    boolean attempt(FollowedView view, Moment moment);

    /**
     * Lets the request go elsewhere, or fail, if its view has been replaced. It is asked when the request arrives and
     * whenever the catalog changes, whether or not the view is live.
     *
     * @return whether it no longer waits at this view
     */
    boolean leaves(Catalog catalog);

    /** Whether the view must first be known to be current. A version at a given moment is the same whenever it is read. */
    default boolean needsConfirmation() {
        return true;
    }

    /** Its error if the definition that it waits at is replaced, and then forgotten. */
    SqlState whenOutlived();

    /** Whether nobody waits for the answer any more. */
    boolean isAbandoned();

    void fail(SqlError error);
}
