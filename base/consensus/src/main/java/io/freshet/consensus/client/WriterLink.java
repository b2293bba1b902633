package io.freshet.consensus.client;

import io.freshet.runtime.net.Link;

/**
 * A leader's end of a {@link LeaderWriter}'s session. A commit may take its place in the log only while
 * {@link #isLeased}: the check and the step that fixes the place must be in one turn of the loop.
 */
public interface WriterLink<R> extends Link<R> {
    /** The writer, which has one session at most with this leadership. */
    long writer();

    /** Whether the writer can't yet have told anybody that it has given up on a commit that it has not taken back. Ask only for a commit that is due. */
    boolean isLeased();

    /**
     * Calls back once the lease has been renewed, or has been waited for in vain.
     *
     * @return false, without calling back, if it has been waited for in vain already: then refuse the commit
     */
    boolean awaitLease(Runnable retry);
}
