package io.freshet.consensus.client;

import io.freshet.consensus.write.Stamp;
import io.freshet.runtime.net.Link;

/** A leader's end of a {@link LeaderWriter}'s session. */
public interface WriterLink<R> extends Link<R> {
    /** The writer, which has one session at most with this leadership. */
    long writer();

    /**
     * Whether a commit that is due may take its place in the log. The writer must not yet have told anybody that it has given up on it,
     * and no much later one may have gone ahead while a fault held it up.
     *
     * @param retry called if it is pending, once the writer's lease has been renewed or has been waited for in vain
     */
    Permit admit(Stamp stamp, Runnable retry);

    /**
     * Tells the writer the bookmark that the next replies rest on.
     *
     * @param life what the group's own code calls this history, or 0
     */
    void tellReached(long reign, long index, long life);
}
