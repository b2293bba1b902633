package io.freshet.mirror.follow;

import io.freshet.core.Moment;
import io.freshet.core.SqlError;

/** A read or the start of a subscription, waiting at its view. */
public interface Request {
    /**
     * Tries to answer from the view, which is live, at this moment, and at least as new as anything shown to anybody
     * before the request was made.
     *
     * @return false to be tried again when the view has moved on, recalled some history, or built an index
     */
    boolean attempt(FollowedView view, Moment moment);

    /** Whether nobody waits for the answer any more. */
    boolean isAbandoned();

    void fail(SqlError error);
}
